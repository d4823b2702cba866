package pause

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/internal/steps"
)

// An acceptor that is resumed from a snapshot has its old stamp back. If it was the only one that the pause's majority
// shares with a commit's, no stamp shows that commit. So each replica also says how many commits it has applied.
//
// A replica that starts or stops has no two counts to compare. But only a transaction with two of the stores can make
// them disagree, so one such store does no harm. With more, it takes a wide quorum of stamps, which outvotes the bad
// one.

type replica = protocol.StoreReplica

// commitCounts has every replica that is known to run. Each value is one more than its count, or 0 if it gave none.
type commitCounts map[replica]uint64

// commitCountIn returns who gave an answer, and the count as it is kept. The id is 0 for an earlier release, or an
// objection.
func commitCountIn(a answer) (replica, uint64) {
	r, _ := steps.DecodeReply(a.Body)
	var fields [3]uint64 // the first is for [countIn]
	for i := 0; i < len(fields) && objection(a, true) == nil; i++ {
		field, size := binary.Uvarint(r.Value)
		fields[i], r.Value = field, r.Value[max(size, 0):]
	}
	return replica{Store: a.Service, ID: protocol.Replica(fields[1])}, fields[2]
}

// countCommits asks each replica that an acceptor has listed. It does not wait long, since one may have just died.
func (o *operator) countCommits(ctx context.Context) (_ commitCounts, allAnswered bool) {
	counts, awaited := commitCounts{}, map[replica]bool{}
	for _, report := range o.latest {
		for _, r := range report.Replicas {
			counts[r], awaited[r] = 0, true
		}
	}
	for store := range o.stores {
		isListed := func(r replica) bool { return r.Store == store }
		if !o.isGone(store) && !slices.ContainsFunc(slices.Collect(maps.Keys(counts)), isListed) {
			counts[replica{Store: store}] = 0 // the acceptors are of an earlier release
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stragglerWait)
	defer cancel()
	allAnswered = o.ask(ctx, func(tag uint64) func(time.Duration) {
		replicas := slices.Collect(maps.Keys(awaited))
		return func(time.Duration) {
			for _, via := range o.link.reachable() {
				for _, r := range replicas {
					o.link.Send(via, protocol.Request{Tag: tag, Service: r.Store, Replica: r.ID})
				}
			}
		}
	}, func(a answer) {
		if r, count := commitCountIn(a); awaited[r] && count > 0 {
			counts[r] = count
			delete(awaited, r)
		}
	}, func() bool { return len(awaited) == 0 })
	return counts, allAnswered
}

// checkCounts is step 4. With again, the verdict may change: a replica may answer after all or be no longer listed, or
// more acceptors may vouch once they are waited for.
func (o *operator) checkCounts(ctx context.Context) (again bool, err error) {
	counts, allAnswered := o.countCommits(ctx)
	if o.firstCounts != nil {
		err = o.compareCounts(o.firstCounts, counts)
	} else if err = o.compareCounts(counts, counts); err == nil {
		o.firstCounts = counts
	}
	if !errors.Is(err, errUncounted) {
		return false, err
	}
	again = !allAnswered || !o.needsWide
	o.needsWide = true
	return again, err
}

var errUncounted = errors.New("too few acceptors answered throughout to make up for that: try again")

func (o *operator) compareCounts(first, last commitCounts) error {
	uncounted := map[string]bool{}
	for _, counts := range []commitCounts{first, last} {
		for r := range counts {
			if first[r] == 0 || last[r] == 0 {
				uncounted[r.Store] = true
			} else if first[r] != last[r] {
				return fmt.Errorf("the service %s applied a commit", r.Store)
			}
		}
	}
	if _, lacking := o.lacksQuorum(quorum.WideSize, o.vouches); lacking && len(uncounted) > 1 {
		return fmt.Errorf("replicas of %v started, stopped or are of an earlier release, and %w",
			slices.Sorted(maps.Keys(uncounted)), errUncounted)
	}
	return nil
}
