package mysql_test

import (
	"errors"
	stdlog "log"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// This is the cause of report-2. If a server ever stops doing this, the guide's warning can go.
func TestAnAbortedPartIsInTheBinaryLogAndInNoTable(t *testing.T) {
	t.Parallel()
	pair, ctx, req := dialect.Pair(t), t.Context(), sqltest.Request(1, "never happened")
	db := pair.Database(t)
	store := db.Store()
	sqltest.Check(t, errors.Join(store.Prepare(ctx, req), store.Abort(ctx, req.Part)))
	db.WantTotal(0)
	pair.Promoted(db).WantTotal(0)
	files, err := filepath.Glob(filepath.Join(pair.Primary.DataDir(), "binlog.0*"))
	sqltest.Check(t, err)
	log, err := os.ReadFile(files[len(files)-1])
	sqltest.Check(t, err)
	_, after, logged := strings.Cut(string(log), sqltest.Row(req))
	if !logged || !strings.Contains(after, "XA ROLLBACK") {
		t.Errorf("the log has the aborted row: %t, and should have it with an XA ROLLBACK after it", logged)
	}
}

// The standby is the control, until it stops being a semi-synchronous one.
func TestOpenWarnsOfAnUnknownReaderOfTheBinaryLog(t *testing.T) {
	pair := dialect.Pair(t)
	db := pair.Database(t)
	warns := func() bool {
		log, err := os.CreateTemp(t.TempDir(), "")
		sqltest.Check(t, err)
		defer log.Close()
		defer stdlog.SetOutput(stdlog.Writer())
		stdlog.SetOutput(log) // where slog writes by default
		sqltest.Check(t, db.Store().(sqltest.Store).Close())
		said, err := os.ReadFile(log.Name())
		sqltest.Check(t, err)
		return strings.Contains(string(said), "change data capture")
	}
	if warns() {
		t.Error("Open has warned of a semi-synchronous standby")
	}
	db.Do(say(`SET GLOBAL rpl_semi_sync_master_enabled = OFF`))
	pair.Promoted(db).Do(say(`STOP SLAVE`), say(`SET GLOBAL rpl_semi_sync_slave_enabled = OFF`), say(`START SLAVE`))
	sqltest.Eventually(t, "Open warns", warns)
}
