package baselines

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/workerpool"
)

// fenceEpochs is how long a store keeps its fence: about as long as under Keelwright.
const fenceEpochs = 10

// Serve runs a participant until ctx ends or the store fails. What it holds then stays held.
// Every field of the trace that concerns a participant must be set.
func Serve(ctx context.Context, profile *config.Profile, network Network, store keelwright.Store, trace keelwright.Trace) error {
	held, err := store.Held(ctx)
	if err != nil {
		return err
	}
	p := &participant{
		contacts: make(contacts, len(profile.Acceptors)), store: store, trace: trace,
		parts: map[keelwright.Part]*part{}, floors: map[uint64]uint32{},
	}
	p.ctx, p.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() { p.fail(nil) })()
	p.pool = workerpool.New(p.ctx, p.run, func() { p.loop.turn(func() {}) }, syncBegan)
	for _, name := range held {
		p.admit(name, nil)
	}
	if p.loop, err = network(ctx, profile, p); err != nil {
		p.fail(nil)
		return err
	}
	if u, ok := p.loop.(*udp); ok {
		p.udp, p.pool.Lender = u, u.loop
	}
	p.started.Store(true)
	p.loop.do(func() {}) // for a step, which finds what came before the start
	<-p.ctx.Done()

	err = p.loop.close()
	p.pool.Wait()
	if cause := context.Cause(p.ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return errors.Join(err, store.Sync(context.WithoutCancel(ctx)))
}

// A participant calls its store as Keelwright's does: through a worker pool, with one sync at a time.
type participant struct {
	store   keelwright.Store
	trace   keelwright.Trace
	pool    *workerpool.Pool[*job]
	loop    loop
	udp     *udp        // the loop, if it is Keelwright's own
	started atomic.Bool // those two are set
	ctx     context.Context
	fail    context.CancelCauseFunc

	// Touched only in the loop's turns.
	contacts
	pings       pinger
	ready       bool
	parts       map[keelwright.Part]*part
	floors      map[uint64]uint32 // by series
	jobs, spare []*job            // asked for in this turn
	unsynced    []*part           // prepared since the running sync began
	syncing     []*part           // prepared before it
	inSync      bool
	tickAt      time.Duration
}

// A part is known from its prepare until its outcome has been applied.
type part struct {
	keelwright.Part
	doubt
	coordinator peer
	preparing   *job // until that has finished
	outcome     keelwright.Outcome
}

func (p *participant) admit(name keelwright.Part, coordinator peer) *part {
	pt := &part{Part: name, coordinator: coordinator}
	p.parts[name] = pt
	p.pings.beginWait()
	return pt
}

func (p *participant) receive(from peer, m message) {
	p.pings.hear()
	switch m.kind {
	case hello:
		p.greeted(from, m)
		p.forgetBefore(m.id.Epoch())
		if !p.ready {
			p.ready = true
			p.trace.Ready()
		}
	case prepare:
		op := m.ops[0]
		pt := p.admit(keelwright.Part{Tx: m.id, Service: op.Service}, from)
		pt.since = time.Now()
		// As in Keelwright: by how often the work was retried, then by chance.
		priority := uint64(m.retries)<<56 | binary.BigEndian.Uint64(m.id[12:])>>8
		pt.preparing = p.newJob(prepareJob, pt)
		pt.preparing.request = keelwright.Request{Part: pt.Part, Payload: op.Payload, Priority: priority}
	case decision:
		if pt := p.parts[keelwright.Part{Tx: m.id, Service: m.service}]; pt != nil && pt.outcome == keelwright.Unknown {
			p.learn(pt, m.outcome)
		}
	}
}

// learn has an outcome applied. That needs no sync: after a crash the part is held again, and the
// participant asks again.
func (p *participant) learn(pt *part, outcome keelwright.Outcome) {
	pt.outcome = outcome
	p.pings.endWait()
	if !pt.since.IsZero() {
		p.pings.NoteWait(time.Since(pt.since))
	}
	if pt.preparing != nil {
		pt.preparing.ctx.Cancel()
	} else {
		p.newJob(finishJob, pt)
	}
}

