package mysql_test

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
	"github.com/keelwright/keelwright/store/mysql"
)

// A handler guards "insert if there is none" with a named lock, which is right in a database of its own. The second
// booking comes while the first is calling some other service.
func TestAJoinedCallKeepsANamedLockUntilTheOutcome(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	db := serve(t, cluster, outside.DSN)
	book := func(ctx context.Context, customer string) error {
		conn, err := db.Conn(ctx)
		if err != nil {
			return err
		}
		defer conn.Close()
		var locked bool
		if err := conn.QueryRowContext(ctx, `SELECT GET_LOCK('the only slot', 0)`).Scan(&locked); err != nil || !locked {
			return errors.Join(err, errors.New("busy"))
		}
		defer conn.ExecContext(ctx, `DO RELEASE_LOCK('the only slot')`)
		var sold int
		if err := conn.QueryRowContext(ctx, `SELECT COUNT(*) FROM counts`).Scan(&sold); err != nil || sold > 0 {
			return errors.Join(err, errors.New("sold out"))
		}
		_, err = conn.ExecContext(ctx, `INSERT INTO counts VALUES (?, 1)`, customer)
		return err
	}
	if err := errors.Join(book(keelwright.Outside(t.Context()), "a"), book(keelwright.Outside(t.Context()), "b")); outside.Number(`SELECT COUNT(*) FROM counts`) != 1 {
		t.Fatalf("outside a transaction: %v", err)
	}
	outside.Do(`DELETE FROM counts`)
	client := cluster.Client()
	_, _ = client.Run(t.Context(), func(ctx context.Context) error {
		err := book(ctx, "a")
		_, _ = client.Run(t.Context(), func(ctx context.Context) error { return book(ctx, "b") }, keelwright.ReadYourWrites())
		return err
	}, keelwright.ReadYourWrites())
	if n := outside.Number(`SELECT COUNT(*) FROM counts`); n > 1 {
		t.Errorf("a vessel with 1 slot has %d bookings", n)
	}
}

