package client

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/knob"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/protocol"
	machine "github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// NoGroup stands for no group to avoid.
const NoGroup protocol.GroupID = protocol.MaxGroups

// coordinators is a snapshot of the acceptors that are serving, and their current epochs.
type coordinators struct {
	candidates []Candidate
	since      time.Time
	replaced   chan struct{} // closed when there is a newer snapshot
}

// publish replaces the snapshot, in a turn.
func (c *Conn) publish(n *node.Node, open []protocol.Epoch) {
	c.caller.SetEpochs(open)
	candidates := make([]Candidate, len(open))
	for i, epoch := range open {
		id := epoch.Series.OpeningAcceptor()
		if c.waits[id] == nil {
			c.waits[id] = new(WaitStats)
		}
		candidates[i] = Candidate{epoch, n.Distance(c.machine.Peer(id)), c.waits[id]}
	}
	close(c.coordinators.Swap(&coordinators{candidates, time.Now(), make(chan struct{})}).replaced)
}

// Confine is [machine.Client.Confine], for the lab.
func (c *Conn) Confine(groups []protocol.GroupID) {
	c.runner.Do(func(time.Duration) { c.machine.Confine(groups) })
}

// frozenAfter is far longer than a running client goes without a turn, and than a session lasts in silence.
const frozenAfter = 10 * time.Second

func (c *Conn) noteTurn() {
	now := time.Since(c.origin)
	if now-time.Duration(c.turnedAt.Load()) > frozenAfter {
		c.wokeAt.Store(int64(now))
	}
	c.turnedAt.Store(int64(now))
}

// thawing returns how long the snapshot may still be from before a freeze of this process. Its epochs may have expired
// since, and a new transaction in one of them would never be told its outcome.
func (c *Conn) thawing() time.Duration {
	now := time.Since(c.origin)
	if now-time.Duration(c.turnedAt.Load()) > frozenAfter {
		return flow.OutageAfter
	}
	if woke := time.Duration(c.wokeAt.Load()); woke > 0 {
		return woke + flow.OutageAfter - now
	}
	return 0
}

// Choose returns the coordinator for a try of some work. If no acceptor is serving it waits for a while, and
// then returns a refusal. A retry keeps out of the group to avoid, if it can.
func (c *Conn) Choose(ctx context.Context, retries uint8, avoid protocol.GroupID) (_ Candidate, refusal *machine.Result) {
	if wait := c.thawing(); wait > 0 { // long enough to find that the sessions have ended
		select {
		case <-time.After(wait):
		case <-c.closed:
		case <-ctx.Done():
			return Candidate{}, &machine.Result{Why: protocol.Why{Cause: protocol.Timeout}}
		}
	}
	m := c.coordinators.Load()
	for ; len(m.candidates) == 0; m = c.coordinators.Load() {
		select {
		case <-m.replaced:
			continue
		case <-ctx.Done():
			if time.Since(m.since) < flow.MinWait { // too soon to blame the acceptors
				return Candidate{}, &machine.Result{Why: protocol.Why{Cause: protocol.Timeout}}
			}
		case <-time.After(flow.OutageAfter - time.Since(m.since)):
		}
		return Candidate{}, &machine.Result{Why: protocol.Why{Cause: protocol.NoQuorum}, RetryAfter: flow.MinWait}
	}
	if retries > 0 { // the best may be the one that has just failed us
		return pickAny(m.candidates, avoid), nil
	}
	return pick(m.candidates), nil
}

// chooseAtOnce is Choose for a first try, unless that would wait.
func (c *Conn) chooseAtOnce() (_ Candidate, ok bool) {
	candidates := c.coordinators.Load().candidates
	if len(candidates) == 0 || c.thawing() > 0 {
		return Candidate{}, false
	}
	return pick(candidates), true
}

// ChooseRelay returns the acceptor that is to pass on a try's steps, unless [pickRelay] finds a better one for a service.
func (c *Conn) ChooseRelay() (relay protocol.AcceptorID) {
	if candidates := c.coordinators.Load().candidates; len(candidates) > 0 {
		relay = pick(candidates).id()
	}
	return relay
}

// HasOtherGroup reports whether a group other than the given one takes new transactions.
func (c *Conn) HasOtherGroup(group protocol.GroupID) bool {
	return slices.ContainsFunc(c.coordinators.Load().candidates, func(x Candidate) bool { return x.group() != group })
}

// A Candidate is an acceptor that will coordinate new transactions, and the epoch to mint them in.
type Candidate struct {
	Epoch    protocol.Epoch
	distance time.Duration // the least round trip to it
	*WaitStats
}

