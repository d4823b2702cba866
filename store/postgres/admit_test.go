package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// A handler guards "count, then insert" with an advisory lock, which is right in a database of its own. In a
// joined call the lock for the session ends before the insert can be seen.
func TestAJoinedCallKeepsAnAdvisoryLockUntilTheOutcome(t *testing.T) {
	for _, lock := range []string{"pg_advisory_xact_lock", "pg_advisory_lock", "lock_vessel"} { // the first is a control
		t.Run(lock, func(t *testing.T) {
			outside, cluster := dialect.Database(t), keelwrighttest.New(t)
			outside.Do(`CREATE TABLE bookings (vessel int)`, `CREATE FUNCTION lock_vessel(n int) RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(n)'`)
			db := serve(t, cluster, outside.DSN)

			bookTheOnlySlot := func(ctx context.Context) error {
				conn, err := db.Conn(ctx)
				if err != nil {
					return err
				}
				defer conn.Close()
				tx, err := conn.BeginTx(ctx, nil)
				if err != nil {
					return err
				}
				defer conn.ExecContext(ctx, `SELECT pg_advisory_unlock_all()`)
				defer tx.Rollback()
				if _, err := tx.Exec(`SELECT ` + lock + `(1)`); err != nil {
					return err
				}
				var sold int
				if err := tx.QueryRow(`SELECT count(*) FROM bookings`).Scan(&sold); err != nil || sold > 0 {
					return errors.Join(err, errors.New("sold out"))
				}
				_, err = tx.Exec(`INSERT INTO bookings VALUES (1)`)
				return errors.Join(err, tx.Commit())
			}
			client := cluster.Client()
			book := func() error { return bookTheOnlySlot(t.Context()) }
			if err := errors.Join(book(), book()); outside.Number(`SELECT count(*) FROM bookings`) != 1 {
				t.Fatalf("outside a transaction: %v", err)
			}
			outside.Do(`DELETE FROM bookings`)

			// The second booking comes while the first is calling some other service.
			_, _ = client.Run(t.Context(), func(ctx context.Context) error {
				err := bookTheOnlySlot(ctx)
				_, _ = client.Run(t.Context(), bookTheOnlySlot, keelwright.ReadYourWrites())
				return err
			}, keelwright.ReadYourWrites())
			if n := outside.Number(`SELECT count(*) FROM bookings`); n > 1 || n == 0 && lock == "pg_advisory_xact_lock" {
				t.Errorf("a vessel with 1 slot has %d bookings", n)
			}
		})
	}
}

// docs/guides/joining.md says that asking for more than READ COMMITTED is an error. Here the service's role asks for it.
func TestAJoinedCallDoesNotGetLessIsolationThanItsRole(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	role := "strict_" + outside.Name()
	outside.Do(`CREATE ROLE `+role+` LOGIN SUPERUSER`, `ALTER ROLE `+role+` SET default_transaction_isolation = serializable`)
	db := serve(t, cluster, outside.DSN+"&user="+role)
	var plain, joined string
	sqltest.Check(t, db.QueryRow(`SHOW transaction_isolation`).Scan(&plain))
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		return db.QueryRowContext(ctx, `SHOW transaction_isolation`).Scan(&joined)
	})
	if err == nil && joined != plain {
		t.Errorf("the pool's statements are %s, and a joined one was %s with no error", plain, joined)
	}
}

// docs/guides/joining.md says that a SET for the session fails, and aborts the try. One that gets through is
// undone at the application's next commit. sqlc begins each statement with a comment.
func TestAJoinedCallDoesNotLoseASessionSettingInSilence(t *testing.T) {
	for name, statement := range map[string]string{
		"control":        "SET search_path = %s",
		"comment":        "-- name: UseTenant :exec\nSET search_path = %s",
		"second":         "SELECT 1; SET search_path = %s",
		"other boolean":  "SELECT set_config('search_path', '%s', 'f')",
		"nested comment": "/* a /* b */ ' */ SET search_path = %s",
		"block":          "DO $$ BEGIN SET search_path = %s; END $$",
		"view":           "UPDATE pg_settings SET setting = '%s' WHERE name = 'search_path'",
		"routine":        "SELECT enter('%s')",
		"trigger":        "INSERT INTO visits VALUES ('%s')",
		"built":          "DO $$ BEGIN EXECUTE concat('SET search_path = ', '%s'); END $$",
	} {
		t.Run(name, func(t *testing.T) {
			if name == "built" {
				knownbug.Fails(t, "sql-10")
			}
			shared, tenant, cluster := dialect.Database(t), dialect.Database(t), keelwrighttest.New(t)
			db := serve(t, cluster, shared.DSN)
			shared.Do(`CREATE FUNCTION use_schema(name text) RETURNS text RETURN set_config('search_path', name, false)`,
				`CREATE FUNCTION enter(tenant text) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM use_schema(tenant); END'`,
				`CREATE FUNCTION visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM enter(NEW.tenant); RETURN NEW; END'`,
				`CREATE TABLE visits (tenant text)`, `CREATE TRIGGER visit BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION visit()`)
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				conn, err := db.Conn(ctx)
				if err != nil {
					return err
				}
				defer conn.Close()
				if _, err := conn.ExecContext(ctx, fmt.Sprintf(statement, tenant.Name())); err != nil {
					return err
				}
				for _, key := range []string{"a", "b"} {
					tx, err := conn.BeginTx(ctx, nil)
					if err != nil {
						return err
					}
					_, err = tx.Exec(`INSERT INTO counts VALUES ($1, 1)`, key)
					if err := errors.Join(err, tx.Commit()); err != nil {
						return err
					}
				}
				return nil
			}, keelwright.ReadYourWrites())
			if n := shared.Number(`SELECT count(*) FROM counts`); n != 0 {
				t.Errorf("Run returned %v, and %d of the tenant's 2 rows went to another schema", err, n)
			}
		})
	}
}

func TestAJoinedCallIsNotRefusedForWhatOnlyLooksLikeASetting(t *testing.T) {
	outside, cluster := dialect.Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION enter_locally(tenant text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		UPDATE counts SET n = 1; PERFORM set_config('app.tenant', tenant, true); END $$`)
	db := serve(t, cluster, outside.DSN)
	_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) (all error) {
		for _, statement := range []string{
			"INSERT INTO counts VALUES ('a; set x', 1) ON CONFLICT (k) DO UPDATE\nSET n = 2",
			`SELECT $q$; SET x = pg_advisory_lock(1) $q$, E'\'; SET x' -- ; SET x`,
			`SELECT set_config('app.tenant', coalesce('a', 'b'), TRUE), coalesce(NULL, false)`,
			`SELECT enter_locally('acme')`,
			`/* SET x */ SET LOCAL app.tenant = 'acme'`,
		} {
			_, err := db.ExecContext(ctx, statement)
			all = errors.Join(all, err)
		}
		return all
	})
	sqltest.Check(t, err)
}
