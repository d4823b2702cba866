package restore

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

// eventBooks add three events for each order, of which two have the same topic and key.
type eventBooks struct {
	*sqlBooks
	box   *outbox.Outbox
	later string // the rest of PostgreSQL's search_path
	store interface {
		DB(*keelwright.Service) *sql.DB
	}
}

func (b *eventBooks) addEvents(order string, exec func(query string, args ...any) error) (err error) {
	for i, key := range []string{"acme", "", "acme"} {
		query, args, bad := b.box.Statement(outbox.Event{Topic: "booked", Key: key, Payload: fmt.Append(nil, order, " ", i)})
		err = errors.Join(err, bad, exec(query, args...))
	}
	return err
}

func (b *eventBooks) open() store {
	if b.server.Kind == localdb.Postgres {
		s := must(postgres.Open(b.w.ctx, b.server.DSN("vessel"+b.later), func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			return b.addEvents(string(req.Payload), func(query string, args ...any) error { return postgres.Queue(ctx, tx, query, args...) })
		}))
		b.store = s
		return s
	}
	s := must(mysql.Open(b.w.ctx, b.server.DSN("vessel"), func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		return b.addEvents(string(req.Payload), func(query string, args ...any) error {
			_, err := tx.ExecContext(ctx, query, args...)
			return err
		})
	}))
	b.store = s
	return s
}

// join adds them by a database transaction each, after one that is rolled back.
func (b *eventBooks) join(ctx context.Context, db *sql.DB, order string) error {
	undone, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	return errors.Join(b.box.Add(ctx, undone, outbox.Event{Topic: "undone"}), undone.Rollback(),
		b.addEvents(order, func(query string, args ...any) error {
			_, err := db.ExecContext(ctx, query, args...)
			return err
		}))
}

// serially adds them in one SERIALIZABLE transaction.
func (b *eventBooks) serially(ctx context.Context, db *sql.DB, order string) error {
	tx, err := db.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelSerializable})
	if err != nil {
		return err
	}
	return errors.Join(b.addEvents(order, func(query string, args ...any) error {
		_, err := tx.ExecContext(ctx, query, args...)
		return err
	}), tx.Commit())
}

// events returns the payloads by their ids, once there are that many.
func (b *eventBooks) events(n int) (events map[string]string) {
	b.w.eventually("the events have committed", func() bool {
		events = map[string]string{}
		rows := must(b.db.Query(`SELECT id, payload FROM keelwright_outbox`))
		for id, payload := "", ""; rows.Next(); events[id] = payload {
			check(rows.Scan(&id, &payload))
		}
		return len(events) >= n
	})
	return events
}

// Each order is booked in one way, and repaired in the next. That no two events have one id is the control.
func TestARepairedPartsEventsKeepTheirIDs(t *testing.T) {
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB, localdb.MySQL} {
		t.Run(string(kind), func(t *testing.T) {
			w := newWorld(t, time.Hour)
			b := &eventBooks{sqlBooks: newSQL(w, kind, false).(*sqlBooks)}
			b.box = must(outbox.OpenAs(w.ctx, b.db, "vessel"))
			var db *sql.DB
			serve := func(opts ...keelwright.Option) (stop func()) {
				store := b.open()
				service := must(keelwright.Start(w.ctx, w.cluster.Service("vessel"), store, opts...))
				db = b.store.DB(service)
				return func() { service.Close(); store.Close() }
			}
			book := func(way int, order string, opts ...keelwright.TxOption) (result keelwright.Result) {
				ops := []keelwright.Op{{Service: "vessel", Payload: []byte(order)}}
				w.eventually("the order commits", func() bool {
					var err error
					switch way % 4 {
					case 0:
						result.ID, err = w.desk.Commit(w.ctx, ops...)
					case 1:
						result, err = w.desk.Exec(w.ctx, ops, opts...)
					case 2:
						result, err = w.desk.Run(w.ctx, func(ctx context.Context) error {
							_, err := keelwright.Step(ctx, "vessel", ops[0].Payload)
							return err
						}, opts...)
					case 3:
						join := b.join
						if kind == localdb.Postgres && len(opts) > 0 {
							join = b.serially
						}
						result, err = w.desk.Run(w.ctx, func(ctx context.Context) error { return join(ctx, db, order) }, opts...)
					}
					if err != nil {
						w.Log(err)
					}
					return err == nil || errors.Is(err, keelwright.ErrUnknown) && must(w.desk.Lookup(w.ctx, result.ID)) == keelwright.Committed
				})
				return result
			}
			w.serve("vessel", b)()
			restore := b.copyTables()
			stop := serve()
			var lost []keelwright.ID
			for way := range 4 {
				lost = append(lost, book(way, fmt.Sprint("order-", way)).ID)
			}
			first := b.events(12)
			stop()
			restore()
			stop, word := w.acceptLoss(b)
			w.lost()
			stop()
			defer serve(word)()
			for way, id := range lost {
				book(way%3+1, fmt.Sprint("order-", way), keelwright.Repair("vessel", id))
			}
			if again := b.events(12); !maps.Equal(first, again) || len(slices.Compact(slices.Sorted(maps.Values(first)))) != 12 {
				t.Errorf("the events were %v, and the repairs have added %v", first, again)
			}
		})
	}
}