// step ends a turn: it takes in what the store has done, and hands the pool what is to be done next.
func (p *participant) step(now time.Duration) (next time.Duration) {
	if !p.started.Load() {
		return transport.Never
	}
	finished := p.pool.Collect(p.spare)
	for _, j := range finished {
		p.conclude(j)
	}
	p.spare = slices.Delete(finished, 0, len(finished))
	if len(p.unsynced) > 0 && !p.inSync {
		p.inSync = true
		p.newJob(syncJob, nil)
	}

	next = p.tick(now)
	due, busy := p.pool.Supervise(now, p.jobs)
	p.jobs = slices.Delete(p.jobs, 0, len(p.jobs))
	if busy {
		next = min(next, due)
	}
	if p.udp != nil {
		next = min(next, p.pings.step(now, p.contacts[0].peer))
		if busy {
			p.udp.loop.Occupied()
		}
	}
	return next
}

func (p *participant) conclude(j *job) {
	switch {
	case j == syncBegan:
		p.syncing, p.unsynced = p.unsynced, p.syncing
	case j.kind == prepareJob:
		p.prepared(j.part, j.err)
	case j.err != nil:
		p.fail(j.err)
	case j.kind == finishJob:
		delete(p.parts, j.part.Part)
	default:
		for _, pt := range p.syncing {
			p.vote(pt, message{})
		}
		p.syncing, p.inSync = slices.Delete(p.syncing, 0, len(p.syncing)), false
	}
}

func (p *participant) prepared(pt *part, err error) {
	switch pt.preparing = nil; {
	case err != nil:
		p.vote(pt, message{outcome: keelwright.Aborted, cause: causeOf(err)})
		if pt.outcome == keelwright.Unknown {
			p.pings.endWait()
		}
		delete(p.parts, pt.Part)
	case pt.outcome != keelwright.Unknown:
		p.newJob(finishJob, pt)
	default:
		p.unsynced = append(p.unsynced, pt)
	}
}

// tick asks about the outcomes that are overdue. A participant that holds nothing needs no timer.
func (p *participant) tick(now time.Duration) (next time.Duration) {
	if len(p.parts) == 0 {
		return transport.Never
	}
	if now >= p.tickAt {
		p.tickAt = now + tickInterval
		wall := time.Now()
		for _, pt := range p.parts {
			if pt.outcome == keelwright.Unknown {
				p.pursue(wall, &pt.doubt, pt.Part)
			}
		}
	}
	return p.tickAt
}

func (p *participant) forgetBefore(current keelwright.Epoch) {
	if current.Number > p.floors[current.Series]+fenceEpochs {
		floor := keelwright.Epoch{Series: current.Series, Number: current.Number - fenceEpochs}
		p.floors[floor.Series] = floor.Number
		p.pool.Go(func() {
			if err := p.store.Forget(p.ctx, []keelwright.Epoch{floor}); err != nil {
				p.fail(err)
			}
		})
	}
}

func causeOf(err error) keelwright.Cause {
	switch {
	case errors.Is(err, keelwright.ErrConflict):
		return keelwright.CauseConflict
	case errors.Is(err, keelwright.ErrDeclined):
		return keelwright.CauseDeclined
	case errors.Is(err, keelwright.ErrForgotten):
		return keelwright.CauseStale
	}
	return keelwright.CauseFailed
}

func (p *participant) vote(pt *part, m message) {
	if pt.outcome == keelwright.Unknown && p.ctx.Err() == nil {
		p.trace.Vote(pt.Part, m.outcome != keelwright.Aborted)
		m.kind, m.id, m.service = vote, pt.Tx, pt.Service
		pt.coordinator.send(m)
	}
}
