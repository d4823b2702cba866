package server_test

import (
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
)

func TestNoCauseIsGivenForAnAbortOnceItIsForgotten(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	h := g.book(1)
	for i := range g.members {
		g.awaitLists(i, h)
	}
	for id, outcome := range h {
		v := admin.Conclude(g.inspector.Transaction(g.Context(), id))
		if outcome == keelwright.Aborted && v.Summary() != "aborted: no service applies its part." {
			t.Errorf("a service declined it, and once its epoch has closed it is: %s", v.Summary())
		}
	}
}

func TestStatusCountsTheWorkOfBothThreads(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.await("both threads to have worked", func() bool {
		busy := g.status(0).Busy
		return busy.Link > 0 && busy.Protocol > 0
	})
}
