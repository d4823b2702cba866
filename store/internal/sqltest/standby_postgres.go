package sqltest

import (
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
)

// NoVoteRestsOnAStandbyThatDoesNotSync is for PostgreSQL, whose standby then still tells its primary that it has.
func (d *Dialect) NoVoteRestsOnAStandbyThatDoesNotSync(t *testing.T) {
	t.Parallel()
	pair, ctx := d.Pair(t), t.Context()
	db := pair.Database(t)
	standby, store := pair.Promoted(db), db.Store()
	setFsync := func(value string) {
		standby.Do(`ALTER SYSTEM SET fsync = `+value, `SELECT pg_reload_conf()`)
		Eventually(t, "the standby has reloaded", func() bool { return standby.Number(`SELECT (current_setting('fsync') = '`+value+`')::int`) == 1 })
	}
	wantRefusal := func(call string, err error, why string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("%s = %v, want it to say %q", call, err, why)
		}
	}
	db.Do(`INSERT INTO keelwright_standby VALUES ('` + pair.Primary.Dir + `:5432'), ('no port')`)
	held := Request(1, "a")
	Check(t, store.Prepare(ctx, held)) // the control

	setFsync("off")
	wantRefusal("Prepare", store.Prepare(ctx, Request(2, "b")), "fsync off")
	wantRefusal("a later Prepare", store.Prepare(ctx, Request(3, "c")), "fsync off")
	_, err := db.Store().Recover(ctx, Request(2, "b").Part, ballot)
	wantRefusal("another replica's Recover", err, "fsync off")
	wantRefusal("Commit", store.Commit(ctx, held.Part), "fsync off")
	work, err := db.Store().(workMethods).Begin(ctx, held.Service, keelwright.WorkInfo{})
	Check(t, err)
	Check(t, work.Call(ctx, Request(4, "d")))
	wantRefusal("work's Prepare", work.Prepare(ctx, Request(4, "d")), "fsync off")

	setFsync("on")
	Check(t, store.Prepare(ctx, Request(5, "e")))
	if Holds(t, store, Request(3, "c").Part) {
		t.Error("a part was prepared although the store knew that its vote would fail")
	}

	db.Do(`DELETE FROM keelwright_standby`)
	_, err = d.Open(ctx, db.DSN)
	wantRefusal("Open", err, "INSERT INTO keelwright_standby")
	db.Do(`INSERT INTO keelwright_standby VALUES ('trusted')`)
	Check(t, db.Store().Prepare(ctx, Request(6, "f")))
}