// docs/guides/joining.md says that "locks are held until the outcome". A booking checks under a shared lock that its
// voyage is open. Another transaction closes the voyage, and then counts its bookings for the manifest.
func TestAJoinedCallKeepsASharedLockUntilTheOutcome(t *testing.T) {
	dialect := dialect.Apart(t)
	const isClosed = `SELECT closed FROM voyages WHERE id = 1 `
	for name, check := range map[string]string{
		"control":                              isClosed + "FOR UPDATE",
		"LOCK IN SHARE MODE":                   isClosed + "LOCK IN SHARE MODE",
		"FOR SHARE":                            isClosed + either("LOCK IN SHARE MODE NOWAIT", "FOR /* a while */ SHARE"),
		"in a procedure":                       "CALL is_closed",
		"in a procedure, with other accents":   "CALL ïs_cloßéd",
		"in a procedure, with Latin-1 accents": "CALL is_clos\xe9d",
		"in a trigger":                         "INSERT INTO inquiries VALUES (1) RETURNING 0",
		"in a new procedure":                   "CALL made_later()",
		"built":                                "EXECUTE IMMEDIATE '" + isClosed + "LOCK IN SHARE MODE'",
		"in a view":                            "SELECT closed FROM closing",
		"in a trigger, with a modifier":        "INSERT LOW_PRIORITY inquiries VALUES (1) RETURNING 0",
		"in another database":                  "CALL elsewhere.is_closed()",
		"in a procedure made during the work":  "CALL made_last()",
		"in a hidden procedure":                "CALL is_closed",
		"in a hidden trigger":                  "INSERT INTO inquiries VALUES (1) RETURNING 0",
		"in a hidden trigger elsewhere":        "INSERT INTO elsewhere.inquiries VALUES (1) RETURNING 0",
		"in a hidden view":                     "SELECT closed FROM closing",
		"in a view that only a definer sees":   "CALL ask()",
		"built as it runs":                     "EXECUTE IMMEDIATE CONCAT('" + isClosed + "LOCK IN ', REVERSE('ERAHS'), ' MODE')",

		"in a new procedure, at the default level": "CALL made_later()",
	} {
		if !understood(check) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			outside, other, cluster := dialect.Database(t), dialect.Database(t), keelwrighttest.New(t)
			outside.Do(`CREATE TABLE voyages (id INT PRIMARY KEY, closed BOOL)`, `INSERT INTO voyages VALUES (1, FALSE)`, `CREATE TABLE bookings (voyage INT)`,
				`CREATE PROCEDURE is_closed() `+isClosed+`LOCK IN SHARE MODE`, `CREATE TABLE inquiries (voyage INT)`,
				`CREATE TRIGGER inquire BEFORE INSERT ON inquiries FOR EACH ROW SET NEW.voyage = (`+isClosed+`LOCK IN SHARE MODE)`,
				`CREATE FUNCTION has_closed() RETURNS BOOL RETURN (`+isClosed+`LOCK IN SHARE MODE)`, `CREATE VIEW closing AS SELECT has_closed() AS closed`)
			other.Do(`CREATE PROCEDURE is_closed() CALL ` + outside.Name() + `.is_closed()`)
			check, dsn := strings.Replace(check, "elsewhere", other.Name(), 1), outside.DSN
			if strings.Contains(name, "hidden") {
				other.Do(`CREATE TABLE inquiries (voyage INT)`, `CREATE TRIGGER inquire BEFORE INSERT ON inquiries FOR EACH ROW SET NEW.voyage = `+outside.Name()+`.has_closed()`)
				dsn = asUser(outside, outside.Name(), append(requiredGrants(outside), "INSERT, SELECT ON "+other.Name()+".*")...)
			}
			if strings.Contains(name, "definer") {
				other.Do(`CREATE VIEW secret AS SELECT closed FROM ` + outside.Name() + `.closing`)
				outside.Do(`CREATE PROCEDURE ask() SELECT closed FROM ` + other.Name() + `.secret`)
				dsn = asUser(outside, outside.Name(), requiredGrants(outside)...)
			}
			if !strings.HasSuffix(name, "default level") {
				dsn += atLevel("READ-COMMITTED")
			}
			if strings.Contains(name, "Latin-1") {
				dsn += "&charset=latin1"
			}
			db, vote := serve(t, cluster, dsn), make(chan struct{})
			cluster.Serve(slowWorker{other.Store().(keelwright.WorkStore), vote}, "billing")

			outside.Do(`CREATE PROCEDURE made_later() CALL is_closed()`)
			client := cluster.Client()
			booked := sqltest.Go(func() error {
				_, err := client.Run(t.Context(), func(ctx context.Context) error {
					if strings.HasSuffix(name, "during the work") {
						_, err := db.ExecContext(ctx, `DO 0`)
						_, madeErr := outside.Exec(`CREATE PROCEDURE IF NOT EXISTS made_last() CALL is_closed()`)
						sqltest.Check(t, errors.Join(err, madeErr))
					}
					var closed bool
					if err := db.QueryRowContext(ctx, check).Scan(&closed); err != nil || closed {
						return errors.Join(err, errors.New("no booking"))
					}
					_, err := db.ExecContext(ctx, `INSERT INTO bookings VALUES (1)`)
					_, stepErr := keelwright.Step(ctx, "billing", []byte("k"))
					return errors.Join(err, stepErr)
				}, keelwright.ReadYourWrites())
				return err
			})
			watcher := outside.Store()
			sqltest.Eventually(t, "the booking is held, or has failed", func() bool {
				held, _ := watcher.Held(t.Context())
				return len(held) > 0 || len(booked) > 0
			})
			time.AfterFunc(300*time.Millisecond, func() { close(vote) })
			outside.Do(`UPDATE voyages SET closed = TRUE`) // waits for the lock
			manifest := outside.Number(`SELECT COUNT(*) FROM bookings`)
			if err := <-booked; err != nil && name == "control" {
				t.Fatal(err)
			} else if err != nil {
				t.Logf("the booking was not made: %v", err)
			}
			if n := outside.Number(`SELECT COUNT(*) FROM bookings`); n != manifest {
				t.Errorf("the voyage was closed with %d bookings, and has %d", manifest, n)
			}
		})
	}
}

// slowWorker is a service whose work votes when it is told to.
type slowWorker struct {
	keelwright.WorkStore
	vote chan struct{}
}

func (s slowWorker) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	work, err := s.WorkStore.Begin(ctx, service, info)
	return slowWork{work, s.vote}, err
}

type slowWork struct {
	keelwright.Work
	vote chan struct{}
}

func (w slowWork) Prepare(ctx context.Context, req keelwright.Request) error {
	<-w.vote
	return w.Work.Prepare(ctx, req)
}

