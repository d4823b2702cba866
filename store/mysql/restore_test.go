package mysql_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
)

func TestNoVoteFollowsARestore(t *testing.T) {
	dialect.Apart(t).NoVoteFollowsARestore(t, sqltest.ByTruncating, sqltest.ByDropping, sqltest.ByRenaming)
}

func wantUnseenRestoresRefused(t *testing.T, db *sqltest.Database) {
	t.Helper()
	backup := db.Backup()
	for _, way := range []string{sqltest.ByDeleting, sqltest.ByReplacing} {
		if err := backup.Restore(way); !strings.Contains(fmt.Sprint(err), "use TRUNCATE") {
			t.Errorf("%s: %v, want a refusal that says what to do", way, err)
		}
	}
}

func TestARestoreThatNoServiceWouldNoticeIsRefused(t *testing.T) {
	db := dialect.AsService().Database(t)
	db.Store()
	wantUnseenRestoresRefused(t, db)
}

// A replica that opened the tables at format 4 holds a part all along. The server has a binary log, and at first does
// not let the service's user make a trigger.
func TestTablesOfFormat4AreMigratedWhileAPartIsHeld(t *testing.T) {
	db := dialect.AsService().Apart(t, "log_bin=binlog", "sync_binlog=1").Database(t)
	running, ctx, held := db.Store(), t.Context(), sqltest.Request(1, "k")
	db.Do(`DROP TRIGGER keelwright_format_kept`, `UPDATE keelwright_format SET version = 4`,
		`SET GLOBAL log_bin_trust_function_creators = OFF`)
	sqltest.Check(t, running.Prepare(ctx, held))

	db.Do(wantRefusal(t, db.DSN, "log_bin_trust_function_creators = ON")...)
	db.Store()
	if version := db.Number(`SELECT version FROM keelwright_format`); version != 5 {
		t.Errorf("the tables have format %d", version)
	}
	db.Do(`SET GLOBAL log_bin_trust_function_creators = OFF`) // which was needed only once
	db.Store()
	next := sqltest.Request(2, "k")
	sqltest.Check(t, running.Commit(ctx, held.Part))
	sqltest.Check(t, errors.Join(running.Prepare(ctx, next), running.Commit(ctx, next.Part)))
	db.WantTotal(2)
	wantUnseenRestoresRefused(t, db)
}

func TestAnAdministratorMayMakeTheTablesAndTheirTrigger(t *testing.T) {
	settings := []string{"log_bin=binlog", "sync_binlog=1", "log_bin_trust_function_creators=OFF"}
	db := dialect.AsService().Apart(t, settings...).Database(t)
	wantRefusal(t, db.DSN, "mysql.Schema")
	db.Do(strings.Split(mysql.Schema, ";")...)
	db.Store()
	wantUnseenRestoresRefused(t, db)
}

func TestOpenPutsTheTriggerBackAfterARestore(t *testing.T) {
	for _, way := range []string{sqltest.ByDropping, sqltest.ByRenaming} {
		db := dialect.AsService().Database(t)
		sqltest.Check(t, db.Store().(sqltest.Store).Close())
		sqltest.Check(t, db.Backup().Restore(way))
		db.Do(`DROP DATABASE ` + db.Name() + `_backup`)
		db.Store()
		wantUnseenRestoresRefused(t, db)
	}
}

func TestARefusedStoreTakesNoStatement(t *testing.T) {
	dialect.ARefusedStoreTakesNoStatement(t, mysql.OpenDB)
}

func TestAFirstStatementAwaitsTheVerdict(t *testing.T) {
	dialect.AFirstStatementAwaitsTheVerdict(t, mysql.OpenDB)
}
