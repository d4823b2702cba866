package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/fewmap"
	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/participant"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/setup"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/host"
	"github.com/keelwright/keelwright/internal/spare"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/workerpool"
)

// ParticipantConfig is what a [Participant] is given once.
type ParticipantConfig struct {
	Store        api.Store
	Trace        api.Trace
	Tracer       trace.TracerProvider // or nil; see the root package's WithTracerProvider
	Generation   uint64               // see the root package's WithStoreGeneration
	SharedKeys   bool                 // and its WithSharedKeys
	KeyRetention time.Duration        // and its WithKeyRetention

	ShardedSince uint64 // and its WithShards

	// Each of these is nil unless the store can do that too.
	Async    api.AsyncStore
	Evictor  api.Evictor
	Work     api.WorkStore
	Shards   shard.Store
	Fitness  Fitness
	Recorded Recorded
}

// NewParticipantConfig finds out once which of the optional interfaces a store has.
func NewParticipantConfig(store api.Store, trace api.Trace) ParticipantConfig {
	cfg := ParticipantConfig{Store: store, Trace: trace}
	cfg.Async, _ = store.(api.AsyncStore)
	cfg.Evictor, _ = store.(api.Evictor)
	cfg.Work, _ = store.(api.WorkStore)
	cfg.Shards, _ = store.(shard.Store)
	cfg.Fitness, _ = store.(Fitness)
	cfg.Recorded, _ = store.(Recorded)
	return cfg
}

// onVote returns nil if nobody is to be told.
func (cfg *ParticipantConfig) onVote() func(protocol.Part, bool) {
	vote := cfg.Trace.Vote
	if vote == nil {
		return nil
	}
	return func(part protocol.Part, prepared bool) { vote(publicPart(part), prepared) }
}

// A Participant joins the protocol's participant to a [Store].
type Participant struct {
	watching watching
	cfg      ParticipantConfig
	profile  *config.Profile
	logger   *slog.Logger
	warnings warningLimit
	pool     *workerpool.Pool[*Job]
	host     *Host
	runner   *node.Runner
	started  chan struct{} // closed once runner is set
	ctx      context.Context
	stop     context.CancelCauseFunc

	prepareCtx context.Context // ctx, as handlers get it

	cancel context.CancelFunc // ends the context that it was started with
	done   chan struct{}      // closed once err is set
	err    error

	tag       identity.ClusterTag
	storeID   atomic.Uint64   // once the store has been claimed
	refused   atomic.Bool     // see refusal
	admitted  chan struct{}   // closed once the acceptors have checked the store
	verdictBy time.Time       // see awaitVerdict
	tenure    identity.Tenure // read before then, and not changed
	verdicts  Verdicts        // likewise, or nil
	failovers failovers
	offers    offers
	restores  atomic.Pointer[restores]
	retention atomic.Int64 // the cluster's, or 0 until an acceptor has said
	recorder  Recorder
	aborts    abortNotes
	sharding  *host.Shard // nil unless it is a shard

	storeMemory atomic.Pointer[spare.HotLister] // nil unless the store has offered it

	// A store may look most carefully below the floors that it was last given, so no mark comes between a
	// review's Forget and its Held.
	forgetting sync.Mutex

	// Touched only by reviews, which run one at a time.
	identifiedAt time.Time
	overdue      overdueParts

	// Touched only in the runner's turns.
	node        *node.Node
	machine     *participant.Participant
	jobs        []*Job // asked for in this turn
	reusable    []*Job // an empty slice, for the jobs that finish next
	rosters     spare.Block[byte]
	spareJobs   spare.List[Job]
	preparing   fewmap.Map[protocol.Part, *Job]
	running     bool // started has been closed
	wasAdmitted bool // and admitted
	draining    bool
	trouble     storeTrouble
	stuck       int // as Trace.Stuck was last told
}

// StartParticipant waits for no acceptor. The participant runs until ctx ends, and then finishes what it holds.
func StartParticipant(ctx context.Context, s *setup.Setup, cfg ParticipantConfig) (*Participant, error) {
	var err error
	if cfg.Generation, err = givenOrSet(cfg.Generation, generationVariable); err != nil {
		return nil, err
	}
	sharding, err := newSharding(&cfg, s.Profile.Identity.Services)
	if err != nil {
		return nil, err
	}
	if err := sharding.GuardIfNew(ctx); err != nil {
		return nil, err
	}
	p := &Participant{
		cfg: cfg, profile: s.Profile, logger: s.Logger, node: s.Node, sharding: sharding,
		started: make(chan struct{}), done: make(chan struct{}),
		admitted: make(chan struct{}), verdictBy: time.Now().Add(verdictWait),
	}
	if !s.Profile.IsTemporary() {
		p.tag = identity.TagOf(s.Profile.Cluster)
	}
	p.ctx, p.stop = context.WithCancelCause(steps.WithServices(context.WithoutCancel(ctx), s.Profile.Identity.Services))
	p.prepareCtx = scope.MarkPrepare(p.ctx)
	sharding.Serve(p.ctx, shardService{p}, p.logger)
	p.pool = workerpool.New(p.ctx, p.run, func() { p.runner.Turn(nil) }, syncBegan)
	p.machine = participant.New(s.Profile.GroupSize, p.node, p, cfg.onVote())
	p.machine.Services = s.Profile.Identity.Services
	p.machine.OnInDoubt = func(part protocol.Part) {
		p.logger.Error("the store holds a part whose outcome the acceptors no longer keep, as after a restore from a backup, or whose abort a replaced machine has contradicted. It keeps its locks. Find the outcome in the other services' data, and run `keelwright force` once the retention has passed",
			"tx", part.ID, "service", part.Service)
	}
	p.machine.RequireClaim(p.onRival)
	p.machine.RequireMarks(marker{p})
	p.machine.SetCluster(s.Profile.Cluster)
	p.host, p.recorder.p = newHost(p, s), p
	p.node.Attach(p.host.machine)
	if p.runner, err = p.node.Run(ctx, "", s.Profile.Acceptors, p.step); err != nil {
		p.stop(nil)
		return nil, err
	}
	p.pool.Lender = p.runner
	if close(p.started); cfg.Recorded != nil {
		cfg.Recorded.ServedBy(p.host.Services, &p.recorder)
	}

	ctx, p.cancel = context.WithCancel(ctx)
	maintained := make(chan struct{})
	go func() {
		defer close(maintained)
		var keeping sync.WaitGroup
		keeping.Go(func() { p.keepSlots(ctx) })
		p.host.maintain(ctx)
		keeping.Wait()
	}()
	go func() {
		defer close(p.done)
		p.err = p.serve(ctx)
		p.cancel()
		<-maintained
		if err := sharding.UndoSplit(ctx); err != nil {
			p.logger.Warn("the store was never served as a shard, but has been left as one", "err", err)
		}
	}()
	return p, nil
}

