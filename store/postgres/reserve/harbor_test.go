package reserve_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// A harbor is the example's service on a database of its own. Its vessel aurora has 10 slots and
// borealis has 1,000, and the account acme can pay for 5.
type harbor struct {
	*sqltest.Database
	t     *testing.T
	store *reserve.Store
}

// Tests that mostly sleep are parallel. Those run after all that crash the server or look at its sessions.
var makingDatabase sync.Mutex

func emptyHarbor(t *testing.T) *harbor {
	makingDatabase.Lock()
	defer makingDatabase.Unlock()
	return &harbor{Database: dialect.Database(t), t: t}
}

func newHarbor(t *testing.T) *harbor {
	h := emptyHarbor(t)
	h.Do(harborTables, `INSERT INTO vessels VALUES ('aurora', 10), ('borealis', 1000)`, `INSERT INTO accounts VALUES ('acme', 500)`)
	h.store = h.open(book, slots, berths, bookings, charge)
	return h
}

func (h *harbor) open(handler reserve.Handler, opts ...reserve.Option) *reserve.Store {
	h.t.Helper()
	store, err := reserve.Open(h.t.Context(), h.DSN, handler, opts...)
	sqltest.Check(h.t, err)
	h.t.Cleanup(func() { sqltest.Check(h.t, store.Close()) })
	return store
}

func request(n int, o order) keelwright.Request {
	if o.Ref == "" {
		o.Ref = fmt.Sprint("ref", n)
	}
	payload, _ := json.Marshal(o) // it has only strings and numbers
	return sqltest.Request(uint32(n), string(payload))
}

func part(n int) keelwright.Part { return sqltest.Request(uint32(n), "").Part }

func (h *harbor) prepare(n int, o order) error { return h.store.Prepare(h.t.Context(), request(n, o)) }
func (h *harbor) commit(n int) error           { return h.store.Commit(h.t.Context(), part(n)) }
func (h *harbor) abort(n int) error            { return h.store.Abort(h.t.Context(), part(n)) }

// send prepares a part whose payload is not an order.
func (h *harbor) send(n int, payload string) error {
	return h.store.Prepare(h.t.Context(), sqltest.Request(uint32(n), payload))
}

// serve replaces the store with one whose handler is given the payload as text.
func (h *harbor) serve(use func(hold *reserve.Hold, payload string), opts ...reserve.Option) {
	h.t.Helper()
	h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		use(hold, string(req.Payload))
		return nil
	}, opts...)
}

// configure changes a setting, given as name = value, for the stores that are opened later. A search_path is added to the test's own schema.
func (h *harbor) configure(setting string) {
	dsn, err := url.Parse(h.DSN)
	h.ok(err)
	query := dsn.Query()
	name, value, _ := strings.Cut(strings.ReplaceAll(setting, "'", ""), " = ")
	if own, _, _ := strings.Cut(query.Get(name), ","); name == "search_path" {
		value = own + "," + value
	}
	query.Set(name, value)
	dsn.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20")
	h.DSN = dsn.String()
}

// neverShorten is for a test that prepares many inserts and allows no conflict. Each trial leaves a dead row, and autovacuum
// locks a table to cut off the pages that those took.
func (h *harbor) neverShorten(table string) {
	h.Do(`ALTER TABLE ` + table + ` SET (vacuum_truncate = false)`)
}

// within reports whether the condition comes to hold in time.
func within(limit time.Duration, ok func() bool) bool {
	for giveUp := time.Now().Add(limit); !ok(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(giveUp) {
			return false
		}
	}
	return true
}

// errFailed stands for an error that is neither a decline nor a conflict.
var errFailed = errors.New("a failure")

// want checks the kind of an error, and some of its text.
func (h *harbor) want(err, kind error, text string) {
	h.t.Helper()
	ok := errors.Is(err, kind)
	if kind == errFailed {
		ok = err != nil && !errors.Is(err, keelwright.ErrDeclined) && !errors.Is(err, keelwright.ErrConflict)
	}
	if !ok || err != nil && !strings.Contains(err.Error(), text) {
		h.t.Fatalf("got %v, want %v that says %q", err, kind, text)
	}
}

func (h *harbor) ok(errs ...error) {
	h.t.Helper()
	sqltest.Check(h.t, errors.Join(errs...))
}

func (h *harbor) wantNumber(query string, want int64) {
	h.t.Helper()
	if got := h.Number(query); got != want {
		h.t.Fatalf("%s = %d, want %d", query, got, want)
	}
}

// together makes the calls in one batch, in order. It holds the store's locks while they queue behind another call.
func (h *harbor) together(calls ...func() error) (errs []error) {
	h.t.Helper()
	gate, err := h.BeginTx(h.t.Context(), nil)
	h.ok(err)
	_, err = gate.Exec(`SELECT pg_advisory_xact_lock('keelwright_held'::regclass::oid::int, generate_series(0, 7))`)
	h.ok(err)
	ahead := sqltest.Go(func() error { return h.abort(999) })
	sqltest.Eventually(h.t, "a batch waits", func() bool { return h.Number(`SELECT count(*) FROM pg_locks WHERE NOT granted`) == 1 })
	var results []<-chan error
	for i, call := range calls {
		results = append(results, sqltest.Go(call))
		sqltest.Eventually(h.t, "the call is queued", func() bool { return h.store.Queued() > i })
	}
	h.ok(gate.Rollback())
	<-ahead // on a slow machine it may have run out of time
	for _, result := range results {
		errs = append(errs, <-result)
	}
	return errs
}

func (h *harbor) preparing(n int, o order) func() error {
	return func() error { return h.prepare(n, o) }
}
