package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"iter"
	"net"
)

// exporterLabel derives a session's secret from its TLS handshake (RFC 8446, 7.5).
const exporterLabel = "EXPORTER-keelwright-transport"

// tlsHandshaker runs ordinary TLS 1.3 handshakes in memory. No application
// data ever crosses the TLS connection: it only authenticates and agrees a secret.
type tlsHandshaker struct{ config *tls.Config }

func newTLSHandshaker(config *tls.Config, protocols []string) tlsHandshaker {
	if config == nil {
		panic("transport: Config needs TLS or a Handshaker")
	}
	config = config.Clone()
	config.MinVersion = tls.VersionTLS13
	config.SessionTicketsDisabled = true
	config.NextProtos = protocols
	if forClient := config.GetConfigForClient; forClient != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			chosen, err := forClient(hello)
			if chosen != nil {
				chosen = chosen.Clone()
				chosen.NextProtos = protocols
			}
			return chosen, err
		}
	}
	return tlsHandshaker{config}
}

func (t tlsHandshaker) Dial(serverName string) Handshake {
	config := t.config.Clone()
	config.ServerName = serverName
	return newTLSHandshake(tls.Client, config)
}

func (t tlsHandshaker) Accept() Handshake { return newTLSHandshake(tls.Server, t.config) }

// A tlsHandshake runs crypto/tls as a coroutine, which is suspended whenever it
// has read all the flights so far.
type tlsHandshake struct {
	pipe   flightPipe
	conn   *tls.Conn
	resume func() (struct{}, bool)
	stop   func()
	err    error
}

func newTLSHandshake(end func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *tlsHandshake {
	h := new(tlsHandshake)
	h.conn = end(&h.pipe, config)
	h.resume, h.stop = iter.Pull(func(yield func(struct{}) bool) {
		h.pipe.await = yield
		h.err = h.conn.Handshake()
	})
	return h
}

func (h *tlsHandshake) Step(flight []byte) (next []byte, keys *Keys, err error) {
	h.pipe.in, h.pipe.out = flight, nil
	if _, waiting := h.resume(); waiting {
		return h.pipe.out, nil, nil
	}
	if h.err != nil {
		return nil, nil, h.err
	}
	state := h.conn.ConnectionState()
	if len(state.PeerCertificates) == 0 {
		return nil, nil, errors.New("the peer showed no certificate")
	}
	keys = &Keys{Peer: state.PeerCertificates[0], Protocol: state.NegotiatedProtocol}
	secret, err := state.ExportKeyingMaterial(exporterLabel, nil, len(keys.Secret))
	if err != nil {
		return nil, nil, err
	}
	copy(keys.Secret[:], secret)
	return h.pipe.out, keys, nil
}

func (h *tlsHandshake) Close() { h.stop() }

// A flightPipe is the connection that crypto/tls sees.
type flightPipe struct {
	net.Conn // nil: a handshake only reads and writes
	in, out  []byte
	await    func(struct{}) bool
}

func (p *flightPipe) Read(b []byte) (int, error) {
	for len(p.in) == 0 {
		if !p.await(struct{}{}) {
			return 0, io.ErrClosedPipe
		}
	}
	n := copy(b, p.in)
	p.in = p.in[n:]
	return n, nil
}

func (p *flightPipe) Write(b []byte) (int, error) {
	p.out = append(p.out, b...)
	return len(b), nil
}
