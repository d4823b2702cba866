//go:build !race

package protocol_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/protocol/participant"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/internal/wire"
)

// This file runs the real acceptors, participants and clients through random schedules, and checks that nobody is ever
// told two outcomes. Unlike verify/sim it has no link and no log files. It holds back messages by their kind, and its
// epochs and retention are very short, so that a few seconds reach orders of events that are rare there.

var (
	firstSchedule = flag.Uint64("schedules.from", 1, "the first seed of TestRandomSchedules")
	schedules     = flag.Uint64("schedules.n", 100, "how many seeds it runs with each kind of harm")
	tracedTx      = flag.String("schedules.trace", "", "print what happens, with the messages of this transaction, such as t7")
)

// A harmKind is what goes wrong, beyond crashes, stalls, cuts, delays, small jumps of clocks and retirements.
type harmKind string

const (
	fBadDisks      harmKind = "F bad disks"      // empty, old or without their archive, until the group has caught up
	emptyVolumes   harmKind = "empty volumes"    // the same, in a group that began as the Helm chart's do
	restoredStore  harmKind = "a restored store" // service p goes back to a backup, and no acceptor's disk is bad
	lyingService   harmKind = "a lying service"  // p forges votes and reports, and no acceptor's disk is bad
	manyEmptyDisks harmKind = "many empty disks" // any number, and an operator forces what can never be decided
	manyOldDisks   harmKind = "many old disks"   // any number, so that only an outcome which some store has is sure to stand
)

// From firstEvenSchedule on, the groups have four or six members. Each tenth seed before that is also played there.
const firstEvenSchedule = 10_000_000_000

func TestRandomSchedules(t *testing.T) {
	var seeds []uint64
	for seed := *firstSchedule; seed < *firstSchedule+*schedules; seed++ {
		if seeds = append(seeds, seed); seed%10 == 0 && seed < firstEvenSchedule {
			seeds = append(seeds, firstEvenSchedule+seed)
		}
	}
	for _, harm := range []harmKind{fBadDisks, emptyVolumes, restoredStore, lyingService, manyEmptyDisks, manyOldDisks} {
		t.Run(string(harm), func(t *testing.T) {
			t.Parallel()
			var next, failed atomic.Uint64
			var wg sync.WaitGroup
			for range runtime.GOMAXPROCS(0) {
				wg.Go(func() {
					for n := next.Add(1); n <= uint64(len(seeds)); n = next.Add(1) {
						if broken := playSchedule(seeds[n-1], harm); broken != "" && failed.Add(1) <= 20 {
							t.Errorf("seed %d: %s", seeds[n-1], broken)
						}
					}
				})
			}
			wg.Wait()
			t.Logf("%d of %d seeds failed", failed.Load(), len(seeds))
		})
	}
}

// A database is one service's store, which its replicas share.
type database struct {
	name      string
	mem, disk tables
	backups   []tables
}
type tables struct {
	state  map[protocol.ID]protocol.PartState
	rec    map[protocol.ID]protocol.Record
	floors map[protocol.SeriesID]uint32
	count  map[protocol.ID]int
}

func (d tables) clone() tables {
	return tables{maps.Clone(d.state), maps.Clone(d.rec), maps.Clone(d.floors), maps.Clone(d.count)}
}
func (d tables) below(id protocol.ID) bool { return id.Epoch.Number < d.floors[id.Epoch.Series] }

// An actor is an acceptor, a replica of a service, or a client, across its restarts.
type actor struct {
	w       *schedule
	name    string
	who     protocol.Identity
	m       protocol.Machine
	links   map[protocol.Peer]*channel
	off     time.Duration
	log     *log
	backups []*log
	twins   []twin
	db      *database
	jobs    []func()
	slow    time.Duration // until
	due     time.Duration
	gone    bool
	layout  protocol.Layout
	epochs  []protocol.Epoch
	keep    uint64
}

// A twin is an acceptor that was taken for dead and started again elsewhere, and may come back.
type twin struct {
	m   protocol.Machine
	log *log
}
type channel struct {
	peer protocol.Peer
	a, b *actor
	down bool
}
type inFlight struct {
	at time.Duration
	l  *channel
	to *actor
	m  protocol.Message
}

// A delayRule is a delay of matching messages. A zero field matches anything.
type delayRule struct {
	from, to *actor
	kind     string
	until    time.Duration
}

// A trackedTx is a transaction, and what anybody has been told of it.
type trackedTx struct {
	name     string
	m        protocol.Submit
	outcome  protocol.Outcome
	by       string
	refused  bool
	asked    bool
	calls    int
	prepared map[string]bool

	saidApplied bool // by the lying service, in a forged report
}

