package server_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/store/embedded"
)

// failLogs makes every write to the acceptors' logs fail after a moment, as on a disk that is dying.
func (g *group) failLogs() (heal func()) {
	fault := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasSuffix(op.Path, ".wal") {
			time.Sleep(time.Second)
			return syscall.EIO
		}
		return nil
	})
	for _, m := range g.members {
		m.fault.Store(&fault)
	}
	return func() {
		for _, m := range g.members {
			m.fault.Store(nil)
		}
	}
}

// `keelwright force` ends with "The services that are connected were told that … aborted."
func TestForceReportsSuccessOnlyOnceTheServicesAreTold(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "the logs fail"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t)
			awaitAll := func() {
				g.await("all to serve", func() bool { return g.status(0).Serving && g.status(1).Serving && g.status(2).Serving })
			}
			g.inspector.Timeout = 3 * time.Second
			vessel := must(embedded.Open(g.Join("vessel"), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
			defer vessel.Close()
			_, profile, err := provision.Issue(t.Context(), g.Authority(), provision.Order{Role: "service", Names: []string{"vessel"}})
			check(err)
			service := must(keelwright.Start(t.Context(), profile, vessel))
			both := []keelwright.Op{{Service: "yard"}, {Service: "vessel"}}
			g.await("vessel to connect", func() bool { _, err := g.client.Commit(g.within(settleLimit), both...); return err == nil })
			booked := func() int64 { return must(g.store.Count("yard", "booked")) }
			held := func() int { return len(must(g.store.Held(t.Context()))) }
			g.await("yard to apply", func() bool { return booked() == 1 })

			// Both services vote, and nothing is saved. Then vessel goes down, and two disks are lost.
			tx := must(g.client.Begin(t.Context(), both...))
			heal := g.failLogs()
			if err := g.client.Submit(g.within(500*time.Millisecond), tx); !errors.Is(err, keelwright.ErrUnknown) || held() != 1 {
				t.Fatalf("the set-up: %v, and yard holds %d parts", err, held())
			}
			for _, m := range g.members {
				m.stop()
			}
			heal()
			_ = service.Close()
			for i := range g.members {
				if i < 2 {
					check(os.RemoveAll(g.path(i)))
					check(server.Rejoin(nil, g.members[i].profile))
				}
				g.start(i)
			}
			awaitAll()
			g.await("it to be unknown for good", func() bool { return admin.Conclude(g.inspector.Transaction(t.Context(), tx.ID())).Undecidable })
			time.Sleep(time.Second) // for yard to reach all three

			if name != "control" {
				heal = g.failLogs()
			}
			forced := g.inspector.Force(t.Context(), tx.ID(), keelwright.Aborted)
			time.Sleep(1500 * time.Millisecond)
			heal()
			awaitAll()
			time.Sleep(2 * time.Second)
			if forced != nil {
				if name == "control" {
					t.Error(forced)
				}
				return // the operator knows to run it again
			}
			if held() > 0 {
				t.Error("force reported that the services were told, and yard still holds its part")
			}
			defer must(keelwright.Start(t.Context(), profile, vessel)).Close()
			g.await("yard to finish its part", func() bool { return held() == 0 })
			if booked() != 1 {
				t.Error("force reported that it aborted, and yard has applied it")
			}
		})
	}
}
