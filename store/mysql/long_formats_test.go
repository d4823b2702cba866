package mysql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
)

func TestNoVoteIsGivenOnceAnotherProgramIsSeenToUseALongFormat(t *testing.T) {
	onlyMySQL(t, "such formats")
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	running := open(t, db.DSN, count)
	other, err := db.Conn(ctx)
	sqltest.Check(t, err)
	defer other.Close()
	n, held := uint32(0), 0
	commitAs := func(name string) {
		n++
		sqltest.Check(t, runLines(ctx, other, sqltest.Request(0, fmt.Sprintf("XA START %s\nINSERT INTO counts VALUES ('other %d', 1)\nXA END %[1]s\nXA PREPARE %[1]s\nXA COMMIT %[1]s", name, n))))
	}
	const forget = `TRUNCATE performance_schema.events_statements_summary_by_digest`
	commitAs(`',', 0x010000000000, 4294967295`)
	sqltest.Check(t, open(t, db.DSN, count).CheckFit(ctx)) // the control

	for _, format := range []string{"4294967296", "0x10000000000"} {
		for range 10 {
			n, held = n+1, held+1
			_, err := holdAny(t, running, n)
			sqltest.Check(t, err)
		}
		db.Do(forget)
		commitAs(`'a', 'b', ` + format)
		if _, err := holdAny(t, open(t, db.DSN, count), 1000+n); !strings.Contains(fmt.Sprint(err), "FLUSH BINARY LOGS") {
			t.Fatalf("at a store that has just been opened, a part got %v", err)
		}
		sqltest.Eventually(t, "the running store refuses too", func() bool { return running.CheckFit(ctx) != nil })
		db.Do(forget, `FLUSH BINARY LOGS`)
		sqltest.Eventually(t, "it takes work again", func() bool { return running.CheckFit(ctx) == nil })
	}
	db.Restart()
	if parts, err := db.Store().Held(ctx); err != nil || len(parts) != held {
		t.Errorf("after the remedy and a crash, %d of %d parts are held: %v", len(parts), held, err)
	}
}
