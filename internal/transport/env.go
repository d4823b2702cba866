package transport

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Env is a process's seam to the network and the wall clock, where a test can
// put faults. Every field is optional.
type Env struct {
	// ListenUDP opens a Loop's socket. An empty addr means any port.
	ListenUDP func(addr string) (*net.UDPConn, error)
	// DialTCP connects to a listener that does not answer over UDP.
	DialTCP func(context.Context, netip.AddrPort) (net.Conn, error)
	// Intercept returns what a Loop should write to in place of its socket and its TCP connections.
	Intercept func(socket PacketWriter) PacketWriter
	// Deliver returns what a Loop should call in place of its Handler.
	Deliver func(*Loop, Handler) Handler
	// WallClock replaces time.Now where certificates are checked, its only use.
	WallClock func() time.Time
}

// A Packet is one datagram and its far end.
type Packet struct {
	Addr netip.AddrPort
	Data []byte
}

// A PacketWriter sends packets. A socket's is safe for concurrent use.
type PacketWriter interface {
	// WritePackets neither blocks nor keeps its argument. A packet that cannot
	// be sent is lost, like any other.
	WritePackets([]Packet)
	Close() error
}

type envKey struct{}

// WithEnv returns a context that makes Listen use env.
func WithEnv(ctx context.Context, env Env) context.Context {
	return context.WithValue(ctx, envKey{}, env)
}

// EnvFrom returns the context's Env, with the real thing in every unset field.
func EnvFrom(ctx context.Context) Env {
	env, _ := ctx.Value(envKey{}).(Env)
	if env.ListenUDP == nil {
		env.ListenUDP = listenUDP
	}
	if env.DialTCP == nil {
		env.DialTCP = func(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", to.String())
		}
	}
	if env.Intercept == nil {
		env.Intercept = func(socket PacketWriter) PacketWriter { return socket }
	}
	if env.Deliver == nil {
		env.Deliver = func(_ *Loop, h Handler) Handler { return h }
	}
	if env.WallClock == nil {
		env.WallClock = time.Now
	}
	return env
}

func listenUDP(addr string) (*net.UDPConn, error) {
	local, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return nil, err
	}
	return net.ListenUDP("udp", local)
}