func (x Candidate) id() protocol.AcceptorID { return x.Epoch.Series.OpeningAcceptor() }

func (x Candidate) group() protocol.GroupID { return x.Epoch.Series.Group() }

// WaitStats is what a client has seen of the transactions that it began at one acceptor.
type WaitStats struct {
	waiting atomic.Int32
	usual   atomic.Int64 // the wait for a commit, as a time.Duration; 0 before the first

	recent     atomic.Int64 // the same, but it starts afresh after each pause
	observedAt atomic.Int64 // when the last such wait ended, since processStart
	quickAt    atomic.Int64 // when usual was last within soleAllowance, or else when the first wait ended
	worst      atomic.Int64 // the highest value of recent, for up to worstFor
	worstAt    atomic.Int64

	coalescing  atomic.Bool  // it batches its messages to services, whose machines are short of CPU
	gathers     atomic.Bool  // it is our sole coordinator although it is far away
	sinceCommit atomic.Int32 // waits begun since the last commit
}

func (r *WaitStats) setCoalescing(coalescing bool) {
	if r.coalescing.Load() != coalescing {
		r.coalescing.Store(coalescing)
		r.gathers.Store(false)
	}
}

// begin counts a wait, until end. A nil one counts nothing.
func (r *WaitStats) begin() time.Duration {
	if r != nil {
		r.waiting.Add(1)
		r.sinceCommit.Add(1)
	}
	return time.Since(processStart)
}

func (r *WaitStats) end(began time.Duration, committed bool) {
	if r == nil {
		return
	}
	if r.waiting.Add(-1); committed {
		r.sinceCommit.Store(0)
		r.observe(time.Since(processStart) - began)
	}
}

// observe notes a wait that has just ended. A lost update does no harm.
func (r *WaitStats) observe(wait time.Duration) {
	now, usual := time.Since(processStart), flow.FollowQuickest(time.Duration(r.usual.Load()), wait)
	pause := now - time.Duration(r.observedAt.Swap(int64(now)))
	if pause < recentFor {
		wait = flow.FollowQuickest(time.Duration(r.recent.Load()), wait)
	}
	if r.recent.Store(int64(wait)); int64(wait) >= r.worst.Load() || now-time.Duration(r.worstAt.Load()) > worstFor {
		r.worst.Store(int64(wait))
		r.worstAt.Store(int64(now))
	}
	if first := r.usual.Swap(int64(usual)) == 0; first || usual <= soleAllowance {
		r.quickAt.Store(int64(now))
	}
}

var processStart = time.Now()

// pick chooses the coordinator of a new transaction: the best member of two groups drawn at random
// (Mitzenmacher, 2001). The candidates are sorted by group. journal/steering.md has the measurements.
func pick(candidates []Candidate) Candidate {
	best := candidates[rand.IntN(len(candidates))]
	if rand.IntN(explorerEvery) == 0 {
		return explore(candidates, best)
	}
	a := best.group()
	b := pickAny(candidates, a).group()
	soleOfA, soleOfB := soleCoordinator(candidates, a), soleCoordinator(candidates, b)
	if soleOfA != nil {
		best = *soleOfA
	}
	equals := 0
	for _, x := range candidates {
		switch g := x.group(); {
		case g != a && g != b:
		case g == a && soleOfA != nil && x != *soleOfA, g == b && soleOfB != nil && x != *soleOfB:
		case x.beats(best):
			best, equals = x, 1
		case !best.beats(x): // ties are broken at random, or every client would favour the same acceptor
			if equals++; rand.IntN(equals) == 0 {
				best = x
			}
		}
	}
	return best
}

// explore returns the acceptor to try, given one drawn at random. A member that the sole coordinator has replaced comes first,
// since services pay for both until the last client has found that it has recovered.
func explore(candidates []Candidate, drawn Candidate) Candidate {
	sole := soleCoordinator(candidates, drawn.group())
	if sole == nil {
		return drawn
	}
	first := slices.IndexFunc(candidates, func(x Candidate) bool { return x.group() == drawn.group() })
	if passedOver := candidates[first:slices.Index(candidates, *sole)]; len(passedOver) > 0 && rand.IntN(4) > 0 {
		return passedOver[rand.IntN(len(passedOver))]
	}
	return drawn
}

