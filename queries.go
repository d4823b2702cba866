package keelwright

import (
	"context"
	crand "crypto/rand"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// A query asks a service about what has committed, and changes nothing. One that cannot be answered
// soon is dropped, since its client repeats it.

const (
	maxQueriesPerClient = 1 << 12
	queryPatience       = 250 * time.Millisecond

	// The store is asked what it holds this often at first, and less often while the same parts remain.
	leastPoll, mostPoll = 200 * time.Microsecond, 10 * time.Millisecond
)

type queryID struct {
	client string
	tag    uint64
}

type query struct {
	queryID
	route steps.Route
	part  Part
	fetch bool
	began time.Time
}

// queries are those in progress.
type queries struct {
	mu        sync.Mutex
	byID      map[queryID]*query
	perClient map[string]int
	awaiting  []*query // for their parts to be applied
	polling   bool
}

// start returns a new query, or nil if this is a repeat or its client has too many.
func (qs *queries) start(client string, route steps.Route) *query {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.byID == nil {
		qs.byID, qs.perClient = map[queryID]*query{}, map[string]int{}
	}
	id := queryID{client, route.Tag}
	if q := qs.byID[id]; q != nil {
		q.route = route
		return nil
	}
	if qs.perClient[client] >= maxQueriesPerClient {
		return nil
	}
	qs.byID[id] = &query{queryID: id, route: route, began: time.Now()}
	qs.perClient[client]++
	return qs.byID[id]
}

// end forgets a query, and returns the route of its latest repeat.
func (qs *queries) end(q *query) steps.Route {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	delete(qs.byID, q.queryID)
	if qs.perClient[q.client]--; qs.perClient[q.client] == 0 {
		delete(qs.perClient, q.client)
	}
	return q.route
}

// check answers whether a key has been committed, unless a try has it reserved.
func (h *hosting) check(key steps.Key, r steps.Request, route steps.Route) {
	q := h.queries.start(key.Client, route)
	if q == nil {
		return
	}
	h.spawn(func() {
		reply, err := h.read(q.client, key.Service, func(ctx context.Context, work Work) ([]byte, bool, error) {
			return reserve(ctx, work, key.Service, string(r.Data))
		})
		switch route := h.queries.end(q); {
		case err == nil:
			h.respond(route, reply.Encode())
		case !errors.Is(err, ErrConflict):
			h.respond(route, steps.Failed(&protocol.Why{Cause: protocol.Failed, Service: key.Service, Reason: err.Error()}))
		}
	})
}

// read looks at claims in work that it then discards. With the lowest priority it makes nobody fail.
func (h *hosting) read(client, service string, look func(context.Context, Work) ([]byte, bool, error)) (r steps.Reply, err error) {
	ctx, cancel := context.WithTimeout(h.p.ctx, Lease)
	defer cancel()
	info := WorkInfo{Client: client}
	crand.Read(info.Name[:])
	err = h.p.guard(func() error {
		work, err := h.store.Begin(ctx, service, info)
		if err != nil {
			return err
		}
		defer work.Discard()
		r.Value, r.Found, err = look(ctx, work)
		return err
	})
	return r, err
}

// await answers once the store does not hold a part. The client knows that the transaction has
// committed, so the part was prepared, and only applying it can have ended that. Asking the store
// and not our own memory makes that true whichever replica prepared it.
func (h *hosting) await(key steps.Key, r steps.Request, route steps.Route) {
	qs := &h.queries
	q := qs.start(key.Client, route)
	if q == nil {
		return
	}
	q.part, q.fetch = Part{ID(r.Data), key.Service}, r.Kind == steps.Fetch
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.awaiting = append(qs.awaiting, q); !qs.polling {
		qs.polling = true
		h.spawn(h.poll)
	}
}

// poll serves all the waiting queries with one list of what is held, until none is left.
func (h *hosting) poll() {
	qs, waiting := &h.queries, map[Part][]*query{}
	for pause := leastPoll; ; pause = min(2*pause, mostPoll) {
		qs.mu.Lock()
		for _, q := range qs.awaiting {
			waiting[q.part], pause = append(waiting[q.part], q), leastPoll
		}
		qs.awaiting, qs.polling = nil, len(waiting) > 0
		qs.mu.Unlock()
		if len(waiting) == 0 {
			return
		}
		applied := h.notHeld(waiting)
		for part, all := range waiting {
			switch {
			case applied[part] != nil:
				for _, q := range all {
					h.answerApplied(q)
				}
			case time.Since(all[0].began) >= queryPatience || h.p.ctx.Err() != nil:
				for _, q := range all {
					qs.end(q)
				}
			default:
				continue
			}
			delete(waiting, part)
		}
		if len(waiting) > 0 {
			time.Sleep(pause)
		}
	}
}

// notHeld returns those of the queries whose parts the store does not hold, or none if it cannot say.
func (h *hosting) notHeld(waiting map[Part][]*query) map[Part][]*query {
	ctx, cancel := context.WithTimeout(h.p.ctx, Lease) // one call that hangs must not hold up every later query
	defer cancel()
	var held []Part
	if h.p.guard(func() (err error) {
		held, err = h.p.store.Held(ctx)
		return err
	}) != nil {
		return nil
	}
	rest := maps.Clone(waiting)
	for _, part := range held {
		delete(rest, part)
	}
	if len(rest) == 0 {
		return nil
	}
	// A commit that a power loss undid would be applied again, but a read could come in between.
	if err := h.p.guard(func() error { return h.p.store.Sync(h.p.ctx) }); err != nil {
		h.p.syncFailed(err)
		return nil
	}
	return rest
}

func (h *hosting) answerApplied(q *query) {
	if !q.fetch || h.store == nil { // the result of a plain store is always empty
		h.respond(h.queries.end(q), steps.Reply{Found: q.fetch}.Encode())
		return
	}
	h.spawn(func() {
		reply, err := h.read(q.client, q.part.Service, func(ctx context.Context, work Work) ([]byte, bool, error) {
			return work.Claim(ctx, resultKey(q.part), nil)
		})
		if route := h.queries.end(q); err == nil {
			h.respond(route, reply.Encode())
		}
	})
}
