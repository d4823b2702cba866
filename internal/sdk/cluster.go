package sdk

import (
	"fmt"
	"hash/fnv"
	"os"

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

// checkCluster comes before the store's parts are first listed.
func (p *Participant) checkCluster(storeID uint64) error {
	isOurs := func() (bool, error) {
		if p.profile.IsTemporary() {
			return false, nil
		}
		return p.hasReached(clusterMark(p.profile.Cluster))
	}
	if ours, err := isOurs(); ours || err != nil {
		return err
	}
	if taken, err := p.hasReached(clusterMark("")); !taken {
		return err
	}
	if ours, err := isOurs(); ours || err != nil { // a replica may have written both floors just now
		return err
	}
	held, err := p.cfg.Store.Held(p.ctx)
	if err != nil {
		return err
	}
	move, advice := fmt.Sprintf("%016x/%s", storeID, p.profile.Cluster), "To move it here for good,"
	if len(held) > 0 {
		move += fmt.Sprintf("/abort-%d-parts", len(held))
		advice = "Let that cluster finish them. Only if it is gone, and you can repair what they commit elsewhere,"
	}
	if os.Getenv(moveVariable) == move {
		return nil
	}
	return fmt.Errorf("%w: it belongs to another cluster, and this one would abort the %d parts that it holds. Check the profile and the connection string. "+
		"%s start it once with %s=%s", ErrWrongStore, len(held), advice, moveVariable, move)
}

// clusterMarks returns the floors that go with a process's first mark, which it writes once it has its services' names.
func (p *Participant) clusterMarks() []protocol.Epoch {
	if p.profile.IsTemporary() {
		return nil
	}
	return []protocol.Epoch{clusterMark(p.profile.Cluster), clusterMark("")}
}
