package keelwright

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// noGroup stands for no group to avoid.
const noGroup protocol.GroupID = protocol.MaxGroups

// An offer is an acceptor that will coordinate new transactions, and the epoch to mint them in.
type offer struct {
	epoch    protocol.Epoch
	distance time.Duration // the least round trip to it
	*record
}

func (o offer) group() protocol.GroupID { return o.epoch.Series.Group() }

// A record is what a client has seen of the transactions that it began at one acceptor.
type record struct {
	waiting atomic.Int32
	usual   atomic.Int64 // the wait for a commit, as a time.Duration; 0 before the first

	gathering   atomic.Bool  // it batches its messages to services, whose machines are short of CPU
	sinceCommit atomic.Int32 // waits begun since the last commit
}

func (r *record) setGathering(gathering bool) {
	if r.gathering.Load() != gathering {
		r.gathering.Store(gathering)
	}
}

// begin counts a wait, until end. A nil record counts nothing.
func (r *record) begin() time.Time {
	if r != nil {
		r.waiting.Add(1)
		r.sinceCommit.Add(1)
	}
	return time.Now()
}

func (r *record) end(began time.Time, committed bool) {
	if r == nil {
		return
	}
	if r.waiting.Add(-1); committed {
		r.sinceCommit.Store(0)
		r.observe(time.Since(began))
	}
}

// observe notes a wait. The estimate falls quickly and rises slowly, so it follows the quickest
// commits, which neither a lost packet nor a slow service delayed. A lost update does no harm.
func (r *record) observe(wait time.Duration) {
	usual := time.Duration(r.usual.Load())
	switch {
	case usual == 0:
		usual = wait
	case wait < usual:
		usual -= (usual - wait) / 2
	default:
		usual += min(wait-usual, usual) / 16
	}
	r.usual.Store(int64(usual))
}

const (
	// One transaction in so many goes anywhere, to find out if a shunned acceptor has recovered.
	// That is too few to be seen in a p99, or with three acceptors in a p99.9.
	explorerEvery = 512
	// nearer is the least difference in distance that is worth an uneven load.
	nearer = 750 * time.Microsecond

	// A group's sole coordinator is passed over once so many transactions have begun there with no
	// commit, or if another is so much nearer. Both are generous, because a machine that is short of CPU
	// makes it seem slow and far away, and to spread out then would deepen the shortage.
	stalledAfter = 1024
	muchNearer   = 4 * time.Millisecond
)

// pick chooses the coordinator of a new transaction: the best member of two groups drawn at random
// (Mitzenmacher, 2001). The offers are sorted by group. journal/steering.md has the measurements.
func pick(offers []offer) offer {
	best := offers[rand.IntN(len(offers))]
	if rand.IntN(explorerEvery) == 0 {
		return best
	}
	a := best.group()
	b := pickAny(offers, a).group()
	soleOfA, soleOfB := soleCoordinator(offers, a), soleCoordinator(offers, b)
	if soleOfA != nil {
		best = *soleOfA
	}
	equals := 0
	for _, o := range offers {
		switch g := o.group(); {
		case g != a && g != b:
		case g == a && soleOfA != nil && o != *soleOfA, g == b && soleOfB != nil && o != *soleOfB:
		case o.beats(best):
			best, equals = o, 1
		case !best.beats(o): // ties go by lot, or every client would favour the same acceptor
			if equals++; rand.IntN(equals) == 0 {
				best = o
			}
		}
	}
	return best
}

// soleCoordinator returns the member that should coordinate all of a group's transactions, if there is
// one. Services that are short of CPU wake a third as often for one acceptor as for three, so all
// clients choose the first that is gathering, unless it has stalled or another is much better.
func soleCoordinator(offers []offer, g protocol.GroupID) *offer {
	i := slices.IndexFunc(offers, func(o offer) bool {
		return o.group() == g && o.gathering.Load() && o.sinceCommit.Load() < stalledAfter
	})
	if i < 0 {
		return nil
	}
	// The others, with next to nothing to do, are bound to be quicker by the time that it gathers for.
	sole := &offers[i]
	usual := sole.usual.Load() - int64(2*transport.MaxGathering)
	for _, o := range offers {
		if theirs := o.usual.Load(); o.group() == g && theirs > 0 && (4*theirs < usual || o.distance+muchNearer < sole.distance) {
			return nil
		}
	}
	return sole
}

// pickRelay chooses the acceptor for a try's steps. It spares a sole coordinator, which has no time for
// them, unless the group's other members are much farther away. journal/speed-of-steps.md has the measurements.
func pickRelay(offers []offer) offer {
	best := pick(offers)
	if sole := soleCoordinator(offers, best.group()); sole != nil && *sole == best {
		others := 0
		for _, o := range offers {
			if o != *sole && o.group() == sole.group() && o.distance < sole.distance+nearer {
				if others++; rand.IntN(others) == 0 {
					best = o
				}
			}
		}
	}
	return best
}

// pickAny chooses at random, and keeps out of one group if it can.
func pickAny(offers []offer, avoid protocol.GroupID) offer {
	for {
		if o := offers[rand.IntN(len(offers))]; o.group() != avoid || !severalGroups(offers) {
			return o
		}
	}
}

// beats compares two acceptors. Waits pile up at one that stalls, so counting them turns us away
// from it at once. But it still gets a trickle, and so would one that is slow or far for good.
func (o offer) beats(other offer) bool {
	if o.outclasses(other) || other.outclasses(o) {
		return o.outclasses(other)
	}
	return o.waiting.Load() < other.waiting.Load()
}

// outclasses reports whether an acceptor is much the quicker, or is nearer and keeping up.
func (o offer) outclasses(other offer) bool {
	mine, theirs := o.usual.Load(), other.usual.Load()
	return mine > 0 && 3*mine < theirs || o.distance+nearer < other.distance && 4*mine < 5*theirs
}

func severalGroups(offers []offer) bool {
	return len(offers) > 1 && offers[0].group() != offers[len(offers)-1].group()
}

// worthAnotherGroup reports whether a refusal may be true of its group alone, and there is another.
func (c *Client) worthAnotherGroup(group protocol.GroupID, err error) bool {
	refused, ok := errors.AsType[*RefusedError](err)
	if !ok || refused.Cause == CauseBusy && refused.Service != "" {
		return false
	}
	return slices.ContainsFunc(c.market.Load().offers, func(o offer) bool { return o.group() != group })
}
