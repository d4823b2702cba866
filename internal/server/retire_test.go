package server_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/ops/reconfig"
)

// addGroup returns group 1 once it is in service, and its addresses.
func (g *group) addGroup() (*group, []string) {
	prepared, done := make(chan struct{}), make(chan error, 1)
	announce := sync.OnceFunc(func() { close(prepared) })
	p := must(reconfig.NewProvisioner(g.Folder, time.Second, func(p reconfig.Progress) {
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
	return added, places
}

func (g *group) servingIn1() int {
	return admin.Count(g.inspector.Status(g.Context()), 1, func(st *admin.Status) bool { return st.Serving })
}

// retire does what `keelwright retire --group 0` does, switches that group off, and returns the steps that were reported.
func (g *group) retire() (steps []string) {
	p := must(reconfig.NewProvisioner(g.Folder, time.Second, func(p reconfig.Progress) { steps = append(steps, p.Step) }))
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