// The control is the test above, whose undone event has a topic of its own.
func TestAnUndoneEventChangesNoOthersID(t *testing.T) {
	w := newWorld(t, time.Hour)
	b := &eventBooks{sqlBooks: newSQL(w, localdb.Postgres, false).(*sqlBooks)}
	b.box = must(outbox.OpenAs(w.ctx, b.db, "vessel"))
	book := func(undo outbox.Event, start []keelwright.Option, opts ...keelwright.TxOption) (result keelwright.Result, events map[string]string) {
		store := b.open()
		defer store.Close()
		service := must(keelwright.Start(w.ctx, w.cluster.Service("vessel"), store, start...))
		defer service.Close()
		db := b.store.DB(service)
		w.eventually("the order commits", func() bool {
			var err error
			result, err = w.desk.Run(w.ctx, func(ctx context.Context) error {
				undone, err := db.BeginTx(ctx, nil)
				if err != nil {
					return err
				}
				return errors.Join(b.box.Add(ctx, undone, undo), undone.Rollback(), b.join(ctx, db, "order"))
			}, opts...)
			return err == nil || errors.Is(err, keelwright.ErrUnknown) && must(w.desk.Lookup(w.ctx, result.ID)) == keelwright.Committed
		})
		return result, b.events(3)
	}
	w.serve("vessel", b)()
	restore := b.copyTables()
	lost, first := book(outbox.Event{Topic: "booked", Key: "acme"}, nil)
	restore()
	stop, word := w.acceptLoss(b)
	w.lost()
	stop()
	if _, again := book(outbox.Event{Topic: "undone"}, []keelwright.Option{word}, keelwright.Repair("vessel", lost.ID)); !maps.Equal(first, again) {
		t.Errorf("the events were %v, and the repair has added %v", first, again)
	}
}

func TestAStepAddsEventsToAnOutboxInAnotherSchema(t *testing.T) {
	w := newWorld(t, time.Hour)
	b := &eventBooks{sqlBooks: newSQL(w, localdb.Postgres, false).(*sqlBooks), later: ",shared"}
	check(b.server.Create("shared"))
	b.db = must(b.server.Open("shared"))
	defer b.db.Close()
	b.box = must(outbox.OpenAs(w.ctx, b.db, "vessel"))
	defer w.serve("vessel", b)()
	w.eventually("the order is decided", func() bool {
		_, err := w.desk.Run(w.ctx, func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "vessel", []byte("order"))
			return err
		}, keelwright.Key("vessel", "order"))
		if err != nil && strings.Contains(err.Error(), "keelwright_outbox") {
			t.Fatal(err)
		}
		return err == nil
	})
	for id := range b.events(3) {
		if strings.HasPrefix(id, "-") {
			t.Errorf("the event %s has kept its provisional id", id)
		}
	}
}

// copyTables needs the service to be stopped.
func (b *eventBooks) copyTables() (restore func()) {
	tables := []string{"keelwright_claim", "keelwright_fence", "keelwright_floor", "keelwright_register"}
	if b.server.Kind != localdb.Postgres {
		tables = append(tables, "keelwright_work", "keelwright_copy")
	}
	check(b.server.Create("backup"))
	for _, table := range tables {
		must(b.db.Exec(`CREATE TABLE backup.` + table + ` AS SELECT * FROM ` + table))
	}
	return func() {
		must(b.db.Exec(`TRUNCATE keelwright_outbox`))
		for _, table := range tables {
			must(b.db.Exec(`TRUNCATE ` + table))
			must(b.db.Exec(`INSERT INTO ` + table + ` SELECT * FROM backup.` + table))
		}
	}
}
