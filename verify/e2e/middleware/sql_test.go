package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

// joining.md, of READ COMMITTED: "Asking for more is an error". Here the connection string asks. The handler sells a
// sailing's only slot. The control is the same handler, on the same pool, called outside a Keelwright transaction.
func TestAConnectionStringThatAsksForSerializableIsObeyedOrRefused(t *testing.T) {
	mariaDB := must(localdb.New(localdb.MariaDB))
	t.Cleanup(func() { check(mariaDB.CloseOrKeep(t.Failed())) })
	for _, c := range []struct {
		name    string
		server  *localdb.Server
		open    func(context.Context, string, ...keelwright.Option) (*sql.DB, *keelwright.Service, error)
		setting string
	}{
		{"MariaDB", mariaDB, mysql.OpenDB, "tx_isolation=%27SERIALIZABLE%27"},
		{"PostgreSQL", database, postgres.OpenDB, "default_transaction_isolation=serializable"},
	} {
		for _, mode := range []string{"control", "joined"} {
			t.Run(c.name+", "+mode, func(t *testing.T) {
				w, schema := newWorld(t, httpProtocol), fmt.Sprint("test", schemas.Add(1))
				check(c.server.Create(schema))
				plain := must(c.server.Open(schema))
				defer plain.Close()
				must(plain.Exec(`CREATE TABLE slots (sailing varchar(20))`))
				dsn := c.server.DSN(schema) + "?" + c.setting
				if strings.Contains(c.server.DSN(schema), "?") {
					dsn = c.server.DSN(schema) + "&" + c.setting
				}
				db, participant, err := c.open(t.Context(), dsn, keelwright.WithProfile(must(os.ReadFile(w.cluster.ServiceProfile("vessel")))))
				if err != nil && strings.Contains(err.Error(), "READ COMMITTED") {
					return // refused, which is safe
				}
				check(err)
				defer db.Close()
				w.cluster.Await("vessel")

				other := make(chan struct{})
				sell := w.dial(t, "vessel", w.listen(t, participant, func(ctx context.Context, _ string) error {
					tx, err := db.BeginTx(ctx, nil)
					if err != nil {
						return err
					}
					defer tx.Rollback()
					var sold int
					if err := tx.QueryRow(`SELECT count(*) FROM slots WHERE sailing = 'oslo'`).Scan(&sold); err != nil || sold > 0 {
						return errors.Join(err, errors.New("sold out"))
					}
					select { // so that the two customers overlap
					case other <- struct{}{}:
					case <-other:
					case <-time.After(time.Second):
					}
					if _, err := tx.Exec(`INSERT INTO slots VALUES ('oslo')`); err != nil {
						return err
					}
					return tx.Commit()
				}, func(string) {}))
				var customers sync.WaitGroup
				for range 2 {
					customers.Go(func() {
						if mode == "control" {
							_ = sell(outside, "")
						} else {
							_ = w.run(func(ctx context.Context) error { return sell(ctx, "") })
						}
					})
				}
				customers.Wait()
				var sold int
				if check(plain.QueryRow(`SELECT count(*) FROM slots`).Scan(&sold)); sold > 1 || sold == 0 && mode == "control" {
					t.Errorf("the only slot was sold %d times", sold)
				}
			})
		}
	}
}

// joining.md: "Locks are held until the outcome." The handler guards its check and its write with an advisory lock.
// A second customer comes while the first is still calling other services.
func TestAHandlersAdvisoryLockIsHeldUntilTheOutcome(t *testing.T) {
	for _, mode := range []string{"control", "joined"} {
		t.Run(mode, func(t *testing.T) {
			w, lock := newWorld(t, httpProtocol), schemas.Add(1)
			vessel := w.start("vessel", 1, func(ctx context.Context, db *sql.DB, order string) error {
				conn, err := db.Conn(ctx)
				if err != nil {
					return err
				}
				defer conn.Close()
				if _, err := conn.ExecContext(ctx, `SELECT pg_advisory_lock($1)`, lock); err != nil {
					return err
				}
				defer conn.ExecContext(ctx, `SELECT pg_advisory_unlock($1)`, lock)
				_, err = conn.ExecContext(ctx, `INSERT INTO orders (text) SELECT $1 WHERE NOT EXISTS (SELECT FROM orders)`, order)
				return err
			})
			if mode == "control" {
				check(errors.Join(vessel.call(outside, "ada"), vessel.call(outside, "bob")))
			} else {
				_ = w.run(func(ctx context.Context) error {
					err := vessel.call(ctx, "ada")
					_ = w.run(func(ctx context.Context) error { return vessel.call(ctx, "bob") })
					return err
				})
			}
			var n int
			if check(vessel.db.QueryRowContext(outside, `SELECT count(*) FROM orders`).Scan(&n)); n > 1 {
				t.Errorf("the only slot was sold %d times", n)
			}
		})
	}
}
