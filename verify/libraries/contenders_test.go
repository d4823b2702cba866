package libraries

import (
	"context"
	"crypto/x509"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/quic-go/quic-go"
	"github.com/xtaci/kcp-go/v5"

	"github.com/keelwright/keelwright/internal/transport"
)

var ctx = context.Background()

// Keelwright's transport has its default settings. It alone numbers and acknowledges each message, and not each batch.

type handler struct {
	connected chan transport.Peer
	message   func(transport.Peer, []byte)
}

func (h handler) Connected(_ time.Duration, p transport.Peer, _ *x509.Certificate) { h.connected <- p }
func (h handler) Disconnected(time.Duration, transport.Peer)                       {}
func (h handler) Suspected(time.Duration, transport.Peer, bool)                    {}
func (h handler) Message(_ time.Duration, p transport.Peer, msg []byte)            { h.message(p, msg) }

func noTimers(time.Duration) time.Duration { return transport.Never }

func serveKeelwright() string {
	var e *transport.Endpoint
	h := handler{make(chan transport.Peer, 8), func(p transport.Peer, msg []byte) { e.Send(p, msg) }}
	e = transport.NewEndpoint(transport.Config{TLS: mutualTLS(), Listen: true}, h)
	return must(transport.Listen(ctx, "127.0.0.1:0", e, noTimers)).Addr().String()
}

func dialKeelwright(t trial, replied func([]byte)) func([]byte) {
	h := handler{make(chan transport.Peer, 8), func(_ transport.Peer, msg []byte) { replied(msg) }}
	e := transport.NewEndpoint(transport.Config{TLS: mutualTLS()}, h)
	loop := must(transport.Listen(ctx, "127.0.0.1:0", e, noTimers))
	loop.Do(func(time.Duration) { e.Dial(netip.MustParseAddrPort(t.Server), serverName) })
	peer := <-h.connected
	return func(requests []byte) {
		requests = slices.Clone(requests) // the turn may come later
		loop.Turn(func(time.Duration) {
			for request := range slices.Chunk(requests, messageBytes) {
				e.Send(peer, request)
			}
		})
	}
}

// QUIC is kept from any limit on streams or on flow. Its congestion control cannot be turned off, and its
// acknowledgement delay of 25 ms, which is part of its retransmission timeout, cannot be set.
var quicConfig = &quic.Config{
	MaxIncomingStreams:             1 << 20,
	InitialStreamReceiveWindow:     4 << 20,
	InitialConnectionReceiveWindow: 8 << 20,
	EnableDatagrams:                true,
	HandshakeIdleTimeout:           time.Minute,
}

func serveQUIC(echo func(*quic.Conn)) func() string {
	return func() string {
		listener := must(quic.Listen(listenUDP(), mutualTLS(), quicConfig))
		go func() { echo(must(listener.Accept(ctx))) }()
		return listener.Addr().String()
	}
}

func dialQUIC(t trial) *quic.Conn {
	return must(quic.Dial(ctx, listenUDP(), must(net.ResolveUDPAddr("udp", t.Server)), mutualTLS(), quicConfig))
}

func echoStreams(conn *quic.Conn) {
	for {
		stream := must(conn.AcceptStream(ctx))
		go func() {
			readMessages(stream, func(b []byte) { must(stream.Write(b)) })
			check(stream.Close())
		}()
	}
}

// dialQUICStreams gives each batch a stream, so that a loss holds up no other.
func dialQUICStreams(t trial, replied func([]byte)) func([]byte) {
	conn := dialQUIC(t)
	return func(requests []byte) {
		stream := must(conn.OpenStreamSync(ctx))
		must(stream.Write(requests))
		check(stream.Close())
		go readMessages(stream, replied)
	}
}

// dialQUICOneStream is cheaper, but delivers in order.
func dialQUICOneStream(t trial, replied func([]byte)) func([]byte) {
	stream := must(dialQUIC(t).OpenStreamSync(ctx))
	go readMessages(stream, replied)
	return func(requests []byte) { must(stream.Write(requests)) }
}

