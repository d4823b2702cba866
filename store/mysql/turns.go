package mysql

import (
	"context"
	"hash/fnv"
	"sync"
	"time"
)

// Work whose reads lock (see lockingReads) deadlocks with its like if it reads a row or a gap before it writes there. Retries
// do not help, since each takes the shared lock again. So once a kind of work often ends that way, it takes turns for a
// while, by a lock that all replicas share. No answer depends on that lock, and work that cannot get it goes on without.
const (
	// turnWait bounds the wait, since the work that has the turn may be waiting for this transaction at another service.
	turnWait = 500 * time.Millisecond

	turnsLast      = 5 * time.Second
	leastDeadlocks = 2  // within a second
	deadlockShare  = 20 // and one work in so many, or else to take turns would cost more than the retries do
	maxKinds       = 1024
)

// turns counts the deadlocks of each kind of work. Its zero value is ready.
type turns struct {
	mu    sync.Mutex
	kinds map[uint64]*tally
}

type tally struct {
	since            time.Time
	works, deadlocks int
	until            time.Time // it takes turns
}

// kindOf tells work apart by its first statement, without the values.
func kindOf(statement string) uint64 {
	sum := fnv.New64a()
	for _, token := range syntax.Scan(statement[:min(len(statement), 200)]) {
		if token != "" && token[0] != '\'' && (token[0] < '0' || token[0] > '9') {
			sum.Write([]byte(token))
		}
	}
	return sum.Sum64()
}

// begin counts some work, and reports whether it should wait for its turn.
func (t *turns) begin(kind uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	k := t.tally(kind)
	k.works++
	return time.Now().Before(k.until)
}

func (t *turns) noteDeadlock(kind uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	k := t.tally(kind)
	if k.deadlocks++; k.deadlocks >= leastDeadlocks && k.deadlocks*deadlockShare >= k.works {
		k.until = time.Now().Add(turnsLast)
	}
}

func (t *turns) tally(kind uint64) *tally {
	if t.kinds == nil || len(t.kinds) > maxKinds {
		t.kinds = map[uint64]*tally{}
	}
	k := t.kinds[kind]
	if k == nil {
		k = &tally{}
		t.kinds[kind] = k
	}
	// Work that took turns says nothing of how often it would deadlock.
	if now := time.Now(); now.Sub(k.since) > time.Second || k.since.Before(k.until) && now.After(k.until) {
		*k = tally{since: now, until: k.until}
	}
	return k
}

func (s *Store) turnLock() string { return "'keelwright:" + s.scope + ":turn'" }

// awaitTurn comes before each of the application's statements. The turn ends at the vote, after which the work asks for no lock.
func (w *work) awaitTurn(statement string) error {
	if !w.serial || w.kind != 0 {
		return nil
	}
	if w.kind = kindOf(statement); !w.store.turns.begin(w.kind) {
		return nil
	}
	w.hasTurn = true
	ctx, cancel := w.store.watch.Bound(context.Background())
	defer cancel()
	return w.store.awaitLock(ctx, w.conn, w.store.turnLock(), turnWait)
}
