package node

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// A sessionLog is a machine that passes on +1 for each session that begins, and -1 for each that ends.
type sessionLog struct {
	lobby
	changes chan int
}

func (l sessionLog) Connected(protocol.Time, protocol.Peer, protocol.Identity) { l.changes <- +1 }
func (l sessionLog) Disconnected(protocol.Time, protocol.Peer)                 { l.changes <- -1 }

// An acceptor refuses a service's transactions for as long as it has no session with it.
func TestARotatedKeyGetsItsNewSessionBeforeTheOldOneEnds(t *testing.T) {
	authority := must(config.NewAuthority([]string{"acceptor.example:7400"}))
	start := func(p *config.Profile, seeds []config.Acceptor) (netip.AddrPort, chan int) {
		keyring, log := config.NewKeyring(p, time.Now), sessionLog{changes: make(chan int, 64)}
		n := New(transport.Config{TLS: keyring.TLS(), Listen: seeds == nil})
		n.Guard(keyring)
		n.Attach(log)
		runner := must(n.Run(t.Context(), "127.0.0.1:0", seeds, n.Step))
		t.Cleanup(func() { runner.Close() })
		return runner.Addr(), log.changes
	}
	path := filepath.Join(t.TempDir(), "yard.toml")
	issue := func() {
		if err := errors.Join(must(authority.Service("yard")).Save(path+".new"), os.Rename(path+".new", path)); err != nil {
			t.Fatal(err)
		}
	}
	issue()
	addr, atAcceptor := start(must(authority.Acceptor(0, config.ServerSettings{Dir: "unused"})), nil)
	_, atService := start(must(config.Load(path)), []config.Acceptor{{Address: addr.String()}})
	expect := func(what string, change int) {
		for _, changes := range []chan int{atAcceptor, atService} {
			select {
			case got := <-changes:
				if got != change {
					t.Fatalf("waiting for %s, the count of sessions changed by %+d", what, got)
				}
			case <-time.After(time.Minute):
				t.Fatalf("timed out waiting for %s", what)
			}
		}
	}
	expect("the first session", +1)
	issue()
	expect("the new session", +1)
	expect("the end of the old session", -1)
}
