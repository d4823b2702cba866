package server_test

import (
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/ops/reconfig"
	"github.com/keelwright/keelwright/internal/server"
)

// addGroup returns group 1 once it is in service.
func (g *group) addGroup() *group {
	prepared, done := make(chan struct{}), make(chan error, 1)
	announce := sync.OnceFunc(func() { close(prepared) })
	p := must(reconfig.NewProvisioner(g.Folder, time.Second, false, func(p reconfig.Progress) {
		if p.Step == "prepared" {
			announce()
		}
	}))
	ctx, places := g.within(patience), must(localcluster.FreeAddresses(3))
	go func() { done <- p.Add(ctx, places) }()
	select {
	case err := <-done:
		g.Fatal(err)
	case <-prepared:
	}
	added := &group{T: g.T, Folder: g.Folder, inspector: g.inspector}
	for i := range added.members {
		added.members[i] = &member{profile: must(config.Load(g.Acceptor(uint16(16 + i))))}
		added.start(i)
	}
	check(<-done)
	g.await("all of group 1 to serve", func() bool { return g.servingIn1() == 3 })
	return added
}

func (g *group) servingIn1() int {
	return admin.Count(g.inspector.Status(g.Context()), 1, func(st *admin.Status) bool { return st.Serving })
}

// retire does what `keelwright retire --group 0` does, switches that group off, and returns the steps that were reported.
func (g *group) retire() (steps []string) {
	p := must(reconfig.NewProvisioner(g.Folder, time.Second, false, func(p reconfig.Progress) { steps = append(steps, p.Step) }))
	check(p.Retire(g.within(patience), 0))
	for _, m := range g.members {
		m.stop()
	}
	return steps
}

// Otherwise the successor could never commit a disputed abort of that group.
func TestARetirementIsConfirmedBeforeItsMachinesAreSwitchedOff(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.addGroup()
	if steps := g.retire(); slices.Contains(steps, "warning") {
		t.Errorf("the retirement went through %q", steps)
	}
	g.await("all of group 1 to have the confirmations", func() bool {
		return admin.Count(g.inspector.Status(t.Context()), 1, func(st *admin.Status) bool { return len(st.Unconfirmed) == 0 }) == 3
	})
}

// The id stands for a part that a service was away with.
func TestRetiringAgainRemindsASuccessorThatHasLostEveryDisk(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	id := must(g.client.Commit(g.within(patience), keelwright.Op{Service: "yard"}))
	successor := g.addGroup()
	g.retire()
	for _, m := range successor.members {
		m.stop()
	}
	for i, m := range successor.members {
		check(os.RemoveAll(successor.path(i)))
		check(server.Rejoin(nil, m.profile))
		successor.start(i)
	}
	g.inspector = must(admin.NewClient(must(config.Load(g.Admin()))))
	g.await("all of group 1 to serve", func() bool { return g.servingIn1() == 3 })
	if err := g.inspector.Force(t.Context(), id, keelwright.Committed); err == nil || !strings.Contains(err.Error(), "keelwright retire") {
		t.Errorf("before the reminder, the operator was told %v", err)
	}
	g.retire()
	g.await("force to be taken", func() bool { return g.inspector.Force(t.Context(), id, keelwright.Committed) == nil })
}