// A schedule is one run. A broken promise is a panic.
type schedule struct {
	retired protocol.Layout // the groups that were switched off, as the cluster's folder has them

	r        *rand.Rand
	now      time.Duration
	size     int
	groups   int
	procs    []*actor
	accs     []*actor
	dbs      []*database
	clients  []*actor
	links    []*channel
	msgs     []inFlight
	rules    []delayRule
	cuts     map[[2]*actor]time.Duration
	last     protocol.Peer
	txs      map[protocol.ID]*trackedTx
	order    []*trackedTx
	epochs   acceptor.EpochConfig
	ret, dl  time.Duration
	dist     time.Duration
	jitter   time.Duration
	trace    bool
	victims  [][]*actor
	harm     harmKind
	many     bool
	chaos    bool
	services []string
	no       float64
	enc      wire.Encoder
	dec      wire.Decoder
}

func (w *schedule) logf(f string, a ...any) {
	if w.trace {
		fmt.Printf("%8.3f "+f+"\n", append([]any{w.now.Seconds()}, a...)...)
	}
}
func (w *schedule) chance(x float64) bool { return w.r.Float64() < x }
func (w *schedule) dur(max time.Duration) time.Duration {
	return time.Duration(w.r.Int64N(int64(max)>>w.r.IntN(5) + 1))
}
func oneOf[T any](w *schedule, xs ...T) T { return xs[w.r.IntN(len(xs))] }

func (p *actor) now() time.Duration                                { return p.w.now + p.off }
func (p *actor) RoundTrip(protocol.Peer) time.Duration             { return time.Millisecond + p.w.dist }
func (p *actor) Distance(protocol.Peer) time.Duration              { return p.w.dist }
func (p *actor) Behind(protocol.Time, protocol.Peer) time.Duration { return 0 }
func (p *actor) acc() *acceptor.Acceptor                           { return p.m.(*acceptor.Acceptor) }
func (p *actor) Send(to protocol.Peer, m protocol.Message) {
	l, w := p.links[to], p.w
	if l == nil {
		return
	}
	q := l.a
	if q == p {
		q = l.b
	}
	if w.harm == lyingService && p.db == w.dbs[0] && w.chaos && w.chance(0.4) {
		switch x := m.(type) {
		case protocol.Vote:
			x.Prepared = w.chance(0.5)
			x.Vetoed = !x.Prepared && w.chance(0.8)
			m = x
		case protocol.DirectVote:
			x.Prepared = w.chance(0.5)
			x.Vetoed = !x.Prepared
			m = x
		case protocol.Report:
			x.State = protocol.PartState(1 + w.r.IntN(4))
			x.Roster = w.txs[x.ID].m.Roster()
			w.txs[x.ID].saidApplied = w.txs[x.ID].saidApplied || x.State == protocol.PartCommitted
			if w.chance(0.7) {
				x.Accepted, x.Outcome = oneOf(w, x.Promised, protocol.Ballot{Round: 1, Owner: 1}, protocol.Ballot{Round: max(x.Promised.Round, 1), Owner: 1}), oneOf(w, protocol.Committed, protocol.Aborted)
			}
			m = x
		}
	}
	switch m.(type) {
	case protocol.Series, protocol.Position, protocol.Ping:
	default:
		w.enc.Add(m)
		if err := w.dec.Decode(w.enc.Finish(nil), func(x protocol.Message) { m = x }); err != nil {
			panic(fmt.Sprintf("unreadable %T", m))
		}
	}
	at := w.now
	if w.jitter > 0 && w.chance(0.5) {
		at += w.dur(w.jitter)
	}
	if len(w.rules) > 0 {
		k := kind(m)
		for _, r := range w.rules {
			if (r.from == nil || r.from == p) && (r.to == nil || r.to == q) && (r.kind == "" || r.kind == k) && r.until > at {
				at = r.until + w.dur(20*time.Millisecond)
			}
		}
	}
	w.msgs = append(w.msgs, inFlight{at, l, q, m})
}

func (w *schedule) learn(id protocol.ID, o protocol.Outcome, by string) {
	tx := w.txs[id]
	w.logf("%s learns %s %v", by, tx.name, o)
	if w.harm == lyingService {
		if by[0] == 'p' {
			return
		}
		if slices.ContainsFunc(tx.m.Ops, func(o protocol.Op) bool { return o.Service == "p" }) {
			tx.prepared["p"] = true
		}
	}
	if o == protocol.Committed && len(tx.prepared) != len(tx.m.Ops) {
		panic("P1 commit without votes " + tx.name)
	}
	if tx.outcome != protocol.Undecided && tx.outcome != o && (w.harm != manyOldDisks || w.someStoreShows(tx)) {
		panic(fmt.Sprintf("%s has two outcomes: %v at %s, then %v at %s", tx.name, tx.outcome, tx.by, o, by))
	}
	tx.outcome, tx.by = o, by
}

// someStoreShows reports whether a store has obeyed the outcome that was last told, and has not lost that in a power cut.
func (w *schedule) someStoreShows(tx *trackedTx) bool {
	return slices.ContainsFunc(w.dbs, func(db *database) bool {
		applied := db.mem.count[tx.m.ID] > 0
		if tx.outcome == protocol.Committed {
			return applied
		}
		return tx.prepared[db.name] && !applied && db.mem.state[tx.m.ID] != protocol.PartHeld
	})
}

