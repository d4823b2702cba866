package mysql_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// The standby stops being a semi-synchronous one, and so stands for a reader that may ignore XA ROLLBACK.
func TestAnUnknownReaderOfTheBinaryLogIsSentNoAbortedRow(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "report-2")
	pair, ctx, req := dialect.Pair(t), t.Context(), sqltest.Request(1, "never happened")
	db := pair.Database(t)
	db.Do(say(`SET GLOBAL rpl_semi_sync_master_enabled = OFF`))
	pair.Promoted(db).Do(say(`STOP SLAVE`), say(`SET GLOBAL rpl_semi_sync_slave_enabled = OFF`), say(`START SLAVE`))
	store, err := dialect.Open(ctx, db.DSN)
	if err != nil && strings.Contains(err.Error(), "binary log") {
		return // to refuse such a reader would be right too
	}
	sqltest.Check(t, err)
	defer store.Close()
	sqltest.Check(t, errors.Join(store.Prepare(ctx, req), store.Abort(ctx, req.Part)))
	files, err := filepath.Glob(filepath.Join(pair.Primary.DataDir(), "binlog.0*"))
	sqltest.Check(t, err)
	log, err := os.ReadFile(files[len(files)-1])
	sqltest.Check(t, err)
	if strings.Contains(string(log), sqltest.Row(req)) {
		t.Error("the binary log has the aborted row")
	}
}