// soleCoordinator returns the member that should coordinate all of a group's transactions, if there is
// one. Services that are short of CPU wake a third as often for one acceptor as for three. So while any member is
// coalescing, all clients choose the first that is fit for it, unless another is much nearer
// and is coping. Once they have left that one it copes, so they stay away for as long as their choice coalesces.
func soleCoordinator(candidates []Candidate, g protocol.GroupID) *Candidate {
	if always == 0 && !slices.ContainsFunc(candidates, func(x Candidate) bool { return x.group() == g && x.coalescing.Load() }) {
		return nil
	}
	i := slices.IndexFunc(candidates, func(x Candidate) bool {
		return x.group() == g && x.sinceCommit.Load() < stalledAfter && (noLag > 0 || !slices.ContainsFunc(candidates, x.lagsBehind))
	})
	if i < 0 {
		return nil
	}
	sole := &candidates[i]
	for _, x := range candidates {
		if x.group() == g && x.distance+muchNearer < sole.distance && !sole.gathers.Load() {
			if !sole.coalescing.Load() || !x.coalescing.Load() || !x.slowerThan(farRoundTrips*sole.distance+soleAllowance) {
				return nil
			}
			sole.gathers.Store(true)
		}
	}
	return sole
}

// lagsBehind reports whether even the quickest commits at an acceptor are slower than at another of its group, by
// more than being the one that is busy and coalescing would explain. The other must have been tried well after this
// one became slow, since a crowded machine or a moment's stall slows them all.
//
// If the other has lately been slow too, there is probably a backlog. The busy member always looks worse then, and to leave it would
// add to the backlog. journal/sudden-loads.md has the traces.
func (x Candidate) lagsBehind(other Candidate) bool {
	theirs, grace, times := time.Duration(other.worst.Load()), soleGrace, time.Duration(2)
	if noWorst > 0 {
		theirs = time.Duration(other.recent.Load())
	}
	if theirs > soleAllowance+farRoundTrips*max(x.distance, other.distance) {
		grace, times = backlogGrace, 4
	}
	return x.group() == other.group() && time.Duration(other.observedAt.Load()-x.quickAt.Load()) > grace &&
		x.slowerThan(times*theirs+soleAllowance)
}

// slowerThan goes by the recent commits too, since there are few at an acceptor that we have left.
func (x Candidate) slowerThan(wait time.Duration) bool {
	return time.Duration(min(x.usual.Load(), x.recent.Load())) > wait
}

// pickRelay returns the acceptor for one service's steps. That is the try's own, unless its group has a sole coordinator, which
// has no time for them. All clients then choose the same one of the other members that are as near, by rendezvous hashing, so
// that the service's steps can share wake-ups. journal/steps-in-a-crowd.md has the measurements.
func pickRelay(candidates []Candidate, own protocol.AcceptorID, service string) protocol.AcceptorID {
	sole := soleCoordinator(candidates, own.Group())
	if sole == nil {
		return own
	}
	best, highest, name := sole.id(), uint64(0), uint64(crc32.ChecksumIEEE([]byte(service)))
	if relayKnob == 2 {
		return best
	} else if relayKnob == 1 {
		name = 0
	}
	for _, x := range candidates {
		score := rand.NewPCG(name, uint64(x.id())).Uint64()
		if x != *sole && x.group() == sole.group() && x.distance < sole.distance+nearer && score >= highest {
			best, highest = x.id(), score
		}
	}
	return best
}

// pickAny chooses at random, and keeps out of one group if it can.
func pickAny(candidates []Candidate, avoid protocol.GroupID) Candidate {
	for {
		if x := candidates[rand.IntN(len(candidates))]; x.group() != avoid || !severalGroups(candidates) {
			return x
		}
	}
}

// beats compares two acceptors. Waits pile up at one that stalls, so counting them turns us away
// from it at once. But it still gets a trickle, and so would one that is slow or far for good.
func (x Candidate) beats(other Candidate) bool {
	if x.outclasses(other) || other.outclasses(x) {
		return x.outclasses(other)
	}
	return x.waiting.Load() < other.waiting.Load()
}

// outclasses reports whether an acceptor is much the quicker, or is nearer and keeping up.
func (x Candidate) outclasses(other Candidate) bool {
	mine, theirs := x.usual.Load(), other.usual.Load()
	return mine > 0 && 3*mine < theirs || x.distance+nearer < other.distance && 4*mine < 5*theirs
}

func severalGroups(candidates []Candidate) bool {
	return len(candidates) > 1 && candidates[0].group() != candidates[len(candidates)-1].group()
}

var noLag, always = knob.Int("NOLAG", 0), knob.Int("ALWAYS", 0)
var noWorst = knob.Int("NOWORST", 0)
var relayKnob = knob.Int("RELAY", 0)