func (p *actor) part() *participant.Participant { return p.m.(*participant.Participant) }
func (p *actor) later(f func())                 { p.jobs = append(p.jobs, f) }
func (p *actor) Prepare(part protocol.Part, _ []byte, roster protocol.Roster, _ uint64, _ *protocol.Span, _ string) {
	w, id := p.w, part.ID
	tx := w.txs[id]
	if tx.asked = true; tx.refused {
		panic("asked after refusal " + tx.name)
	}
	p.later(func() {
		d := &p.db.mem
		var no *protocol.Why
		switch s := d.state[id]; {
		case s == protocol.PartHeld, s == protocol.PartCommitted:
		case d.below(id):
			no = &protocol.Why{Cause: protocol.Stale}
		case s == protocol.PartVetoed:
			no = &protocol.Why{Cause: protocol.Abandoned}
		case w.chance(w.no):
			no = &protocol.Why{Cause: protocol.Declined}
		default:
			d.state[id] = protocol.PartHeld
			d.rec[id] = protocol.Record{State: protocol.PartHeld, Roster: roster, Register: d.rec[id].Register}
			tx.prepared[part.Service] = true
			w.logf("%s holds %s", p.name, tx.name)
		}
		p.later(func() { p.part().Prepared(p.now(), part, no) })
	})
}
func (p *actor) Interrupt(protocol.Part) {}
func (p *actor) Finish(part protocol.Part, o protocol.Outcome) {
	p.later(func() {
		d, id := &p.db.mem, part.ID
		if p.w.chaos && p.w.chance(0.05) {
			p.later(func() { p.part().Finished(p.now(), part, false) })
			return
		}
		if d.state[id] == protocol.PartHeld {
			p.w.learn(id, o, p.name)
			if delete(d.state, id); o == protocol.Committed {
				d.state[id] = protocol.PartCommitted
				if d.count[id]++; d.count[id] > 1 {
					panic("applied twice")
				}
			}
		} else if o == protocol.Committed && d.count[id] == 0 && !p.w.unreliable(p.db) {
			panic("lost part " + p.w.txs[id].name)
		}
		p.later(func() { p.part().Finished(p.now(), part, true) })
	})
}
func (p *actor) Recover(part protocol.Part, raise protocol.Register) {
	p.later(func() {
		d, id := &p.db.mem, part.ID
		var r protocol.Record
		ok := !p.w.chaos || !p.w.chance(0.1)
		switch s := d.state[id]; {
		case !ok:
		case s == protocol.PartHeld:
			r = d.rec[id]
			r.Register = r.Register.Max(raise)
			d.rec[id] = r
		case s == protocol.PartCommitted:
			r.State = s
		case d.below(id):
			r.State = protocol.PartForgotten
		default:
			r.State, d.state[id] = protocol.PartVetoed, protocol.PartVetoed
		}
		p.later(func() { p.part().Recovered(p.now(), part, r, ok) })
	})
}
func (p *actor) Confirm(part protocol.Part) {
	p.later(func() { p.part().Confirmed(p.now(), part, p.db.mem.count[part.ID] > 0, true) })
}
func (p *actor) Sync() {
	p.later(func() {
		p.db.disk = p.db.mem.clone()
		p.later(func() { p.part().Synced(p.now()) })
	})
}
func (p *actor) Review(floors []protocol.Epoch) {
	p.later(func() {
		d := &p.db.mem
		for _, f := range floors {
			d.floors[f.Series] = max(d.floors[f.Series], f.Number)
		}
		maps.DeleteFunc(d.state, func(id protocol.ID, s protocol.PartState) bool { return s != protocol.PartHeld && d.below(id) })
		p.later(func() {
			var held []protocol.Part
			for _, tx := range p.w.order {
				if p.db.mem.state[tx.m.ID] == protocol.PartHeld {
					held = append(held, protocol.Part{ID: tx.m.ID, Service: p.db.name})
				}
			}
			p.later(func() { p.part().Reviewed(p.now(), held, true) })
		})
	})
}

func (w *schedule) start(p *actor) {
	if p.m != nil || p.gone {
		return
	}
	w.logf("start %s", p.name)
	p.links, p.due, p.keep = map[protocol.Peer]*channel{}, 0, 0
	switch p.who.Role {
	case protocol.RoleAcceptor:
		a := acceptor.New(acceptor.Config{Self: p.who.Member, Group: p.who.Group, Layout: p.layout, Size: w.size, Services: w.services,
			VoteDeadline: w.dl, Retention: w.ret, Epochs: w.epochs, Rand: w.r}, p, p.log)
		p.log.replay(a)
		a.Start(p.now(), p.log.archiveLost)
		p.log.archiveLost = false
		a.Synced(p.now(), p.log.sync())
		p.m = a
	case protocol.RoleParticipant:
		p.m = participant.New(w.size, p, p, nil)
		p.part().Services = p.who.Services
	default:
		c := client.New(w.size, p, func(e []protocol.Epoch) {
			if len(e) > 0 {
				p.epochs = e
			}
		})
		c.Replica = protocol.Replica(w.r.Uint64())
		p.m = c
	}
}

