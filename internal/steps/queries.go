package steps

import (
	"maps"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A query asks a service about what has committed, and changes nothing. One that cannot be answered
// soon is dropped, since its client repeats it.

const (
	maxQueriesPerClient = 1 << 12
	queryTimeout        = 250 * time.Millisecond

	// The store is asked what it holds this often at first, and less often while the same parts remain.
	leastPoll, mostPoll = 200 * time.Microsecond, 10 * time.Millisecond
)

// A Query is one that is in progress.
type Query struct {
	Client string
	Kind   Kind
	Part   protocol.Part // of an Await or a Fetch
	Fresh  bool          // it comes from the very call that has committed the part

	tag   uint64
	route Route
	began protocol.Time
}

type queryID struct {
	client string
	tag    uint64
}

// Queries are a replica's. They are safe for concurrent use, and the zero value has none.
type Queries struct {
	mu        sync.Mutex
	byID      map[queryID]*Query
	perClient map[string]int
	arrived   []*Query // to wait for their parts, since the last poll
	polling   bool

	// Only the goroutine that polls uses these.
	waiting map[protocol.Part][]*Query
	pause   time.Duration
}

// Start returns a new query, or nil if this is a repeat or its client has too many.
func (qs *Queries) Start(now protocol.Time, key Key, r Request, route Route) *Query {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.byID == nil {
		qs.byID, qs.perClient, qs.waiting = map[queryID]*Query{}, map[string]int{}, map[protocol.Part][]*Query{}
	}
	id := queryID{key.Client, route.Tag}
	if q := qs.byID[id]; q != nil {
		q.route = route
		return nil
	}
	if qs.perClient[key.Client] >= maxQueriesPerClient {
		return nil
	}
	q := &Query{Client: key.Client, Kind: r.Kind, Fresh: r.First, tag: route.Tag, route: route, began: now}
	if r.Kind == Await || r.Kind == Fetch {
		q.Part = protocol.Part{ID: protocol.IDFromBytes([protocol.IDBytes]byte(r.Data)), Service: key.Service}
	}
	qs.byID[id] = q
	qs.perClient[key.Client]++
	return q
}

// End forgets a query, and returns the route of its latest repeat.
func (qs *Queries) End(q *Query) Route {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	delete(qs.byID, queryID{q.Client, q.tag})
	if qs.perClient[q.Client]--; qs.perClient[q.Client] == 0 {
		delete(qs.perClient, q.Client)
	}
	return q.route
}

// Await has a query wait for its part to be applied. If it reports true, the caller must begin to [Queries.Poll].
func (qs *Queries) Await(q *Query) (poll bool) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	qs.arrived = append(qs.arrived, q)
	poll, qs.polling = !qs.polling, true
	return poll
}

// Poll serves all the waiting queries with one call of dropHeld, which deletes the parts that the store
// holds. It returns the queries to answer, and how long to pause before the next poll, unless that was the last.
//
// The client knows that the transaction has committed. So the part was prepared, and only applying it or
// losing it can have ended that. Asking the store, and not our own memory, makes that true whichever replica prepared it.
func (qs *Queries) Poll(now protocol.Time, dropHeld func(map[protocol.Part][]*Query)) (applied []*Query, pause time.Duration, again bool) {
	qs.mu.Lock()
	for _, q := range qs.arrived {
		qs.waiting[q.Part], qs.pause = append(qs.waiting[q.Part], q), leastPoll
	}
	again = len(qs.waiting) > 0
	qs.arrived, qs.polling = nil, again
	qs.mu.Unlock()
	if !again {
		return nil, 0, false
	}
	notHeld := maps.Clone(qs.waiting)
	dropHeld(notHeld)
	for part, all := range qs.waiting {
		switch {
		case notHeld[part] != nil:
			applied = append(applied, all...)
		case now-all[0].began >= queryTimeout:
			for _, q := range all {
				qs.End(q)
			}
		default:
			pause = qs.pause
			continue
		}
		delete(qs.waiting, part)
	}
	qs.pause = min(2*qs.pause, mostPoll)
	return applied, pause, true
}
