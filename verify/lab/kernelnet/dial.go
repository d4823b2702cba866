package kernelnet

import (
	"context"
	"net"
	"net/netip"
)

type (
	networkKey struct{}
	hostKey    struct{}
)

// WithNetwork has a process that is outside the network dial into it.
func WithNetwork(ctx context.Context, n *Network) context.Context {
	return context.WithValue(ctx, networkKey{}, n)
}

// WithHost names the address to dial from, which is what puts a connection on a link.
func WithHost(ctx context.Context, host netip.Addr) context.Context {
	return context.WithValue(ctx, hostKey{}, host)
}

// DialerFrom returns a TCP dialer that follows [WithNetwork] and [WithHost].
func DialerFrom(ctx context.Context) func(ctx context.Context, address string) (net.Conn, error) {
	n, _ := ctx.Value(networkKey{}).(*Network)
	host, _ := ctx.Value(hostKey{}).(netip.Addr)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: host.AsSlice()}}
	return func(ctx context.Context, address string) (conn net.Conn, err error) {
		err = n.Do(func() (err error) {
			conn, err = dialer.DialContext(ctx, "tcp", address)
			return err
		})
		return conn, err
	}
}