func (w *schedule) unlink(l *channel) {
	if l.down {
		return
	}
	l.down = true
	for _, e := range []*actor{l.a, l.b} {
		delete(e.links, l.peer)
		if e.m != nil {
			e.m.Disconnected(e.now(), l.peer)
			e.due = 0
		}
	}
}
func (w *schedule) unlinkAll(p *actor) {
	for _, l := range w.links {
		if l.a == p || l.b == p {
			w.unlink(l)
		}
	}
}
func (w *schedule) crash(p *actor) {
	if p.m == nil {
		return
	}
	w.logf("crash %s", p.name)
	p.m, p.jobs = nil, nil
	if p.log != nil {
		p.log.records = slices.Clip(p.log.records[:p.log.synced+w.r.IntN(len(p.log.records)-p.log.synced+1)])
		p.log.synced = len(p.log.records)
	}
	w.unlinkAll(p)
}
func (w *schedule) wire() {
	w.links = slices.DeleteFunc(w.links, func(l *channel) bool { return l.down })
	have := map[[2]*actor]bool{}
	for _, l := range w.links {
		have[[2]*actor{l.a, l.b}] = true
	}
	for i, a := range w.accs {
		for _, b := range w.procs[i+1:] {
			k := [2]*actor{a, b}
			if a.m == nil || b.m == nil || have[k] || w.cuts[k] > w.now || w.chaos && w.chance(0.3) {
				continue
			}
			w.last++
			l := &channel{peer: w.last, a: a, b: b}
			w.links = append(w.links, l)
			a.links[l.peer], b.links[l.peer] = l, l
			a.m.Connected(a.now(), l.peer, b.who)
			b.m.Connected(b.now(), l.peer, a.who)
			a.due, b.due = 0, 0
		}
	}
}
func (w *schedule) cut(a, b *actor, until time.Duration) {
	w.cuts[[2]*actor{a, b}], w.cuts[[2]*actor{b, a}] = until, until
	for _, l := range w.links {
		if l.a == a && l.b == b || l.a == b && l.b == a {
			w.unlink(l)
		}
	}
}

// traceMessage prints a message if it is about the traced transaction or its epoch.
func (w *schedule) traceMessage(x inFlight) {
	i := slices.IndexFunc(w.order, func(tx *trackedTx) bool { return tx.name == *tracedTx })
	if i < 0 {
		return
	}
	id, from := w.order[i].m.ID, x.l.a
	if from == x.to {
		from = x.l.b
	}
	is := func(field string, want any) bool {
		f := reflect.ValueOf(x.m).FieldByName(field)
		return f.IsValid() && f.Interface() == want
	}
	if is("ID", id) || is("Epoch", id.Epoch) {
		w.logf("   %s -> %s: %s %s", from.name, x.to.name, kind(x.m), strings.ReplaceAll(fmt.Sprint(x.m), id.String(), *tracedTx))
	}
}

func (w *schedule) turn() {
	batch := w.msgs
	w.msgs = nil
	w.r.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	for _, x := range batch {
		switch {
		case x.l.down:
		case x.at > w.now:
			w.msgs = append(w.msgs, x)
		default:
			if w.trace {
				w.traceMessage(x)
			}
			x.to.m.Receive(x.to.now(), x.l.peer, x.m)
			x.to.due = 0
		}
	}
	for _, p := range w.procs {
		if p.m == nil {
			continue
		}
		if p.slow <= w.now {
			if p.log != nil && p.log.synced < len(p.log.records) && (!w.chaos || w.chance(0.7)) {
				p.acc().Synced(p.now(), p.log.sync())
				if p.keep > 1 {
					p.log.records = slices.Clone(p.log.records)
					p.log.trim(1 + w.r.Uint64N(p.keep))
					p.keep = 0
				}
				p.due = 0
			}
			jobs := p.jobs
			p.jobs = nil
			for _, j := range jobs {
				if w.chaos && w.chance(0.3) {
					p.jobs = append(p.jobs, j)
				} else {
					j()
					p.due = 0
				}
			}
		}
		if p.due <= p.now() {
			p.due = p.m.Tick(p.now())
		}
	}
}

func (w *schedule) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += 10 * time.Millisecond {
		if w.chaos || w.now%(100*time.Millisecond) == 0 {
			w.wire()
		}
		for range 4 {
			w.turn()
		}
	}
}

func (w *schedule) call(c *actor, tx *trackedTx, lookup bool) {
	if c.m == nil || tx.refused {
		return
	}
	m := tx.m
	if lookup {
		m = protocol.Submit{ID: m.ID}
	} else {
		m.Again = tx.calls > 0
		tx.calls++
	}
	w.logf("%s calls %s lookup=%v %v", c.name, tx.name, lookup, m.ID)
	c.m.(*client.Client).Start(c.now(), &client.Call{Submit: m, Done: func(r client.Result) {
		switch r.Outcome {
		case protocol.Undecided:
			if tx.calls == 1 {
				if tx.refused = true; tx.asked {
					panic("refused after asking " + tx.name)
				}
			}
		case protocol.Expired:
		default:
			w.learn(m.ID, r.Outcome, c.name)
		}
	}})
	c.due = 0
}

