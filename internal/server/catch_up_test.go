package server_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/ops/reconfig"
	"github.com/keelwright/keelwright/internal/protocol"
)

// beginReplacing returns nil as soon as the command has decided to go ahead.
func (g *group) beginReplacing(id protocol.AcceptorID) error {
	ctx, cancel := context.WithCancel(g.within(patience))
	defer cancel()
	prepared := false
	p := must(reconfig.NewProvisioner(g.Folder, time.Second, false, func(p reconfig.Progress) {
		if p.Step == "prepared" {
			prepared = true
			cancel()
		}
	}))
	if err := p.Replace(ctx, id, must(localcluster.FreeAddresses(1))[0]); !prepared {
		return err
	}
	return nil
}

// A restart does not end catching up, so it must not end the refusal either.
func TestReplaceIsRefusedWhileARestartedMemberCatchesUp(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.book(1)
	g.members[0].stop()
	g.wipe(1)
	g.awaitServing(1, 2)
	if err := g.beginReplacing(0); !errors.Is(err, reconfig.ErrRefused) {
		t.Fatalf("before the restart: %v", err)
	}
	g.members[1].stop()
	g.start(1)
	g.awaitServing(1, 2)
	if err := g.beginReplacing(0); !errors.Is(err, reconfig.ErrRefused) {
		t.Errorf("after the restart: %v", err)
	}
}

// It tells the operator to stop the old machine, whose disk is needed until then.
func TestReplaceWaitsForTheEpochsFromBeforeARestart(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.members[1].stop()
	g.start(1)
	g.awaitServing(0, 1, 2)
	for i := range g.members {
		g.await("all to be in touch", func() bool {
			return !slices.ContainsFunc(g.status(i).Peers, func(p admin.Peer) bool { return !p.Reachable })
		})
	}
	if err := g.beginReplacing(0); !errors.Is(err, reconfig.ErrRefused) {
		t.Fatalf("while the old machine runs: %v", err)
	}
	for i := range g.members {
		if n := g.status(i).EpochsBeforeRestart; n > 0 {
			t.Errorf("acceptor %d still has %d epochs open from before the restart", i, n)
		}
	}
}

func TestReplaceDoesNotWaitForEpochsThatNeedTheReplacement(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.book(1)
	g.members[0].stop()
	g.members[1].stop()
	g.start(1)
	g.awaitServing(1, 2)
	if err := g.beginReplacing(0); err != nil {
		t.Error(err)
	}
}
