package sqltest

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// An Asker gives a database's password.
type Asker = func(context.Context) (string, error)

// APartIsFinishedAfterThePasswordHasChanged takes a function that opens a store with an [Asker].
func (d *Dialect) APartIsFinishedAfterThePasswordHasChanged(t *testing.T,
	openAsking func(ctx context.Context, dsn string, ask Asker) (Store, error)) {
	for _, source := range []string{"a file", "a function"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			db, ctx, req := d.AsService().Private(t), t.Context(), Request(1, "k")
			file, token := filepath.Join(t.TempDir(), "passwords"), new(atomic.Value)
			require := func(password string) {
				db.Do(fmt.Sprintf(`ALTER ROLE %s PASSWORD '%s'`, localdb.ServiceUser, password))
			}
			publish := func(password string) {
				token.Store(password)
				Check(t, os.WriteFile(file, []byte("*:*:*:*:"+password+"\n"), 0o600))
			}
			require("monday")
			publish("monday")
			rules := "local all " + localdb.ServiceUser + " scram-sha-256\nlocal all all trust\n"
			Check(t, os.WriteFile(filepath.Join(db.server.DataDir(), "pg_hba.conf"), []byte(rules), 0o600))
			db.Restart()

			var store Store
			var err error
			if source == "a file" {
				store, err = d.Open(ctx, db.DSN+"&passfile="+url.QueryEscape(file))
			} else {
				store, err = openAsking(ctx, db.DSN, func(context.Context) (string, error) { return token.Load().(string), nil })
			}
			Check(t, err)
			defer store.Close()
			Check(t, store.Prepare(ctx, req))

			require("tuesday")
			db.Restart()
			Eventually(t, "the old password is refused", func() bool {
				_, err := store.Held(ctx)
				return strings.Contains(fmt.Sprint(err), "28P01")
			})
			publish("tuesday")
			Eventually(t, "the part commits", func() bool { return store.Commit(ctx, req.Part) == nil })
			db.WantTotal(1)
			Eventually(t, "another part is held", func() bool { return store.Prepare(ctx, Request(2, "l")) == nil })
		})
	}
}
