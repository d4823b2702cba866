package mysql_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

func wantError(t *testing.T, err error, says string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), says) {
		t.Fatalf("got %v, want an error that says %q", err, says)
	}
}

func commits(ctx context.Context, store *mysql.Store, n uint32) error {
	req := sqltest.Request(n, fmt.Sprint(n))
	if err := store.Prepare(ctx, req); err != nil {
		return errors.Join(err, store.Abort(ctx, req.Part))
	}
	return store.Commit(ctx, req.Part)
}

func TestAPartIsFinishedAfterThePasswordHasChanged(t *testing.T) {
	db, ctx, req := dialect.AsService().Apart(t).Database(t), t.Context(), sqltest.Request(1, "k")
	require := func(password string) {
		db.Do(fmt.Sprintf(`ALTER USER %s@localhost IDENTIFIED BY '%s'`, localdb.ServiceUser, password))
	}
	var token atomic.Value
	require("monday")
	token.Store("monday")
	store := open(t, db.DSN, count, mysql.WithPassword(func(context.Context) (string, error) { return token.Load().(string), nil }))
	sqltest.Check(t, store.Prepare(ctx, req))

	require("tuesday")
	db.Restart()
	sqltest.Eventually(t, "the old password is refused", func() bool {
		_, err := store.Held(ctx)
		return strings.Contains(fmt.Sprint(err), "Access denied")
	})
	token.Store("tuesday")
	sqltest.Eventually(t, "the part commits", func() bool { return store.Commit(ctx, req.Part) == nil })
	db.WantTotal(1)
	sqltest.Eventually(t, "another part is held", func() bool { return store.Prepare(ctx, sqltest.Request(2, "l")) == nil })

	failing := mysql.WithPassword(func(context.Context) (string, error) { return "", errors.New("the vault is sealed") })
	wantError(t, mysql.Check(ctx, db.DSN, failing), "the vault is sealed")
}

// finishesAndRefuses checks that a store which opens on an untested version commits a part that is held, and takes no other.
func finishesAndRefuses(t *testing.T, db *sqltest.Database, held uint32, says string) *mysql.Store {
	t.Helper()
	ctx, store, part := t.Context(), open(t, db.DSN, count), sqltest.Request(held, "").Part
	_, step := holdAny(t, store, 3*held+101)
	for _, err := range []error{store.Prepare(ctx, sqltest.Request(held+1000, "k")), step, store.CheckFit(ctx), mysql.Check(ctx, db.DSN)} {
		wantError(t, err, says)
	}
	sqltest.WantRecoveryBeside(t, store, part)
	sqltest.Eventually(t, "the held part commits", func() bool { return store.Commit(ctx, part) == nil })
	return store
}

// A MariaDB can be told to give any version. One of its own series is the control.
func TestAVersionThatHasNotBeenTestedGetsNoNewWorkAndItsPartsAreFinished(t *testing.T) {
	onlyMariaDB(t, "setting for its version")
	dialect := dialect.Apart(t, "version=10.11.99-MariaDB")
	db, unused, ctx := dialect.Database(t), dialect.Database(t), t.Context()
	running, versions := open(t, db.DSN, count), []string{"10.6.21-MariaDB", "10.1.1-MariaDB", "11.4.5-MariaDB-log"}
	for n := range versions {
		sqltest.Check(t, running.Prepare(ctx, sqltest.Request(uint32(n), fmt.Sprint(n))))
	}
	for n, version := range versions {
		db.Restart("version=" + version)
		sqltest.Eventually(t, "the running store refuses work", func() bool {
			return strings.Contains(fmt.Sprint(running.Prepare(ctx, sqltest.Request(50, "k"))), version)
		})
		finishesAndRefuses(t, db, uint32(n), version)
		wantRefusal(t, unused.DSN, version, "use MariaDB 10.11 or MySQL 8.0.33 to 9.6") // which can hold nothing
	}
	db.WantTotal(int64(len(versions)))
}

