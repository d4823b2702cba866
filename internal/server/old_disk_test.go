package server_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/embedded"
)

// A stuckStore prepares, and never gets to apply a commit.
type stuckStore struct{ *embedded.DB }

func (stuckStore) Commit(context.Context, keelwright.Part) error { return errors.New("stuck") }

// serve returns a function that stops the participant.
func (g *group) serve(store keelwright.Store) (stop func()) {
	ctx, cancel := context.WithCancel(g.Context())
	served := make(chan error)
	go func() { served <- keelwright.Serve(ctx, g.Service("yard"), store) }()
	return func() {
		cancel()
		check(<-served)
	}
}

// Damage to a log's last batch looks like a torn write, so the acceptor takes its disk to be whole.
func TestAFlippedBitInTheLastBatchUndoesNoCommit(t *testing.T) {
	t.Parallel()
	flipABitInTheLastBatch(t)
}

func TestAFlippedBitInTheLastBatchKeepsNoLock(t *testing.T) {
	t.Parallel()
	knownbug.MayFail(t, "core-4404")
	if !flipABitInTheLastBatch(t) {
		t.Errorf("the lock was still held after %v", patience)
	}
}

func flipABitInTheLastBatch(t *testing.T) (released bool) {
	g := found(t)
	g.start(0)
	g.start(1)
	db := must(embedded.Open(g.Join("store"), func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error {
		return tx.Add("booked", 1)
	}))
	defer db.Close()
	stop := g.serve(stuckStore{db})
	g.awaitServing(0, 1)
	client := must(keelwright.Dial(g.within(patience), g.Client()))
	id := must(client.Commit(g.within(settleLimit), keelwright.Op{Service: "yard"}))

	// A copy of a running acceptor's log is what a kill would leave. Then everything stops.
	image := g.Join("image")
	copyRunningDisk(image, g.path(1, "log"))
	g.members[0].stop()
	g.members[1].stop()
	check(client.Close())
	stop()
	check(errors.Join(os.RemoveAll(g.path(1, "log")), os.Rename(image, g.path(1, "log"))))
	g.flipIDs(g.path(1, "log", "*"), history{id: keelwright.Committed})

	g.start(1)
	g.start(2)
	defer g.serve(db)()
	for end := time.Now().Add(patience); len(must(db.Held(g.Context()))) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	if n := must(db.Count("yard", "booked")); n != 1 {
		t.Errorf("the client was told that it committed, and the service applied it %d times", n)
	}
	return true
}

func TestAnAcceptorWarnsOfItsOldDisk(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.members[2].stop()
	backup := g.Join("backup")
	check(os.CopyFS(backup, os.DirFS(g.path(2))))
	g.start(2)
	g.awaitServing(2)
	h := g.book(2)
	g.awaitLists(2, h)
	g.members[2].stop()
	check(errors.Join(os.RemoveAll(g.path(2)), os.Rename(backup, g.path(2))))
	g.start(2)

	g.awaitLog(2, "level=WARN", "this disk is older")
	if disk := g.status(2).Disk; disk == "ok" {
		t.Errorf("it says of its disk: %s", disk)
	}
	g.awaitLists(2, h)
}

// Nobody can tell a silently old disk from a whole one, so status must not clear the way for the
// next bad disk until what was decided before a restart is in closed lists.
func TestStatusShowsListsMissingAfterAnyRestart(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	h := g.book(1)
	g.members[2].stop()
	g.start(2)
	g.awaitServing(2)
	g.await("no missing lists", func() bool {
		st := g.status(2)
		return st.Serving && st.MissingLists == 0
	})
	for id := range h {
		if view := g.inspector.Transaction(g.Context(), id)[2].View; view == nil || view.Epoch != "closed" {
			t.Errorf("no list is missing, but of %v it says %+v", id, view)
		}
	}
}
