package mysql_test

import (
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// Each write but the controls' locks the voyage, and leaves it as it was.
func TestTheServiceWaitsForEachRowThatAWriteLockedAfterARestart(t *testing.T) {
	dialect, ctx := dialect.Apart(t), t.Context()
	const orSet, foundRows = " ON DUPLICATE KEY UPDATE n = 1", "&clientFoundRows=true"
	cases := []struct {
		write, settings string
		isControl       bool
	}{
		{"DELETE FROM counts WHERE k = 'booking'", "", true},
		{"INSERT INTO unused VALUES ('new', 1)" + orSet, foundRows, true},
		{"INSERT INTO counts VALUES ('booking', 1)" + orSet, foundRows, true},

		{"UPDATE counts SET n = 1", "", false},
		{"REPLACE INTO counts VALUES ('voyage', 1)", "", false},
		{"INSERT IGNORE INTO counts VALUES ('new', 1), ('voyage', 1)", "", false},
		{"INSERT INTO counts VALUES ('new', 1), ('voyage', 1)" + orSet, "", false},
		{"INSERT INTO counts VALUES ('booking', 1)" + orSet + "\nINSERT INTO counts VALUES ('voyage', 1)" + orSet, foundRows, false},
		{"DELETE a FROM counts a JOIN counts b ON b.k = 'voyage' WHERE a.k = 'booking'", "", false},
	}
	var afterwards []func()
	for _, c := range cases {
		for _, way := range []string{"a handler", "a step"} {
			db := dialect.Database(t)
			db.Do(`INSERT INTO counts VALUES ('booking', 0), ('voyage', 1)`, `CREATE TABLE unused LIKE counts`)
			store := open(t, db.DSN+c.settings, runLines)
			sqltest.Check(t, errors.Join(holdAs(ctx, way, store, sqltest.Request(1, c.write)), store.Close()))
			afterwards = append(afterwards, func() {
				store := open(t, db.DSN, runLines)
				defer store.Close()
				err := store.Prepare(ctx, sqltest.Request(2, "UPDATE counts SET n = 2 WHERE k = 'voyage'"))
				if c.isControl && err != nil || !c.isControl && !errors.Is(err, keelwright.ErrConflict) {
					t.Errorf("while the part of %s is held after %q%s, another's vote is %v", way, c.write, c.settings, err)
				}
			})
		}
	}
	time.Sleep(time.Second) // the server's lives are told apart by the second in which they began
	dialect.Database(t).Restart()
	for _, check := range afterwards {
		check()
	}
}
