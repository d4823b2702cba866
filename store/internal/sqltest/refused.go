package sqltest

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// ARefusedStoreTakesNoStatement exchanges a store's identity under its service. The control is everything before that.
func (d *Dialect) ARefusedStoreTakesNoStatement(t *testing.T, open OpenDB) {
	cluster, outside, ctx := keelwrighttest.New(t), d.AsService().Database(t), keelwright.Outside(t.Context())
	profile, err := os.ReadFile(cluster.ServiceProfile("vessel"))
	Check(t, err)
	db, service, err := open(ctx, outside.DSN, keelwright.WithProfile(profile))
	Check(t, err)
	defer db.Close()
	cluster.Await("vessel")
	const write = `UPDATE counts SET n = n + 1 WHERE k = 'k'`
	outside.Do(`INSERT INTO counts VALUES ('k', 0)`)
	exec := func(ctx context.Context) error {
		_, err := db.ExecContext(ctx, write)
		return err
	}
	prepared, err := db.PrepareContext(ctx, write)
	Check(t, err)
	uses := map[string]func() error{
		"a write": func() error { return exec(ctx) },
		"a read":  func() error { return db.QueryRowContext(ctx, `SELECT n FROM counts`).Scan(new(int)) },
		"Ping":    func() error { return db.PingContext(ctx) },
		"a prepared statement": func() error {
			_, err := prepared.ExecContext(ctx)
			return err
		},
	}
	joins := map[string]action{
		"Run's own statement": exec, "a joined call": serveJoined(t, service, exec),
	}
	for _, use := range uses {
		Check(t, use())
	}
	for _, join := range joins {
		_, err := cluster.Client().Run(t.Context(), join, keelwright.ReadYourWrites())
		Check(t, err)
	}
	begun, err := db.BeginTx(ctx, new(sql.TxOptions))
	Check(t, err)
	_, err = begun.ExecContext(ctx, `INSERT INTO counts VALUES ('late', 1)`)
	Check(t, err)
	uses["the commit of an earlier transaction"] = begun.Commit

	outside.Do(`UPDATE keelwright_floor SET below = ` + outside.bytes(sqlstore.IdentityRow(2)) +
		` WHERE series = ` + outside.bytes(sqlstore.IdentitySeries))
	if err := service.Wait(); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Fatalf("the service ended with %v", err)
	}
	for name, use := range uses {
		if err := use(); !errors.Is(err, keelwright.ErrWrongStore) {
			t.Errorf("%s returned %v, want ErrWrongStore", name, err)
		}
	}
	for name, join := range joins {
		_, err := cluster.Client().Run(t.Context(), join)
		named := err != nil && strings.Contains(err.Error(), keelwright.ErrWrongStore.Error())
		if !named || errors.Is(err, keelwright.ErrConflict) {
			t.Errorf("with %s, Run returned %v, want ErrWrongStore's text and no conflict", name, err)
		} else if name == "a joined call" && !strings.Contains(err.Error(), "503") {
			t.Errorf("Run returned %v, want the status 503", err)
		}
	}
	outside.WantTotal(4)
}

type action = func(context.Context) error

// AFirstStatementAwaitsTheVerdict starts a service on another database than its own, and writes at once, with the
// acceptors up and then down. The controls are its own database, and a service that was admitted before the outage.
func (d *Dialect) AFirstStatementAwaitsTheVerdict(t *testing.T, open OpenDB) {
	cluster, own, other := keelwrighttest.New(t), d.AsService().Database(t), d.AsService().Database(t)
	profile, err := os.ReadFile(cluster.ServiceProfile("vessel"))
	Check(t, err)
	start := func(dsn string) (*sql.DB, *keelwright.Service) {
		db, service, err := open(t.Context(), dsn, keelwright.WithProfile(profile))
		Check(t, err)
		t.Cleanup(func() { _ = db.Close() }) // which reports a refusal
		return db, service
	}
	write := func(db *sql.DB, key string, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(keelwright.Outside(t.Context()), patience)
		defer cancel()
		_, err := db.ExecContext(ctx, `INSERT INTO counts VALUES ('`+key+`', 1)`)
		return err
	}
	admitted, _ := start(own.DSN)
	Check(t, write(admitted, "first", time.Minute))
	wrong, _ := start(other.DSN)
	if err := write(wrong, "refused", time.Minute); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Errorf("a write to the wrong database returned %v, want ErrWrongStore", err)
	}

	for i := range 3 {
		cluster.StopAcceptor(i)
	}
	Check(t, write(admitted, "in an outage", time.Minute))
	wantUnchecked := func(err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "have not checked") {
			t.Errorf("a write with no verdict returned %v", err)
		}
	}
	wrong, service := start(other.DSN)
	wantUnchecked(write(wrong, "unchecked", 2500*time.Millisecond))
	Check(t, service.Close())
	wantUnchecked(write(wrong, "never checked", time.Minute))

	restarted, _ := start(own.DSN)
	waited := make(chan error, 1)
	go func() { waited <- write(restarted, "after the outage", time.Minute) }()
	for i := range 3 {
		cluster.StartAcceptor(i)
	}
	Check(t, <-waited)
	own.WantTotal(3)
	other.WantTotal(0)
}

// serveJoined serves some work over HTTP, and returns the function that calls it.
func serveJoined(t *testing.T, service *keelwright.Service, work action) action {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := kwhttp.Join(r, work); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	}))
	kwhttp.Install(server.Config, service)
	server.Start()
	t.Cleanup(server.Close)
	return func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)
		if err != nil {
			return err
		}
		response, err := kwhttp.Client("vessel").Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
}