// InnoDB recovers a prepared transaction from its undo log, which has only the rows that it wrote. In the control the row is written.
func TestAJoinedCallKeepsItsRowLocksAcrossARestart(t *testing.T) {
	dialect := dialect.Apart(t)
	const write, read = `UPDATE voyages SET n = n + 1`, `SELECT n FROM voyages FOR UPDATE`
	for _, rival := range []string{"control", "another part", "another part, after a write that changed nothing", "its own pool"} {
		t.Run(rival, func(t *testing.T) {
			lock := read
			if rival == "control" {
				lock = write
			} else if strings.HasSuffix(rival, "nothing") {
				lock = `INSERT INTO voyages VALUES (1, 0) ON DUPLICATE KEY UPDATE n = n`
			}
			outside, ctx := dialect.Database(t), t.Context()
			outside.Do(`CREATE TABLE voyages (id INT PRIMARY KEY, n INT)`, `INSERT INTO voyages VALUES (1, 0)`)
			sell := func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
				_, err := tx.ExecContext(ctx, lock)
				return errors.Join(err, count(ctx, tx, req))
			}
			first, second := sqltest.Request(1, "a"), sqltest.Request(2, "b")
			work, err := open(t, outside.DSN, sell).Begin(ctx, "yard", keelwright.WorkInfo{})
			sqltest.Check(t, err)
			joined, err := sqlwork.NewGuest(ctx, nil, work)
			sqltest.Check(t, err)
			sqltest.Check(t, joined.Run(lock, func(ctx context.Context, conn *sql.Conn) error {
				_, err := conn.ExecContext(ctx, lock)
				return err
			}))
			sqltest.Check(t, work.Prepare(ctx, first))
			bystander := open(t, outside.DSN, count)
			sqltest.Check(t, errors.Join(bystander.Prepare(ctx, second), bystander.Abort(ctx, second.Part)))
			time.Sleep(time.Second) // the server's lives are told apart by the second in which they began

			outside.Restart()
			store := open(t, outside.DSN, sell)
			if rival == "its own pool" {
				pool := store.DB(nil)
				defer pool.Close()
				waiting, cancel := context.WithTimeout(keelwright.Outside(ctx), 300*time.Millisecond)
				defer cancel()
				if _, err := pool.ExecContext(waiting, read); err == nil {
					t.Error("while the first part is held, its row is free")
				}
				defer func() { sqltest.Check(t, pool.QueryRowContext(keelwright.Outside(ctx), read).Scan(new(int))) }()
			} else if err := store.Prepare(ctx, second); !errors.Is(err, keelwright.ErrConflict) {
				t.Errorf("while the first part is held, the second's vote is %v", err)
			}
			sqltest.Check(t, errors.Join(store.Prepare(ctx, first), store.Commit(ctx, first.Part), store.Prepare(ctx, second), store.Abort(ctx, second.Part)))
		})
	}
}

// holdAs prepares a script as a handler's part, under either kind of name, or as a step.
func holdAs(ctx context.Context, way string, store *mysql.Store, req keelwright.Request) error {
	switch way {
	case "a handler":
		return store.Prepare(ctx, req)
	case "a handler with a long roster":
		return store.Prepare(ctx, copied(req))
	}
	work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{Client: way})
	if err != nil {
		return err
	}
	if err := work.Call(ctx, req); err != nil {
		work.Discard()
		return err
	}
	return work.Prepare(ctx, req)
}