func (w *schedule) newTx() {
	c := oneOf(w, w.clients...)
	if len(c.epochs) == 0 {
		return
	}
	tx := &trackedTx{name: fmt.Sprint("t", len(w.order)), prepared: map[string]bool{}}
	for _, i := range w.r.Perm(len(w.services))[:1+w.r.IntN(len(w.services))] {
		tx.m.Ops = append(tx.m.Ops, protocol.Op{Service: w.services[i]})
	}
	copy(tx.m.Nonce[:], tx.name)
	tx.m.ID = protocol.Mint(oneOf(w, c.epochs...), tx.m.Nonce, tx.m.Ops)
	w.txs[tx.m.ID], w.order = tx, append(w.order, tx)
	if w.chance(0.9) {
		w.call(c, tx, false)
	}
}

var messageKinds = []string{"", "Prepare", "Vote", "DirectVote", "Gather", "Accepted", "Decision", "Decision", "Ask", "Inquiry", "Report", "Phase1a", "Phase1b", "Phase2a", "Phase2a", "Phase2b",
	"Close1a", "Close1b", "Close2a", "Close2b", "Closed", "Fetch", "Hello", "Catalog", "Series", "Extend", "Extended", "Floors", "Settled", "Layout", "HandoverOffer", "HandoverAck", "HandoverDone", "Notice", "Submit", "Refusal", "Tombstones", "Position"}

func (w *schedule) caughtUp(g int) bool {
	for _, a := range w.accs[g*w.size:][:w.size] {
		if a.m == nil {
			return false
		}
		st := a.acc().Status()
		if !st.Notice.Serving || !st.Joined || st.MissingLists+st.EpochsBeforeRestart > 0 {
			return false
		}
	}
	return true
}

// The faults. Each seed gives them its own weights.
const (
	doCrash = iota
	doRestart
	doDelay
	doCutOne
	doIsolate
	doStall
	doHarm
	doPowerCut
	doClock
	doGiveUp
	doRetire
	doBlackout
	doSuspect
	faultKinds
)

func (w *schedule) fault(weights []int) {
	anybody := func() *actor { return oneOf(w, oneOf(w, w.procs...), oneOf(w, w.accs...)) }
	maybe := func() *actor {
		if w.chance(0.4) {
			return nil
		}
		return anybody()
	}
	g := w.r.IntN(w.groups)
	switch oneOf(w, weights...) {
	case doCrash:
		w.crash(anybody())
	case doRestart:
		p := anybody()
		w.crash(p)
		w.start(p)
	case doDelay:
		r := delayRule{maybe(), maybe(), oneOf(w, messageKinds...), w.now + w.dur(6*time.Second)}
		w.rules = append(w.rules, r)
	case doCutOne:
		w.cut(anybody(), anybody(), w.now+w.dur(4*time.Second))
	case doIsolate:
		p, until := anybody(), w.now+w.dur(4*time.Second)
		for _, q := range w.procs {
			w.cut(p, q, until)
		}
	case doStall:
		anybody().slow = w.now + w.dur(3*time.Second)
	case doHarm:
		if w.many {
			p := oneOf(w, w.accs...)
			w.crash(p)
			if p.log = newLog(); w.harm == manyOldDisks && len(p.backups) > 0 {
				p.log = p.backups[len(p.backups)-1].clone()
			}
			w.logf("%s has a bad disk", p.name)
			w.start(p)
			return
		}
		if w.harm == restoredStore {
			w.restore(w.dbs[0])
		}
		if len(w.victims[g]) == 0 || w.harm != fBadDisks && w.harm != emptyVolumes {
			return
		}
		p := oneOf(w, w.victims[g]...)
		if p.gone {
			return
		}
		if m := p.m; m != nil && w.chance(0.3) { // the old process lives on
			w.unlinkAll(p)
			l := p.log
			p.twins = append(p.twins, twin{m, l})
			p.log = l.clone()
			w.logf("twin of %s kept", p.name)
			p.m = nil
		}
		w.crash(p)
		switch k := w.r.IntN(5); {
		case k == 0:
			w.logf("wipe %s", p.name)
			p.log = newLog()
		case k == 1:
			w.logf("archive of %s lost", p.name)
			clear(p.log.lists)
			clear(p.log.spilled)
			p.log.archiveLost = true
		case k == 2 && len(p.twins) > 0:
			w.logf("twin of %s returns", p.name)
			i := w.r.IntN(len(p.twins))
			p.m, p.log, p.keep = p.twins[i].m, p.twins[i].log, 0
			p.twins = slices.Delete(p.twins, i, i+1)
		case len(p.backups) > 0:
			w.logf("old disk %s", p.name)
			p.log = oneOf(w, p.backups[len(p.backups)-1], oneOf(w, p.backups...)).clone()
		}
		if w.chance(0.7) {
			w.start(p)
		}
	case doPowerCut:
		db := oneOf(w, w.dbs...)
		for _, p := range w.procs {
			if p.db == db {
				w.crash(p)
			}
		}
		db.mem = db.disk.clone()
	case doClock:
		p := anybody()
		p.off += w.dur(5 * time.Second)
	case doGiveUp:
		if a := oneOf(w, w.accs...); a.m != nil && len(w.order) > 0 {
			a.acc().GiveUp(a.now(), w.order[max(0, len(w.order)-1-w.r.IntN(3))].m.ID)
		}
	case doRetire:
		if a := w.accs[g*w.size+w.r.IntN(w.size)]; g < w.groups-1 && a.m != nil {
			w.logf("retire %d", g)
			a.acc().Amend(a.now(), protocol.Layout{Groups: []protocol.Group{{ID: protocol.GroupID(g), Stage: protocol.Retiring, Successor: protocol.GroupID(g + 1 + w.r.IntN(w.groups-g-1)), Hosts: make([]protocol.Host, w.size)}}}, func(protocol.Layout) {})
		}
	case doBlackout:
		for _, a := range w.accs {
			w.crash(a)
		}
	case doSuspect:
		if len(w.links) > 0 {
			if l := oneOf(w, w.links...); !l.down {
				e := oneOf(w, l.a, l.b)
				e.m.Suspected(e.now(), l.peer, w.chance(0.6))
			}
		}
	}
}