// This one is not parallel, since it changes what every store of the process accepts.
func TestAnOperatorCanAcceptALaterMySQL(t *testing.T) {
	onlyMySQL(t, "later series that may be accepted")
	db, ctx := dialect.Private(t), t.Context()
	earlier := open(t, db.DSN, count)
	sqltest.Check(t, errors.Join(earlier.Prepare(ctx, sqltest.Request(1, "k")), earlier.Close()))
	t.Cleanup(mysql.PretendTestedUpTo(5, 7))
	store := finishesAndRefuses(t, db, 1, "has not been tested")
	_, accept, _ := strings.Cut(store.CheckFit(ctx).Error(), "\t")
	db.Do(accept)
	sqltest.Check(t, errors.Join(mysql.Check(ctx, db.DSN), commits(ctx, store, 2)))
	db.WantTotal(2)
}

// asManaged has only the settings that can be changed while a server runs.
var asManaged = []string{"disabled_storage_engines=", "plugin_load=", "enforce_gtid_consistency=ON"}

// The table is newer than the transaction, so no survey could have shown it.
func TestWithoutDisabledEnginesNoWriteSurvivesAnAbort(t *testing.T) {
	onlyMySQL(t, "enforce_gtid_consistency")
	db, ctx := dialect.AsService().Apart(t, asManaged...).Database(t), t.Context()
	var engine string
	store := open(t, db.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
		db.Do(`CREATE TABLE notes (n INT NOT NULL) ENGINE = ` + engine)
		_, err := tx.ExecContext(ctx, `INSERT INTO notes VALUES (1)`)
		return err
	})
	for i, e := range []string{"MyISAM", "MEMORY", "CSV", "InnoDB"} {
		for kind := range 3 {
			engine = e
			part, err := holdAny(t, store, uint32(3*i+kind))
			if isRefused := strings.Contains(fmt.Sprint(err), "GTID consistency"); isRefused == (engine == "InnoDB") {
				t.Errorf("a write to %s got %v", engine, err)
			}
			sqltest.Check(t, store.Abort(ctx, part))
			if db.Number(`SELECT COUNT(*) FROM notes`) != 0 {
				t.Errorf("a write to %s survived its abort", engine)
			}
			db.Do(`DROP TABLE notes`)
		}
	}
	db.Do(`SET GLOBAL gtid_mode = IF(@@gtid_mode = 'ON', 'ON_PERMISSIVE', 'OFF')`, `SET GLOBAL enforce_gtid_consistency = OFF`)
	wantError(t, store.Prepare(ctx, sqltest.Request(50, "k")), "enforce_gtid_consistency = ON")
	db.Do(wantRefusal(t, db.DSN, "enforce_gtid_consistency")...)
	sqltest.Check(t, mysql.Check(ctx, db.DSN))
	db.Restart(append(asManaged, "skip_log_bin", "gtid_mode=OFF")...) // the server then checks nothing
	wantRefusal(t, db.DSN, "disabled_storage_engines = ARCHIVE")
}

// The server allows a temporary table of any engine, and warns that it cannot undo a write to it.
func TestATemporaryTableNeedsNoRepair(t *testing.T) {
	onlyMySQL(t, "enforce_gtid_consistency")
	db := dialect.Apart(t, asManaged...).Database(t)
	err := open(t, db.DSN, runLines).Prepare(t.Context(), sqltest.Request(1,
		"CREATE TEMPORARY TABLE notes (n INT) ENGINE = MEMORY\nINSERT INTO notes VALUES (1)\nSELECT missing FROM notes"))
	if wantError(t, err, "Unknown column"); errors.Is(err, mysql.ErrNotUndone) {
		t.Errorf("Prepare = %v", err)
	}
}

