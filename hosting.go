package keelwright

import (
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

const (
	// leaseChecks is the least time between two searches for work whose lease has run out.
	leaseChecks = 50 * time.Millisecond

	// Claims are expired this often, and kept this much longer than the retention, which for an
	// outcome begins only when its epoch closes.
	claimChecks = time.Minute
)

// hosting is a participant's side of package steps: it runs the requests that clients send, and the
// instructions that stand in for payloads.
type hosting struct {
	p        *participant
	store    WorkStore // nil if the participant's store is not one
	services []string
	host     *steps.Host // touched only in the runner's turns
	table    *steps.Table[*openWork]
	origin   time.Time

	leaseTimer *time.Timer
	leaseArmed atomic.Bool
	arming     sync.Mutex // or new work could set the timer for its whole lease, just after a search had set it for less

	handling sync.Map // from Part to *openWork, while a prepare is running the handler
	queries  steps.Queries
}

// An openWork is the holder of one of the store's works.
type openWork = steps.Holder[Work]

// begin returns the work in a holder, which the first caller begins.
func (h *hosting) begin(ctx context.Context, w *openWork, service string, info WorkInfo) (Work, error) {
	work, err := w.Begin(func() (Work, error) { return h.store.Begin(ctx, service, info) })
	if err == steps.ErrEnded {
		err = ErrWorkEnded
	}
	return work, err
}

func newHosting(p *participant, services []string) *hosting {
	replica := protocol.Replica(randomTag())
	h := &hosting{p: p, services: services, table: steps.NewTable(replica, steps.NewHolder[Work]), origin: time.Now()}
	h.store, _ = p.store.(WorkStore)
	h.host = steps.NewHost(p.machine, p.node, replica, h.handle)
	h.leaseTimer = time.AfterFunc(protocol.Never, h.expire)
	return h
}

// randomTag returns a number that nobody can guess, and that is not 0.
func randomTag() uint64 {
	var b [8]byte
	crand.Read(b[:])
	return binary.BigEndian.Uint64(b[:]) | 1
}

func (h *hosting) now() protocol.Time { return time.Since(h.origin) }

// clientName takes the role off the holder of a client's credential.
func clientName(holder string) string { return strings.TrimPrefix(holder, "client/") }

// spawn runs a query outside the protocol's turns.
func (h *hosting) spawn(f func()) { h.p.pool.Go(f) }

// respond sends a reply from outside a turn.
func (h *hosting) respond(route steps.Route, reply []byte) {
	h.p.runner.Do(func(time.Duration) { h.host.Respond(route, reply) })
}

// handle is a [steps.Handler].
func (h *hosting) handle(_ protocol.Time, key steps.Key, r steps.Request, span *protocol.Span, route steps.Route) {
	key.Client = clientName(key.Client)
	switch {
	case r.Kind == steps.Await || r.Kind == steps.Fetch:
		h.query(key, r, route)
	case h.store == nil:
		h.host.Respond(route, steps.Failed(&protocol.Why{Cause: protocol.Invalid, Service: key.Service, Reason: errPlainStore.Error()}))
	case r.Kind == steps.Check:
		h.query(key, r, route)
	case r.Kind == steps.Release:
		h.release(key, route)
	default:
		switch entered, reply, err := h.enter(key, route.Tag, r.After, route); {
		case err == nil:
			j := h.p.newJob(requestJob, protocol.Part{})
			j.ctx.Context = withSpan(entered.Work.Context(), span)
			step := &stepJob{kind: r.Kind, data: r.Data}
			step.call.init(h, entered, key.Service, WorkInfo{Name: key.Name, Client: key.Client, Priority: r.Priority, First: r.First})
			j.hosted = step
		case err != steps.ErrRepeated:
			h.host.Respond(route, steps.Failed(steps.WhyNot(key.Service, err)))
		case reply != nil:
			h.host.Respond(route, reply)
		}
	}
}

func (h *hosting) enter(key steps.Key, nonce uint64, after steps.Opening, route steps.Route) (*steps.Call[*openWork], []byte, error) {
	entered, reply, err := h.table.Enter(h.now(), key, nonce, after, route)
	if !h.leaseArmed.Load() {
		h.arming.Lock()
		defer h.arming.Unlock()
		if !h.leaseArmed.Swap(true) {
			h.leaseTimer.Reset(Lease)
		}
	}
	return entered, reply, err
}

// release answers only when the locks are free, since the client's next try will want them.
func (h *hosting) release(key steps.Key, route steps.Route) {
	w, found := h.table.Release(h.now(), key)
	if !found {
		h.host.Respond(route, steps.Reply{}.Encode())
		return
	}
	h.p.newJob(requestJob, protocol.Part{}).hosted = &releaseJob{w, route}
}

func (h *hosting) discard(w *openWork) {
	_ = h.p.guard(func() error {
		w.Discard()
		return nil
	})
}

// expire discards the work whose lease has run out. Its timer runs only while there is work.
func (h *hosting) expire() {
	h.arming.Lock()
	defer h.arming.Unlock()
	h.leaseArmed.Store(false) // first, so that work which the search misses sets the timer again
	expired, next := h.table.Expire(h.now())
	for _, w := range expired {
		go h.discard(w)
	}
	if next != protocol.Never {
		h.leaseArmed.Store(true)
		h.leaseTimer.Reset(max(next-h.now(), leaseChecks))
	}
}

// maintain expires claims until the service begins to stop, and then discards all unprepared work.
func (h *hosting) maintain(ctx context.Context) {
	ticker := time.NewTicker(claimChecks)
	defer ticker.Stop()
	retention := make(chan time.Duration, 1)
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
			h.p.runner.Do(func(time.Duration) {
				select {
				case retention <- h.host.Retention:
				default:
				}
			})
		case r := <-retention:
			if h.store == nil || r == 0 { // no acceptor has said yet
				break
			}
			if err := h.p.guard(func() error { return h.store.ExpireClaims(ctx, r+claimChecks) }); err != nil && ctx.Err() == nil {
				h.p.logger.Warn("could not drop old idempotency keys and results; trying again", "err", err)
			}
		}
	}
	var discarding sync.WaitGroup
	for _, w := range h.table.Close(h.now()) {
		discarding.Go(func() { h.discard(w) })
	}
	discarding.Wait()
	h.leaseTimer.Stop()
}