func TestAHandlersLockLastsUntilTheOutcomeOrIsRefused(t *testing.T) {
	const read = `SELECT n INTO @n FROM counts WHERE k = "voyage" `
	for name, statement := range map[string]string{
		"control":            read + "FOR UPDATE",
		"LOCK IN SHARE MODE": read + "LOCK IN SHARE MODE",
		"FOR SHARE":          read + either("LOCK IN SHARE MODE NOWAIT", "FOR SHARE"),
		"in a procedure":     "CALL look()",
		"built as it runs":   "CALL build()",
	} {
		t.Run(name, func(t *testing.T) {
			for _, way := range []string{"a handler", "a step"} {
				db, req := dialect.Database(t), sqltest.Request(1, statement)
				db.Do(`INSERT INTO counts VALUES ('voyage', 1)`, `CREATE PROCEDURE look() `+read+`LOCK IN SHARE MODE`,
					`CREATE PROCEDURE build() `+built(`CONCAT('`+read+`LOCK IN ', REVERSE('ERAHS'), ' MODE')`))
				req.Payload = append(req.Payload, "\nINSERT INTO counts VALUES ('booking', 1)"...)
				store := open(t, db.DSN, runLines)
				err := holdAs(t.Context(), way, store, req)
				if way == "a step" && errors.Is(err, keelwright.ErrConflict) { // as its client would
					err = holdAs(t.Context(), way, store, req)
				}
				if err != nil {
					if name == "control" || name == "built as it runs" || !strings.Contains(err.Error(), "FOR UPDATE") {
						t.Errorf("%s got %v", way, err)
					}
					continue
				}
				if _, err := db.Exec(`SELECT n FROM counts WHERE k = 'voyage' FOR UPDATE NOWAIT`); err == nil {
					t.Errorf("%s has voted, and its row is free", way)
				}
				sqltest.Check(t, store.Abort(t.Context(), req.Part))
			}
		})
	}
}

// In the control the held part has only written, and so has lost no lock.
func TestAHandlerKeepsARowThatItOnlyLockedAcrossARestart(t *testing.T) {
	dialect, ctx := dialect.Apart(t), t.Context()
	const lock, book = "SELECT n INTO @n FROM counts WHERE k = 'voyage' FOR UPDATE\n", "INSERT INTO counts VALUES ('booking', 1)"
	dbs := map[string]*sqltest.Database{}
	for _, way := range []string{"control", "a handler", "a handler with a long roster", "a step", "a step whose write changes nothing"} {
		db, script := dialect.Database(t), lock+book
		if strings.HasSuffix(way, "nothing") {
			script = "UPDATE counts SET n = n\n" + book
		}
		if dbs[way] = db; way == "control" {
			script = book
		}
		db.Do(`INSERT INTO counts VALUES ('voyage', 1)`)
		sqltest.Check(t, holdAs(ctx, way, open(t, db.DSN, runLines), sqltest.Request(1, script)))
	}
	time.Sleep(time.Second) // the server's lives are told apart by the second in which they began
	dbs["control"].Restart()
	for way, db := range dbs {
		store, first, second := open(t, db.DSN, runLines), sqltest.Request(1, ""), sqltest.Request(2, lock)
		if err := store.Prepare(ctx, second); way == "control" && err != nil || way != "control" && !errors.Is(err, keelwright.ErrConflict) {
			t.Errorf("while the part of %s is held, another's vote is %v", way, err)
		}
		sqltest.Check(t, errors.Join(store.Commit(ctx, first.Part), store.Prepare(ctx, second), store.Abort(ctx, second.Part)))
	}
}

// This is a stated limit. The server frees a row that was only locked before any code of the store's runs, and does the same to
// the transaction of a plain XA client. A row that was written stays locked in both.
func TestAfterARestartAnotherProgramFindsAPartsRowsAsPlainXALeavesThem(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	db.Do(`INSERT INTO counts VALUES ('plain written', 0), ('plain locked', 0), ('part written', 0), ('part locked', 0)`)
	work := func(who string) string {
		return `UPDATE counts SET n = 1 WHERE k = '` + who + " written'\n" + `SELECT n INTO @n FROM counts WHERE k = '` + who + ` locked' FOR UPDATE`
	}
	plain, err := db.Conn(ctx)
	sqltest.Check(t, err)
	defer plain.Close()
	sqltest.Check(t, runLines(ctx, plain, sqltest.Request(0, "XA START 'plain'\n"+work("plain")+"\nXA END 'plain'\nXA PREPARE 'plain'")))
	sqltest.Check(t, open(t, db.DSN, runLines).Prepare(ctx, sqltest.Request(1, work("part"))))
	isLocked := func(key string) bool {
		_, err := db.Exec(`SELECT n FROM counts WHERE k = ? FOR UPDATE NOWAIT`, key)
		return err != nil
	}
	if !isLocked("part written") || !isLocked("part locked") {
		t.Fatal("a row of a held part is free")
	}
	db.Restart()
	if !isLocked("part written") {
		t.Error("a row that the part wrote is free")
	}
	if ours, theirs := isLocked("part locked"), isLocked("plain locked"); ours != theirs {
		t.Errorf("whether a row that was only locked still is, is %v for the part, and %v for plain XA", ours, theirs)
	}
}
