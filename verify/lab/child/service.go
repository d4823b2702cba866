package child

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/fewmap"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/load"
)

// drainLimit is how long a stopping participant may wait for outcomes. The run's own drain is
// over by then, so what it still holds is held for want of a majority.
const drainLimit = time.Second

// A stock is the store of the lab's services: a real one, with each lock recorded from its grant
// until the store has let it go.
type stock struct {
	store
	child *child

	// mu also keeps a lock's events in the order of its marks. An eviction runs beside the handler, and
	// a release that was recorded before its grant would leave the lock held in the history for good.
	mu     sync.Mutex
	locked fewmap.Map[lock, struct{}]
}

type store interface {
	keelwright.Store
	Close() error
}

type lock struct {
	tx      keelwright.ID
	service history.Service
}

func lockOf(part keelwright.Part) lock {
	return lock{part.Tx, serviceOf(part.Service)}
}

func (c *child) serve(ctx context.Context) (err error) {
	s := &stock{child: c}
	if c.setup.Scenario.Cluster.SQL() {
		s.connect(ctx)
	} else {
		err = s.openEmbedded()
	}
	if s.store == nil || err != nil {
		return err
	}

	served := make(chan error, 1)
	go func() { served <- s.serveEndpoints(ctx) }()
	gaveUp := make(chan struct{})
	context.AfterFunc(ctx, func() { time.AfterFunc(drainLimit, func() { close(gaveUp) }) })
	select {
	case err := <-served:
		return errors.Join(err, s.Close())
	case <-gaveUp:
		return s.Sync(context.Background())
	}
}

// serveEndpoints runs a participant for each of the process's sockets.
func (s *stock) serveEndpoints(ctx context.Context) error {
	c := s.child
	endpoints := c.node.Endpoints(c.setup.Scenario.Cluster)
	var ready atomic.Int64
	trace := keelwright.Trace{
		Ready: func() {
			if ready.Add(1) >= int64(len(endpoints)) {
				c.setReady()
			}
		},
		Vote: func(part keelwright.Part, prepared bool) {
			c.recorder.Vote(part.Tx, lockOf(part).service, prepared)
		},
		Learn: func(part keelwright.Part, outcome keelwright.Outcome) {
			c.recorder.Learn(part.Tx, lockOf(part).service, history.Outcome(outcome))
		},
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, endpoint := range endpoints {
		store := s.served()
		if len(endpoints) > 1 {
			store = oneService{s, endpoint.Name}
		} else if c.node.Shard {
			store = shardStock{s, s.store.(*embedded.DB)}
		}
		group.Go(func() error { return c.system.Serve(ctx, endpoint, store, trace) })
	}
	return group.Wait()
}

// A oneService is the stock as a service with a store of its own would see it.
type oneService struct {
	*stock
	name string
}

func (o oneService) Held(ctx context.Context) ([]keelwright.Part, error) {
	held, err := o.stock.Held(ctx)
	return slices.DeleteFunc(held, func(part keelwright.Part) bool { return part.Service != o.name }), err
}

// Identity depends only on the node's name. A store that is wiped then passes for its own earliest backup, and
// is served on the lab's word, so that the run can show what was lost. Stores with the same one would be taken for one store.
func (s *stock) Identity(ctx context.Context, _ uint64) (uint64, error) {
	if s.child.setup.Scenario.Cluster.ShowsParts {
		keelwright.CountFailovers(ctx, func() uint64 { return 0 })
	}
	return s.store.Identity(ctx, uint64(crc32.ChecksumIEEE([]byte(s.child.node.Name)))+1)
}

func (s *stock) openEmbedded() (err error) {
	if s.store, err = embedded.Open(s.child.node.Dir, s.takeEmbedded, embedded.WithFS(s.child.disk.FS())); err != nil {
		return err
	}
	held, err := s.Held(context.Background())
	for _, part := range held {
		l := lockOf(part)
		s.child.recorder.Recover(l.tx, l.service)
		s.mark(l, true)
	}
	return err
}

func (s *stock) takeEmbedded(ctx context.Context, tx *embedded.Tx, req keelwright.Request) error {
	if len(req.Payload) == 0 { // a part that only keeps a key or moves slots
		tx.Record(nil)
		return nil
	}
	return s.take(ctx, req, func(order load.Order) error {
		key := strconv.FormatUint(uint64(order.Key), 10)
		if order.Exclusive {
			if err := tx.Lock(key); err != nil {
				return err
			}
		}
		if w := workOf(ctx); w != nil && s.child.node.Shard {
			tx.Record(append(w.run.bytes(), key...))
		} else if w != nil {
			tx.Record(w.run.bytes())
		} else {
			tx.Record(nil)
		}
		return tx.TakeDownTo(key, 1, math.MinInt64)
	})
}

// take is every service's handler: it has the store take one unit of a key whose stock never runs out.
func (s *stock) take(ctx context.Context, req keelwright.Request, fill func(load.Order) error) error {
	order, err := load.ParseOrder(req.Payload)
	must(err)
	if order.Decline {
		return keelwright.Decline("the load drew a no")
	}
	if err := fill(order); err != nil {
		return err
	}
	if w := workOf(ctx); w != nil {
		w.granted()
	} else {
		s.granted(req.Part)
	}
	// A slow service does not notice that its vote has stopped mattering.
	time.Sleep(time.Duration(s.child.prepareTime.Load()))
	return nil
}

// Prepare releases only a lock of its own making when it fails. A part found in the store is still there.
func (s *stock) Prepare(ctx context.Context, req keelwright.Request) error {
	found := s.holds(req.Part)
	err := s.store.Prepare(ctx, req)
	if err != nil && !found {
		s.released(req.Part)
	}
	return err
}

// Evict takes the real store's word that a lock has gone, as Abort does.
func (s *stock) Evict(part keelwright.Part) bool {
	store, ok := s.store.(keelwright.Evictor)
	if !ok || !store.Evict(part) {
		return false
	}
	s.released(part)
	return true
}

func (s *stock) Commit(ctx context.Context, part keelwright.Part) error {
	err := s.store.Commit(ctx, part)
	if err == nil {
		s.released(part)
	}
	return err
}

func (s *stock) Abort(ctx context.Context, part keelwright.Part) error {
	err := s.store.Abort(ctx, part)
	if err == nil {
		s.released(part)
	}
	return err
}

func (s *stock) holds(part keelwright.Part) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := s.locked.Lookup(lockOf(part))
	return found
}

