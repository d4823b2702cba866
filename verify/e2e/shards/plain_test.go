package shards

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// A plain request reaches whichever shard its URL does, and there a customer of another would seem to have no rows.
func TestAShardsDatabaseAnswersNoRequestThatHasNoKey(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind))
		read := func(mark func(context.Context) context.Context) error {
			db := b.stores[0].(interface {
				DB(*keelwright.Service) *sql.DB
			}).DB(b.served[0])
			defer db.Close()
			result := make(chan error, 1)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				result <- db.QueryRowContext(mark(r.Context()), `SELECT count(*) FROM deposits`).Scan(new(int))
			}))
			kwhttp.Install(server.Config, b.served[0])
			server.Start()
			defer server.Close()
			check(must(server.Client().Get(server.URL)).Body.Close())
			return <-result
		}
		b.add()
		check(read(context.WithoutCancel)) // a whole service has every row

		b.restart(0)
		if err := read(context.WithoutCancel); !errors.Is(err, keelwright.ErrInvalid) {
			t.Errorf("a shard answered a plain request with the error %v", err)
		}
		check(read(keelwright.Outside))
	})
}
