package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/transport"
)

// This package's tests look every name up in memory. A name such as 21.test has the addresses 127.0.0.2 and 127.0.0.1.
func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerLookup(server)
		return client, nil
	}}
}

// answerLookup speaks DNS over a stream (RFC 1035, section 4).
func answerLookup(conn net.Conn) {
	defer conn.Close()
	const headerBytes, questionBytes, typeA = 12, len("\x0221\x04test\x00") + 4, 1
	var length uint16
	_ = binary.Read(conn, binary.BigEndian, &length)
	m, _ := io.ReadAll(io.LimitReader(conn, int64(length)))
	if len(m) < headerBytes+questionBytes {
		return
	}
	m = m[:headerBytes+questionBytes]
	m[2], m[3], m[11] = 0x85, 0x80, 0 // an authoritative reply, with no additional records
	if m[len(m)-3] == typeA {
		for _, digit := range m[headerBytes+1:][:2] {
			m[7]++
			m = append(m, 0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, digit-'0')
		}
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(m))), m...))
}

func TestEachAddressOfANameIsTried(t *testing.T) {
	for name, host := range map[string]string{"control, the first answers": "12.test.", "the second answers": "21.test."} {
		t.Run(name, func(t *testing.T) {
			patience := time.Minute
			if host == "21.test." {
				patience = 5 * time.Second // in which locks must be released
			}
			mustConnectTo(t, patience, func(_ *Node, acceptor *net.UDPAddr) string { return fmt.Sprint(host, ":", acceptor.Port) })
		})
	}
}

func TestAnAddressAtWhichAStrangerAnswersIsPassedOver(t *testing.T) {
	authority := must(config.NewAuthority([]string{"acceptor.example:7400"}))
	stranger := New(transport.Config{TLS: must(authority.Acceptor(0, config.ServerSettings{Dir: "unused"})).TLS(), Listen: true})
	stranger.Attach(lobby{connected: func() {}})
	listener := must(stranger.Run(t.Context(), "127.0.0.1:0", nil, stranger.Step))
	defer listener.Close()
	mustConnect(t, func(client *Node, acceptor *net.UDPAddr) {
		client.resolve = func(context.Context, string) ([]netip.AddrPort, error) {
			return []netip.AddrPort{unmap(listener.Addr()), unmap(acceptor.AddrPort())}, nil
		}
	})
}