// The plugin comes when the statement is on its way. It has no standby, so the server gives up waiting and reports success.
func TestAPluginThatComesAtTheLastMomentIsNoticed(t *testing.T) {
	onlyMySQL(t, "plugin for that")
	db, ctx, n := dialect.AsService().Apart(t, asManaged...).Database(t), t.Context(), uint32(0)
	proxy, dsn := db.Proxy()
	store := open(t, dsn, count)
	plugins := []string{"source"}
	if db.Number(`SELECT VERSION() LIKE '8.%'`) == 1 {
		plugins = append(plugins, "master")
	}
	for _, plugin := range plugins {
		for _, statement := range []string{"XA PREPARE", "XA COMMIT"} {
			sqltest.Eventually(t, "a part commits with no plugin", func() bool { n++; return commits(ctx, store, n) == nil })
			n++
			req, caught := sqltest.Request(n, "k"), proxy.Catch(statement)
			answer := sqltest.Go(func() error {
				if err := store.Prepare(ctx, req); err != nil {
					return err
				}
				return store.Commit(ctx, req.Part)
			})
			sent, name := <-caught, "rpl_semi_sync_"+plugin
			db.Do(fmt.Sprintf(`INSTALL PLUGIN %s SONAME 'semisync_%s.so'`, name, plugin),
				fmt.Sprintf(`SET GLOBAL %s_timeout = 1, GLOBAL %[1]s_enabled = ON`, name))
			sent.Deliver()
			if <-answer == nil {
				t.Fatalf("%s counted, although no standby has it", statement)
			}
			if statement == "XA PREPARE" && db.Number(`SELECT COUNT(*) FROM keelwright_fence WHERE part = X'`+fmt.Sprintf("%x", sqlstore.Key(req.Part))+`'`) > 0 {
				t.Fatal("the part was voted for")
			}
			sqltest.Eventually(t, "the store names the setting", func() bool {
				_, err := store.Held(ctx)
				return strings.Contains(fmt.Sprint(err), name+"_enabled = OFF")
			})
			db.Do(`SET GLOBAL `+name+`_enabled = OFF`, `UNINSTALL PLUGIN `+name)
			sqltest.Eventually(t, "the part is finished", func() bool { return store.Commit(ctx, req.Part) == nil })
		}
	}
}

func TestCheckChangesNothingAndNamesTheGrantsOnTheTables(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	dsn := asUser(db, "clerk", requiredGrants(db)...)
	sqltest.Check(t, mysql.Check(ctx, dsn))
	if db.Number(`SELECT COUNT(*) FROM information_schema.tables WHERE table_name LIKE 'keelwright%'`) > 0 {
		t.Error("Check made tables")
	}
	db.Do(`REVOKE CREATE, DELETE, TRIGGER ON ` + db.Name() + `.* FROM clerk@localhost`)
	wantRefusal(t, dsn, "GRANT DELETE, CREATE ON", "GRANT TRIGGER ON", "keelwright database schema mysql")
	db.Do(strings.Split(mysql.Schema, ";")...)
	db.Do(wantRefusal(t, dsn, "GRANT DELETE ON")...)
	sqltest.Check(t, errors.Join(mysql.Check(ctx, dsn), commits(ctx, open(t, dsn, count), 1)))
}

func TestTablesFromADumpOfTheSchemaOpen(t *testing.T) {
	dialect.AsService().Apart(t).TablesFromADumpOfTheSchemaOpen(t)
}

func TestAStoreIsRefusedIfADumpLeftOutATablesRows(t *testing.T) {
	dialect.AsService().AStoreIsRefusedIfADumpLeftOutATablesRows(t,
		"keelwright_claim", "keelwright_fence", "keelwright_register")
}

func TestAStoreIsRefusedIfOneTableIsFromAnOlderDump(t *testing.T) {
	dialect.AsService().AStoreIsRefusedIfOneTableIsFromAnOlderDump(t,
		"keelwright_claim", "keelwright_fence", "keelwright_register")
}
