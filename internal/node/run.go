package node

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/transport"
)

const (
	// resolveInterval is how often a host name is looked up while there is no session to it.
	resolveInterval = 500 * time.Millisecond
	reseedInterval  = time.Second
	refusalInterval = 100 * time.Millisecond
)

// A Runner drives a node from a socket.
type Runner struct {
	*transport.Loop
	cancel context.CancelFunc
	saving sync.WaitGroup
}

// Run binds addr (any port if it is empty) and keeps sessions to the acceptors until Close,
// beginning with the seeds. The context only supplies the [transport.Env]. step must call [Node.Step].
func (n *Node) Run(ctx context.Context, addr string, seeds []config.Acceptor, step func(now time.Duration) time.Duration) (*Runner, error) {
	loop, err := transport.Listen(ctx, addr, n.Endpoint, step)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	loop.Do(func(time.Duration) {
		n.Follow(seeds, func(to config.Acceptor) func() { return n.dialHost(ctx, loop, to) })
	})
	if n.Reseed != nil {
		go n.reseedWhenAlone(ctx, loop)
	}
	r := &Runner{Loop: loop, cancel: cancel}
	if n.reloads {
		go n.reload(ctx, loop)
		r.saving.Go(func() { n.saveRevoked(ctx) })
	}
	if n.keyring != nil {
		go n.guard(ctx, loop)
	}
	return r, nil
}

func (n *Node) reseedWhenAlone(ctx context.Context, loop *transport.Loop) {
	for await(ctx, loop, reseedInterval, func() bool { return n.Endpoint.Stats().Sessions == 0 }) {
		if seeds, err := n.Reseed(); err == nil { // the old ones are all that we have otherwise
			loop.Do(func(time.Duration) {
				n.seeds = seeds
				n.redial()
			})
		}
	}
}

// Refused returns a channel that is sent the reasons once so many acceptors are refusing the node's sessions.
func (n *Node) Refused(ctx context.Context, r *Runner, acceptors int) <-chan error {
	return awaitReasons(ctx, r, acceptors, n.Endpoint.Refusals)
}

// Rejected is [Node.Refused], and also counts the acceptors with which every handshake fails.
func (n *Node) Rejected(ctx context.Context, r *Runner, acceptors int) <-chan error {
	return awaitReasons(ctx, r, acceptors, n.Endpoint.Rejections)
}

func awaitReasons(ctx context.Context, r *Runner, acceptors int, list func() []error) <-chan error {
	refused := make(chan error, 1)
	go func() {
		var reasons []error
		if await(ctx, r.Loop, refusalInterval, func() bool { reasons = list(); return len(reasons) >= acceptors }) {
			refused <- errors.Join(reasons...)
		}
	}()
	return refused
}

// Close ends every session.
func (r *Runner) Close() error {
	r.cancel()
	defer r.saving.Wait() // the process may be about to exit
	return r.Loop.Close()
}

// dialHost is a [Dialer]. It keeps resolving a name that does not answer, because the name may not
// exist until its machine is up, or may have moved to another.
func (n *Node) dialHost(ctx context.Context, loop *transport.Loop, to config.Acceptor) (hangUp func()) {
	name := to.ServerName()
	if addr, err := netip.ParseAddrPort(to.Address); err == nil {
		return n.Endpoint.Dial(unmap(addr), name).HangUp
	}
	ctx, cancel := context.WithCancel(ctx)
	var call transport.Call // touched only in turns
	var called []netip.AddrPort
	go func() {
		for warned := false; ; {
			found, err := n.resolve(ctx, to.Address)
			if err == nil {
				loop.Do(func(time.Duration) {
					if ctx.Err() == nil && !call.Connected() && !slices.Equal(found, called) {
						call.HangUp()
						call, called = n.Endpoint.Dial(found[0], name, found[1:]...), found
					}
				})
			} else if !warned && ctx.Err() == nil {
				warned = true
				n.logger.Warn("cannot resolve an acceptor's address yet", "address", to.Address, "err", err)
			}
			if !await(ctx, loop, resolveInterval, func() bool { return !call.Connected() }) {
				return
			}
		}
	}()
	return func() {
		cancel()
		call.HangUp()
	}
}

// resolve returns at least one address. They are sorted, since a name server may shuffle them.
func resolve(ctx context.Context, address string) (found []netip.AddrPort, err error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return nil, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		found = append(found, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	slices.SortFunc(found, netip.AddrPort.Compare)
	return slices.Compact(found), err
}

// await tests a condition in a turn now and then. It returns true when that holds, and false when
// ctx ends.
func await(ctx context.Context, loop *transport.Loop, interval time.Duration, condition func() bool) bool {
	select {
	case <-ctx.Done():
	case <-loop.When(interval, func() bool { return ctx.Err() != nil || condition() }):
	}
	return ctx.Err() == nil
}

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
