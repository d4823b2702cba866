package mysql_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
)

const stopDetaching = "SET GLOBAL xa_detach_on_prepare = OFF"

// The server's default crashes it under load. The control is a user who may turn that off for a session.
func TestAServerThatDetachesVotesIsRefused(t *testing.T) {
	onlyMySQL(t, "xa_detach_on_prepare")
	db, ctx := dialect.AsService().Apart(t, "xa_detach_on_prepare=ON").Database(t), t.Context()
	fixes := wantRefusal(t, db.DSN, stopDetaching)

	db.Do(`GRANT SESSION_VARIABLES_ADMIN ON *.* TO service_user@localhost`)
	control, req := db.Store(), sqltest.Request(1, "a")
	sqltest.Check(t, errors.Join(control.Prepare(ctx, req), control.Commit(ctx, req.Part)))

	db.Do(append(fixes, `REVOKE SESSION_VARIABLES_ADMIN ON *.* FROM service_user@localhost`)...)
	mended, req := db.Store(), sqltest.Request(2, "b")
	sqltest.Check(t, errors.Join(mended.Prepare(ctx, req), mended.Commit(ctx, req.Part)))
	db.WantTotal(2)
}

// The operator has changed the setting while the server ran, and not in its configuration.
func TestAServerThatDetachesVotesAfterARestartOnlyFinishesWhatIsHeld(t *testing.T) {
	onlyMySQL(t, "xa_detach_on_prepare")
	db, ctx := dialect.AsService().Apart(t).Database(t), t.Context()
	store, held, next := open(t, db.DSN, count), sqltest.Request(1, "a"), sqltest.Request(2, "b")
	sqltest.Check(t, store.Prepare(ctx, held))
	db.Restart("xa_detach_on_prepare=ON")
	sqltest.Eventually(t, "a vote gives the remedy", func() bool {
		err := store.Prepare(ctx, next)
		if err == nil {
			t.Fatal("the store voted prepared")
		}
		return strings.Contains(err.Error(), stopDetaching)
	})
	if prepared := db.Status("Com_xa_prepare"); prepared > 0 {
		t.Errorf("the server was asked to prepare %d transactions", prepared)
	}
	if err := store.CheckFit(ctx); !strings.Contains(fmt.Sprint(err), stopDetaching) {
		t.Errorf("CheckFit = %v, want the remedy", err)
	}
	sqltest.Eventually(t, "the held part commits", func() bool { return store.Commit(ctx, held.Part) == nil })

	db.Do(stopDetaching)
	sqltest.Eventually(t, "it takes work again", func() bool { return store.Prepare(ctx, next) == nil })
	sqltest.Check(t, errors.Join(store.Commit(ctx, next.Part), store.CheckFit(ctx)))
	db.WantTotal(2)
}
