package sdk

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A transaction's id does not show its cluster. Another cluster would find a store's held parts, know nothing of them,
// and abort them. So a store that has been served has two floors: one says that it has a cluster, and one says which.
// A temporary cluster leaves neither, so that the next test can use the same database.

// moveVariable lets one store into one other cluster; there is no gain to measure. It is off because that cluster aborts
// whatever the store holds. Set it to move a store that holds nothing. See journal/bugs/core-261-another-cluster-aborted-a-stores-parts.md.
const moveVariable = "KEELWRIGHT_STORE_MOVE"

// clusterMark with no name is the floor that every cluster leaves.
func clusterMark(name string) protocol.Epoch {
	h := fnv.New64a()
	h.Write([]byte("the cluster " + name))
	return protocol.Epoch{Series: protocol.MarkSeries(h.Sum64()), Number: 1}
}

// checkCluster comes before any of the store's parts is adopted.
func (p *Participant) checkCluster(ctx context.Context, storeID uint64, isRunning bool) error {
	if !p.profile.IsTemporary() {
		if ours, err := p.hasReached(ctx, clusterMark(p.profile.Cluster)); ours || err != nil {
			return err
		}
	}
	if taken, err := p.hasReached(ctx, clusterMark("")); !taken {
		return err
	}
	if ours, err := p.hasReached(ctx, clusterMark(p.profile.Cluster)); ours || err != nil { // a replica may have written both floors just now
		return err
	}
	held, err := p.cfg.Store.Held(ctx)
	if err != nil {
		return err
	}
	idle := fmt.Sprintf("%016x/%s", storeID, p.profile.Cluster)
	move, advice := idle, "To move it here for good,"
	if len(held) > 0 {
		move += fmt.Sprintf("/abort-%d-parts", len(held))
		advice = "Let that cluster finish them. Only if it is gone, and you can repair what they commit elsewhere,"
	}
	// A temporary cluster writes no floors, so it comes here again with parts of its own.
	if word := os.Getenv(moveVariable); word == move || isRunning && p.profile.IsTemporary() && strings.HasPrefix(word, idle) {
		return nil
	}
	return fmt.Errorf("%w: it belongs to another cluster, and this one would abort the %d parts that it holds. Check the profile and the connection string. "+
		"%s start it once with %s=%s", ErrWrongStore, len(held), advice, moveVariable, move)
}

// recheckWait bounds the second look at the floors, which maintenance may have locked while it waits for the very part to be adopted.
const recheckWait = 500 * time.Millisecond

// checkAgain is for a store that may have been exchanged while we run. A copy that was moved here has its original's identity.
func (p *Participant) checkAgain() error {
	ctx, cancel := context.WithTimeout(p.ctx, recheckWait)
	defer cancel()
	id, checked := p.storeID, make(chan error, 1)
	go func() { checked <- p.guard(func() error { return p.checkCluster(ctx, id, true) }) }()
	err := p.identify()
	if p.identityFailed { // the floors are then out of reach too
		cancel()
	}
	if clusterErr := <-checked; err == nil && errors.Is(clusterErr, ErrWrongStore) {
		p.stopForWrongStore(clusterErr)
		return clusterErr
	}
	return err
}

// clusterMarks returns the floors that go with a process's first mark, which it writes once it has its services' names.
func (p *Participant) clusterMarks() []protocol.Epoch {
	if p.profile.IsTemporary() {
		return nil
	}
	return []protocol.Epoch{clusterMark(p.profile.Cluster), clusterMark("")}
}
