package pause_test

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/pause"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/transport"
)

// A slow store applies nothing until it is let.
type slow struct {
	keelwright.Store
	let chan struct{}
}

func (s slow) Commit(ctx context.Context, part keelwright.Part) error {
	select {
	case <-s.let:
		return s.Store.Commit(ctx, part)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A zone with acceptor 2 and the yard is cut off, and the yard's standby takes over. The operator reaches both sides.
func TestAProcessThatHasBeenSupersededDoesNotAnswerForItsStore(t *testing.T) {
	b := newBank(t)
	var cut atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	inside := b.cutOff(func(a int) bool { return cut.Load() && (a == 0 || a == 1) })
	var ports sync.Map // those inside the zone
	env := transport.EnvFrom(inside)
	listen := env.ListenUDP
	env.ListenUDP = func(addr string) (*net.UDPConn, error) {
		conn, err := listen(addr)
		if err == nil {
			ports.Store(conn.LocalAddr().(*net.UDPAddr).AddrPort().Port(), true)
		}
		return conn, err
	}
	inside = transport.WithEnv(inside, env)
	outside := transport.WithEnv(b.ctx, transport.Env{Intercept: func(w transport.PacketWriter) transport.PacketWriter {
		return lossy{w, func(p transport.Packet) bool { _, isInside := ports.Load(p.Addr.Port()); return isInside && cut.Load() }}
	}})
	profile := b.cluster.ServiceProfile("yard")
	for i, side := range []context.Context{outside, outside, inside} {
		b.cluster.StopAcceptor(i)
		ctx, stop := context.WithCancel(side)
		defer stop()
		own := must(config.Load(provision.Folder(filepath.Dir(profile)).Acceptor(uint16(i))))
		running.Go(func() { server.Run(ctx, own, server.Options{Logger: slog.New(slog.DiscardHandler)}) })
		b.cluster.Await(accounts...)
	}
	primary := b.branches["yard"]
	primary.service.Close()
	defer must(keelwright.Start(inside, profile, primary.db, quiet)).Close()
	b.cluster.Await(accounts...)
	b.pause(func() {})

	cut.Store(true)
	b.branches["yard"] = b.open(primary.disk.CrashClone(vfs.CrashCloneCfg{}))
	standby, ready := slow{b.branches["yard"].db, make(chan struct{})}, make(chan struct{})
	apply := sync.OnceFunc(func() { close(standby.let) })
	defer must(keelwright.Start(outside, profile, standby, quiet, keelwright.WithTrace(keelwright.Trace{Ready: func() { close(ready) }}))).Close()
	defer apply()
	select {
	case <-ready:
	case <-b.ctx.Done():
		t.Fatal("the standby is not served")
	}
	client := must(keelwright.Dial(outside, b.cluster.ClientProfile("desk"), quiet))
	defer client.Close()
	for _, err := client.Commit(b.ctx, transfer(1)...); err != nil; _, err = client.Commit(b.ctx, transfer(1)...) {
		if b.ctx.Err() != nil {
			t.Fatal(err)
		}
	}

	r, err := pause.Run(b.ctx, b.admin, accounts, 5*time.Second, func() {
		t.Errorf("the command has run, and the balances add up to %d", total(b.branches))
		apply()
	})
	if r.Held || !strings.Contains(err.Error(), "yard still holds a part") {
		t.Errorf("the pause gave %+v and %v", r, err)
	}
	apply()
	b.pause(func() {})
}