// unreliable reports whether a store may fail to apply its own part of a commit.
func (w *schedule) unreliable(db *database) bool {
	return db == w.dbs[0] && (w.harm == lyingService || w.harm == restoredStore)
}

func (w *schedule) restore(db *database) {
	if len(db.backups) == 0 {
		return
	}
	for _, p := range w.procs {
		if p.db == db {
			w.crash(p)
		}
	}
	w.logf("%s is restored", db.name)
	db.disk = oneOf(w, db.backups[len(db.backups)-1], oneOf(w, db.backups...))
	db.mem = db.disk.clone()
}

// answeringGroup is the group that answers for a transaction, by all that the running acceptors know.
func (w *schedule) answeringGroup(tx *trackedTx) int {
	var layout protocol.Layout
	for _, a := range w.accs {
		if a.m != nil {
			layout, _ = layout.Merge(a.acc().Layout())
		}
	}
	return int(layout.Successor(tx.m.ID.Epoch.Series.Group(), protocol.Retired))
}

// force does what an operator would, who knew every outcome that has been told.
func (w *schedule) force() {
next:
	for _, tx := range w.order {
		if !slices.ContainsFunc(w.dbs, func(db *database) bool { return db.mem.state[tx.m.ID] == protocol.PartHeld }) {
			continue
		}
		g := w.answeringGroup(tx)
		for _, a := range w.accs[g*w.size:][:w.size] {
			if a.m == nil {
				continue next
			}
			v := a.acc().Inspect(tx.m.ID)
			if !v.Undecidable || v.Outcome == protocol.Committed || v.Outcome == protocol.Aborted {
				continue next
			}
			// A false dispute of a presumed abort looks like a true one (core-83). No other lie may need an operator.
			if w.harm == lyingService && !(tx.saidApplied && v.Why.Presumed) {
				continue next
			}
		}
		w.logf("force %s %v", tx.name, tx.outcome)
		for _, a := range w.accs[g*w.size:][:w.size] {
			a.acc().Force(a.now(), tx.m.ID, tx.outcome == protocol.Committed, func(error) {})
		}
	}
}

// repeatRetirements does what `keelwright retire` does when it is run again.
func (w *schedule) repeatRetirements() {
	for _, g := range w.retired.Groups {
		if slices.ContainsFunc(w.accs, func(a *actor) bool { return a.m != nil && a.acc().Layout().Retired(g.ID) }) {
			continue
		}
		for _, a := range w.accs {
			if a.m != nil {
				_ = a.acc().Amend(a.now(), protocol.Layout{Groups: []protocol.Group{g}}, func(protocol.Layout) {})
			}
		}
	}
}

func (w *schedule) switchOff() {
	for g := range w.groups - 1 {
		knows := 0
		var succ protocol.GroupID
		var said protocol.Group
		for _, a := range w.accs {
			if a.m != nil && a.acc().Layout().Retired(protocol.GroupID(g)) {
				succ = max(succ, a.acc().Layout().Successor(protocol.GroupID(g), protocol.Retired))
				said, _ = a.acc().Layout().Group(protocol.GroupID(g))
			}
		}
		for _, a := range w.accs {
			if a.m != nil && a.who.Group == succ && succ > 0 && a.acc().Layout().Retired(protocol.GroupID(g)) {
				knows++
			}
		}
		if knows > w.size/2 {
			w.retired, _ = w.retired.Merge(protocol.Layout{Groups: []protocol.Group{said}})
			for _, a := range w.accs[g*w.size:][:w.size] {
				w.crash(a)
				a.gone = true
			}
		}
	}
}

