package reserve_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// These tests are of programs that share a schema, and have other declarations or settings.

// A frozenStore applies no commit until it has thawed.
type frozenStore struct {
	keelwright.Store
	thawed <-chan struct{}
}

func (s frozenStore) Commit(ctx context.Context, part keelwright.Part) error {
	<-s.thawed
	return s.Store.Commit(ctx, part)
}

// A watchedStore reports each try at a commit.
type watchedStore struct {
	keelwright.Store
	tried func()
}

func (s watchedStore) Commit(ctx context.Context, part keelwright.Part) error {
	defer s.tried()
	return s.Store.Commit(ctx, part)
}

func TestOnlyItsOwnServiceFinishesAPart(t *testing.T) {
	t.Parallel()
	h, cluster := emptyHarbor(t), keelwrighttest.New(t)
	open := func(name string) keelwright.Store {
		credit := &reserve.Custom{Name: "credit", Confirm: `INSERT INTO counts VALUES ('` + name + `', 1)`}
		h.serve(func(hold *reserve.Hold, _ string) { hold.Run(credit) }, credit)
		return h.store
	}
	frozen, thaw := context.WithTimeout(t.Context(), 20*time.Second)
	defer thaw()
	cluster.Serve(frozenStore{open("east"), frozen.Done()}, "east")
	cluster.Serve(watchedStore{open("west"), thaw}, "west")
	_, err := cluster.Client().Commit(t.Context(), keelwright.Op{Service: "east"})
	h.ok(err)
	<-frozen.Done()
	sqltest.Eventually(t, "the commit is applied", func() bool { return h.Number(`SELECT count(*) FROM counts`) == 1 })
	h.wantNumber(`SELECT count(*) FROM counts WHERE k = 'east'`, 1)
}

func TestAnAbortDoesNotTakeAHiddenRowForGone(t *testing.T) {
	for name, use := range map[string]func(*reserve.Hold, string){
		"Take":  func(hold *reserve.Hold, _ string) { hold.Take(quayRoom, 3, 2) },
		"Claim": claimQuay,
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(quayTable, `INSERT INTO quays VALUES (2, 10); ALTER TABLE quays ENABLE ROW LEVEL SECURITY;
				CREATE POLICY own ON quays USING (current_setting('app.tenant') = 'east')`)
			h.actAsClerk("TRUNCATE ON quays", quays, quayRoom)
			h.configure("app.tenant = west")
			west := h.open(book, quays, quayRoom)
			h.configure("app.tenant = east")
			h.serve(use, quays, quayRoom)
			h.ok(h.send(1, "1"))
			h.want(west.Abort(t.Context(), part(1)), errFailed, "row security")
			h.ok(h.abort(1))
			h.wantNumber(`SELECT sum(n) FROM quays`, 10)
		})
	}
}

func TestNoPartTakesTheKeyOfAHeldInsertThatItsProgramHasNotDeclared(t *testing.T) {
	claims := &reserve.Unique{Table: "tickets", Key: []string{"id"}}
	issue := &reserve.Custom{Name: "issue", Reserve: `INSERT INTO tickets VALUES ($1)`}
	for name, c := range map[string]struct {
		declared reserve.Option
		use      func(*reserve.Hold, string)
	}{
		"Claim": {claims, func(hold *reserve.Hold, id string) { hold.Claim(claims, id) }},
		"Run":   {issue, func(hold *reserve.Hold, id string) { hold.Run(issue, id) }},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`)
			h.serve(ticket, tickets)
			east := h.store
			h.ok(h.send(1, "7"))
			h.serve(c.use, c.declared)
			h.want(h.send(2, "7"), keelwright.ErrConflict, heldNow)
			h.ok(h.send(3, "8"), h.commit(3), east.Commit(t.Context(), part(1)))
		})
	}
}

// Quay 1 has room for one, which the first part holds. Quay 2 has none.
func TestNothingIsSoldOutThatAPartOnlyHolds(t *testing.T) {
	const lower = `UPDATE quays SET n = n - 1 WHERE id = 1`
	book := &reserve.Custom{Name: "book", Reserve: lower, Cancel: `UPDATE quays SET n = n + 1 WHERE id = 1`}
	claims, byCode := &reserve.Unique{Table: "tickets", Key: []string{"id"}}, &reserve.Counter{Table: "quays", Column: "n", Key: []string{"code"}}
	for name, c := range map[string]struct {
		declared reserve.Option
		use      func(*reserve.Hold, string)
	}{
		"a custom statement":        {book, func(hold *reserve.Hold, _ string) { hold.Run(book) }},
		"a trigger":                 {claims, func(hold *reserve.Hold, _ string) { hold.Claim(claims, 1) }},
		"another program's counter": {byCode, func(hold *reserve.Hold, _ string) { hold.Take(byCode, 1, 1) }},
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(quayTable, `ALTER TABLE quays ADD code serial UNIQUE; INSERT INTO quays VALUES (1, 1), (2, 0); CREATE TABLE tickets (id int PRIMARY KEY);
				CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN `+lower+`; RETURN NULL; END';
				CREATE TRIGGER take AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION take()`)
			taker := *h
			taker.serve(func(hold *reserve.Hold, id string) { hold.Take(quayRoom, 1, id) }, quayRoom)
			h.serve(c.use, c.declared)
			h.ok(h.send(1, ""))
			h.want(taker.send(2, "1"), keelwright.ErrConflict, "held by others")
			if c.declared != byCode { // whose rows the taker cannot tell
				h.want(taker.send(3, "2"), keelwright.ErrDeclined, "sold out")
			}
			h.ok(h.commit(1))
			h.want(taker.send(4, "1"), keelwright.ErrDeclined, "sold out")
			h.wantNumber(`SELECT count(*) FROM keelwright_locks`, 0)
		})
	}
}