// Host returns the side of the participant that keeps open work.
func (p *Participant) Host() *Host { return p.host }

// Stop does what the end of the participant's context would.
func (p *Participant) Stop() { p.cancel() }

// Wait returns once the participant has stopped.
func (p *Participant) Wait() error {
	<-p.done
	return p.err
}

// serve returns once the participant has stopped.
func (p *Participant) serve(ctx context.Context) error {
	select {
	case <-p.ctx.Done():
	case <-ctx.Done():
		p.runner.Do(func(time.Duration) {
			p.machine.Leave()
			p.draining = true
		})
		select {
		case <-p.ctx.Done():
		case <-time.After(drainTimeout):
			p.logger.Warn("stopping with transactions undecided; the store keeps them until it is served again")
		}
	}
	err := p.runner.Close()
	p.stop(nil)
	p.awaitJobs()
	if cause := context.Cause(p.ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return errors.Join(err, p.cfg.Store.Sync(context.WithoutCancel(ctx)))
}

// step ends a turn: it tells the protocol what the store has done, and gives the pool what the
// protocol asks for next.
func (p *Participant) step(now time.Duration) time.Duration {
	if !p.running {
		<-p.started
		p.running = true
		p.runner.KeepWarm(p.listHot)
	}
	finished := p.pool.Collect(p.reusable)
	p.noteFailovers()
	for _, j := range finished {
		if j.hosted != nil {
			j.hosted.Report(p.host, j)
		}
		switch {
		case j.kind == requestJob:
		case j.kind == prepareJob:
			p.preparing.Delete(j.part)
			p.machine.Prepared(now, j.part, api.WhyNot(j.err))
		case j.kind == finishJob:
			if j.lost {
				p.machine.Lost(j.part)
			}
			p.trouble.noteFinished(j.part, j.err)
			p.machine.Finished(now, j.part, j.err == nil)
		case j.kind == recoverJob:
			p.machine.Recovered(now, j.part, j.recovery.record, j.err == nil)
		case j == syncBegan:
			p.machine.SyncBegan()
		case j.err == nil:
			p.machine.Synced(now)
		default:
			p.syncFailed(j.err)
		}
		p.recycle(j)
	}
	p.reusable = slices.Delete(finished, 0, len(finished))

	p.noteAdmission()
	if p.cfg.Trace.Ready != nil && p.machine.Ready() && p.sharding.IsKept() {
		p.cfg.Trace.Ready()
		p.cfg.Trace.Ready = nil
	}
	if p.recorder.answer(); p.draining && p.machine.Idle() {
		p.stop(nil)
	}
	p.tellTrouble(now)
	p.noteHold()
	next := p.node.Step(now)
	p.host.barCrowding()
	p.noteTenure()
	p.noteChecked()
	p.answerBareGeneration()
	return min(next, p.handOver(now))
}

// handOver gives the pool this turn's jobs, and returns when it next needs a turn.
//
// A few jobs for a store that has been quick take the short path: the goroutine that the packet woke runs them and
// their sync back to back, and one turn afterwards sends the votes. A larger batch may still be arriving, so its sync
// waits for a turn.
func (p *Participant) handOver(now time.Duration) time.Duration {
	short := len(p.jobs) > 0 && len(p.jobs) <= shortBatch && p.cfg.Async == nil && p.pool.IsQuick()
	if short && slices.ContainsFunc(p.jobs, func(j *Job) bool { return j.kind == prepareJob }) {
		p.machine.SyncNow()
	}
	due, busy := p.pool.Supervise(now, p.jobs)
	if p.jobs = slices.Delete(p.jobs, 0, len(p.jobs)); !busy {
		return protocol.Never
	}
	if p.runner.Occupied(); short {
		p.runner.Briefly()
	}
	return due
}

// awaitJobs lets the caller close the store after Serve, unless a handler is hung.
func (p *Participant) awaitJobs() {
	done := make(chan struct{})
	go func() {
		p.pool.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(time.Second):
	}
}

func (p *Participant) syncFailed(err error) {
	p.stop(fmt.Errorf("the store could not sync, so the participant has stopped; what it holds is settled when it is served again: %w", err))
}