// Each datagram is sent once. Second copies only filled the congestion window.
func echoDatagrams(conn *quic.Conn) {
	for {
		check(conn.SendDatagram(must(conn.ReceiveDatagram(ctx))))
	}
}

func dialQUICDatagrams(t trial, replied func([]byte)) func([]byte) {
	conn := dialQUIC(t)
	go func() {
		for {
			replied(must(conn.ReceiveDatagram(ctx)))
		}
	}()
	return func(requests []byte) { check(conn.SendDatagram(requests)) }
}

// A kcpTuning adds redundancy to KCP's fastest mode: copies of each packet, or Reed-Solomon parity.
type kcpTuning struct{ duplicates, data, parity int }

func (k kcpTuning) apply(s *kcp.UDPSession) *kcp.UDPSession {
	s.SetNoDelay(1, 10, 1, 1) // the least timeout and interval, a resend after one later acknowledgement, no congestion control
	s.SetACKNoDelay(true)
	s.SetWindowSize(8192, 8192)
	s.SetDUP(k.duplicates)
	return s
}

// KCP has no handshake, so its key is fixed.
func kcpCipher() kcp.BlockCrypt { return must(kcp.NewAESGCMCrypt(make([]byte, 16))) }

func (k kcpTuning) serve() string {
	listener := must(kcp.ServeConn(kcpCipher(), k.data, k.parity, listenUDP()))
	go func() {
		s := k.apply(must(listener.AcceptKCP()))
		readMessages(s, func(b []byte) { must(s.Write(b)) })
	}()
	return listener.Addr().String()
}

func (k kcpTuning) dial(t trial, replied func([]byte)) func([]byte) {
	s := k.apply(must(kcp.NewConn(t.Server, kcpCipher(), k.data, k.parity, listenUDP())))
	go readMessages(s, replied)
	return func(requests []byte) { must(s.Write(requests)) }
}

func serveDTLS(copies int) func() string {
	return func() string {
		socket, config := listenUDP(), mutualTLS()
		go func() {
			_, client, err := socket.ReadFrom(make([]byte, 2048)) // it will say hello again
			check(err)
			conn := must(dtls.ServerWithOptions(socket, client, dtls.WithCertificates(config.Certificates...), dtls.WithClientCAs(config.ClientCAs),
				dtls.WithClientAuth(dtls.RequireAndVerifyClientCert), dtls.WithFlightInterval(dtlsFlightInterval)))
			readMessages(conn, repeating(copies, func(b []byte) { must(conn.Write(b)) }))
		}()
		return socket.LocalAddr().String()
	}
}

const dtlsFlightInterval = 50 * time.Millisecond

func dialDTLS(t trial, replied func([]byte)) func([]byte) {
	config := mutualTLS()
	conn := must(dtls.ClientWithOptions(listenUDP(), must(net.ResolveUDPAddr("udp", t.Server)), dtls.WithCertificates(config.Certificates...),
		dtls.WithRootCAs(config.RootCAs), dtls.WithServerName(serverName), dtls.WithFlightInterval(dtlsFlightInterval),
		dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256)))
	limited, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	check(conn.HandshakeContext(limited))
	go readMessages(conn, replied)
	return func(requests []byte) { must(conn.Write(requests)) }
}

var buffers = sync.Pool{New: func() any { return new([16 << 10]byte) }}

// readMessages passes on all the whole messages of each read together.
func readMessages(r io.Reader, each func([]byte)) {
	buffer := buffers.Get().(*[16 << 10]byte)
	defer buffers.Put(buffer)
	for have := 0; ; {
		n, err := r.Read(buffer[have:])
		have += n
		if whole := have - have%messageBytes; whole > 0 {
			each(buffer[:whole])
			have = copy(buffer[:], buffer[whole:have])
		}
		if err == io.EOF {
			return
		}
		check(err)
	}
}