// granted records a lock, and reports whether it is a new one.
func (s *stock) granted(part keelwright.Part) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := lockOf(part)
	isNew := s.set(l, true)
	if isNew {
		s.child.recorder.Lock(l.tx, l.service)
	}
	return isNew
}

func (s *stock) released(part keelwright.Part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := lockOf(part); s.set(l, false) {
		s.child.recorder.Release(l.tx, l.service)
	}
}

// mark notes whether a lock is held, and reports whether that is news.
func (s *stock) mark(l lock, held bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.set(l, held)
}

// set is mark for a caller that has mu.
func (s *stock) set(l lock, held bool) bool {
	before := s.locked.Len()
	if held {
		s.locked.Set(l, struct{}{})
	} else {
		s.locked.Delete(l)
	}
	s.child.busy.Store(int64(s.locked.Len()))
	return s.locked.Len() != before
}

// RecordFinal records what the store in dir has applied and still holds. Its process must have
// exited. Reading the disk afresh also shows that what the process reported was really there.
func RecordFinal(dir string, recorder *history.Recorder) (err error) {
	db, err := embedded.Open(dir, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	for entry, err := range db.Ledger(0) {
		if err != nil {
			return fmt.Errorf("reading the ledger: %w", err)
		}
		recorder.Final(entry.Tx, lockOf(entry.Part).service, 1, false)
		if len(entry.Data) > 0 {
			recordKept(recorder, lockOf(entry.Part), parseRun(entry.Data))
		}
	}
	held, err := db.Held(context.Background())
	for _, part := range held {
		recorder.Final(part.Tx, lockOf(part).service, 0, true)
	}
	return err
}