// playSchedule plays one schedule, and returns the promise that it broke, if any.
func playSchedule(seed uint64, harm harmKind) (err string) {
	trace := *tracedTx != ""
	w := &schedule{r: rand.New(rand.NewPCG(seed, 9)), trace: trace, harm: harm, cuts: map[[2]*actor]time.Duration{}, txs: map[protocol.ID]*trackedTx{}}
	defer func() {
		if v := recover(); v != nil {
			err = fmt.Sprintf("%v (groups: %d of %d)", v, w.groups, w.size)
			if trace {
				err += string(debug.Stack())
			}
		}
	}()
	w.size, w.groups = oneOf(w, 3, 3, 3, 3, 5, 1), oneOf(w, 1, 1, 1, 2, 2, 3)
	if w.harm == lyingService {
		w.size, w.groups = oneOf(w, 3, 3, 3, 5), 1
	}
	if seed >= firstEvenSchedule {
		w.size = oneOf(w, 4, 4, 6)
	}
	if w.size >= 5 {
		w.groups = min(w.groups, 2)
	}
	w.many = harm == manyEmptyDisks || harm == manyOldDisks
	w.epochs = acceptor.EpochConfig{Length: oneOf(w, 200*time.Millisecond, time.Second), Transactions: oneOf(w, 2, 64), SubmitWindow: oneOf(w, 50*time.Millisecond, 500*time.Millisecond, 3*time.Second), LogRecords: oneOf[uint64](w, 16, 1<<20)}
	w.ret, w.dl, w.dist, w.jitter = oneOf(w, 100*time.Millisecond, time.Second, 3*time.Second, 10*time.Second), oneOf(w, 50*time.Millisecond, 300*time.Millisecond, 3*time.Second), oneOf(w, 0, 10*time.Millisecond), oneOf(w, 0, 20*time.Millisecond, 100*time.Millisecond)
	w.services, w.no = []string{"p", "q", "r"}[:oneOf(w, 2, 3)], oneOf(w, 0, 0.1)
	var layout protocol.Layout
	for g := range w.groups {
		layout.Groups = append(layout.Groups, protocol.Group{ID: protocol.GroupID(g), Stage: protocol.Active, Hosts: make([]protocol.Host, w.size)})
	}
	for i := range w.groups * w.size {
		p := &actor{w: w, name: fmt.Sprintf("%c%d", 'A'+i%w.size, i/w.size), log: newLog(), layout: layout, who: protocol.Identity{Role: protocol.RoleAcceptor, Group: protocol.GroupID(i / w.size), Member: protocol.Member(i % w.size)}}
		if harm != emptyVolumes {
			p.log.Append(protocol.Founding())
		}
		p.log.sync()
		w.accs, w.procs = append(w.accs, p), append(w.procs, p)
	}
	for _, s := range w.services {
		d := tables{map[protocol.ID]protocol.PartState{}, map[protocol.ID]protocol.Record{}, map[protocol.SeriesID]uint32{}, map[protocol.ID]int{}}
		db := &database{name: s, mem: d, disk: d.clone()}
		w.dbs = append(w.dbs, db)
		for i := range oneOf(w, 1, 1, 2) {
			w.procs = append(w.procs, &actor{w: w, name: fmt.Sprint(s, i), db: db, who: protocol.Identity{Role: protocol.RoleParticipant, Services: []string{s}, Holder: s}})
		}
	}
	for i := range 2 {
		c := &actor{w: w, name: fmt.Sprint("client", i), who: protocol.Identity{Role: protocol.RoleClient, Holder: "c"}}
		w.clients, w.procs = append(w.clients, c), append(w.procs, c)
	}
	for _, p := range w.procs {
		w.start(p)
	}
	w.run(500 * time.Millisecond)
	if harm == emptyVolumes {
		w.run(5 * time.Second) // to catch up
	}
	choose := func(g int) {
		w.victims[g] = nil
		for _, a := range w.accs[g*w.size:][:w.size] {
			a.twins = nil
		}
		for _, i := range w.r.Perm(w.size)[:quorum.Forgetful(w.size)] {
			w.victims[g] = append(w.victims[g], w.accs[g*w.size+i])
		}
	}
	w.victims = make([][]*actor, w.groups)
	for g := range w.groups {
		choose(g)
	}
	var weights []int
	for len(weights) == 0 {
		for k := range faultKinds {
			for range oneOf(w, 0, 1, 1, 3) {
				weights = append(weights, k)
			}
		}
	}
	weights = append(weights, doDelay, doDelay, doDelay, doHarm)
	rate, revive := oneOf(w, 0.02, 0.1, 0.3), oneOf(w, 0.005, 0.02, 0.1)
	w.logf("size %d groups %d %+v ret %v dl %v", w.size, w.groups, w.epochs, w.ret, w.dl)
	for round := range oneOf(w, 1, 2, 3) {
		w.chaos = true
		for range 100 + w.r.IntN(600) {
			if w.chance(0.05) {
				for range 1 + w.r.IntN(3) {
					w.newTx()
				}
				for range w.r.IntN(10) {
					w.turn()
				}
				if w.chance(0.5) {
					w.fault(weights)
				}
			}
			if len(w.order) > 0 && w.chance(0.05) {
				w.call(oneOf(w, w.clients...), w.order[max(0, len(w.order)-1-int(w.dur(60)))], w.chance(0.5))
			}
			if w.chance(rate) {
				w.fault(weights)
			}
			if w.harm == restoredStore && w.chance(0.02) {
				w.dbs[0].backups = append(w.dbs[0].backups, w.dbs[0].disk)
			}
			if w.harm == manyEmptyDisks && w.chance(0.05) {
				w.force()
			}
			for _, p := range w.procs {
				if p.m == nil && w.chance(revive) {
					w.start(p)
				}
				if p.log != nil && p.m != nil {
					if w.chance(0.01) {
						p.backups = append(p.backups, p.log.clone())
					}
					if w.chance(0.01) {
						p.keep = p.acc().Checkpoint(p.now())
					}
				}
			}
			w.rules = slices.DeleteFunc(w.rules, func(r delayRule) bool { return r.until <= w.now })
			w.run(10 * time.Millisecond)
			if w.groups > 1 && w.chance(0.05) {
				w.switchOff()
			}
		}
		w.logf("round %d over", round)
		w.chaos, w.rules = false, nil
		clear(w.cuts)
		for _, l := range w.links {
			if !l.down {
				l.a.m.Suspected(l.a.now(), l.peer, false)
				l.b.m.Suspected(l.b.now(), l.peer, false)
			}
		}
		for i := range w.msgs {
			w.msgs[i].at = min(w.msgs[i].at, w.now+w.dur(time.Second))
		}
		for _, p := range w.procs {
			p.slow = 0
			w.start(p)
		}
		if w.many {
			w.run(8 * time.Second)
			continue
		}
		for g := range w.groups {
			for n := 0; !w.accs[g*w.size].gone && !w.caughtUp(g); n++ {
				if w.run(20 * time.Millisecond); n > 3000 {
					for _, a := range w.accs {
						if a.m != nil {
							st := a.acc().Status()
							w.logf("%s serving %v joined %v missing %d before %d lost %d", a.name, st.Notice.Serving, st.Joined, st.MissingLists, st.EpochsBeforeRestart, st.LostEpochs)
						}
					}
					panic("never catches up")
				}
			}
			choose(g)
		}
	}
	stuck := func() string {
		for _, db := range w.dbs {
			for _, tx := range w.order {
				if db.mem.state[tx.m.ID] == protocol.PartHeld {
					return "a lock is still held for " + tx.name
				}
			}
		}
		for _, a := range w.accs {
			if a.m != nil {
				if g, _ := a.acc().Layout().Group(a.who.Group); g.Stage == protocol.Retiring && (!w.many || a.acc().Status().Handover.InDoubt == 0 && w.size > 1 && !anyInDoubt(w)) {
					return "still retiring"
				}
			}
		}
		return ""
	}
	for n := 0; stuck() != ""; n++ {
		if w.many && n%5 == 0 {
			w.repeatRetirements()
		}
		if (w.many || w.harm == restoredStore || w.harm == lyingService && n >= 300) && n%5 == 0 {
			w.force()
		}
		if w.run(100 * time.Millisecond); n > 400 {
			for _, a := range w.accs {
				if a.m != nil {
					st := a.acc().Status()
					w.logf("%s serving %v joined %v informed %v missing %d before %d lost %d %+v %+v", a.name, st.Notice.Serving, st.Joined, st.Informed, st.MissingLists, st.EpochsBeforeRestart, st.LostEpochs, st.Handover, a.acc().Layout())
					for _, tx := range w.order {
						if tx.name == *tracedTx {
							w.logf("   %+v", a.acc().Inspect(tx.m.ID))
						}
					}
				}
			}
			panic(stuck())
		}
	}
	w.switchOff()
	answered := 0
	want := 0
	for _, tx := range w.order {
		if want++; tx.refused {
			want--
			continue
		}
		c := w.clients[0]
		c.m.(*client.Client).Start(c.now(), &client.Call{Submit: protocol.Submit{ID: tx.m.ID}, Done: func(r client.Result) {
			if answered++; r.Outcome != protocol.Expired {
				w.learn(tx.m.ID, r.Outcome, "the last lookup")
			}
		}})
		c.due = 0
	}
	for n := 0; answered < want; n++ {
		if w.run(100 * time.Millisecond); n > 200 {
			if w.many {
				break
			}
			panic("lookups unanswered")
		}
	}
	for _, tx := range w.order {
		for _, op := range tx.m.Ops {
			for _, db := range w.dbs {
				if db.name == op.Service && !w.unreliable(db) && tx.outcome == protocol.Committed && db.mem.count[tx.m.ID] != 1 && db.mem.state[tx.m.ID] != protocol.PartHeld {
					panic("not applied " + tx.name)
				}
			}
		}
	}
	return ""
}

func anyInDoubt(w *schedule) bool {
	return slices.ContainsFunc(w.accs, func(a *actor) bool { return a.m != nil && a.acc().Status().Handover.InDoubt > 0 })
}
