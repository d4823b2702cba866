package reserve_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// BenchmarkParts times the store alone. An operation is a part that takes from one of a million rows, chosen with
// a skew, and commits with a new row. On Linux it also reports the CPU time of the store's sessions.
func BenchmarkParts(b *testing.B) {
	server, err := localdb.New(localdb.Postgres, "shared_buffers=512MB", "max_wal_size=8GB")
	sqltest.Check(b, err)
	defer server.Close()
	db, err := server.Open("")
	sqltest.Check(b, err)
	defer db.Close()
	_, err = db.Exec(`CREATE TABLE stock (item bigint PRIMARY KEY, free bigint NOT NULL) WITH (fillfactor = 90);
		INSERT INTO stock SELECT generate_series(0, 999999), 1e9;
		CREATE TABLE ledger (tx text NOT NULL, item bigint NOT NULL);
		CREATE TABLE keyed_ledger (tx text PRIMARY KEY, item bigint NOT NULL);
		ANALYZE stock`)
	sqltest.Check(b, err)

	var (
		free   = &reserve.Counter{Table: "stock", Column: "free", Key: []string{"item"}}
		ledger = &reserve.Rows{Table: "ledger", Columns: []string{"tx", "item"}}
		keyed  = &reserve.Rows{Table: "keyed_ledger", Columns: []string{"tx", "item"}}
		claims = &reserve.Unique{Table: "keyed_ledger", Key: []string{"tx"}, Columns: []string{"item"}}
		custom = &reserve.Custom{Name: "take", Reserve: `UPDATE stock SET free = free - 1 WHERE item = $1 AND free > 0`,
			Confirm: `INSERT INTO ledger VALUES ($2, $1)`, Cancel: `UPDATE stock SET free = free + 1 WHERE item = $1`}
		serial atomic.Uint64
	)
	for _, way := range []struct {
		name string
		uses []reserve.Option
		need func(hold *reserve.Hold, tx string, item int64)
	}{
		{"take+insert", []reserve.Option{free, ledger}, func(h *reserve.Hold, tx string, item int64) { h.Take(free, 1, item); h.Insert(ledger, tx, item) }},
		{"take+keyed-insert", []reserve.Option{free, keyed}, func(h *reserve.Hold, tx string, item int64) { h.Take(free, 1, item); h.Insert(keyed, tx, item) }},
		{"take+claim", []reserve.Option{free, claims}, func(h *reserve.Hold, tx string, item int64) { h.Take(free, 1, item); h.Claim(claims, tx, item) }},
		{"custom", []reserve.Option{custom}, func(h *reserve.Hold, tx string, item int64) { h.Run(custom, item, tx) }},
	} {
		for _, callers := range []int{1, 16, 64, 256} {
			b.Run(fmt.Sprint(way.name, "/", callers), func(b *testing.B) {
				name := fmt.Sprint("bench", serial.Load())
				store, err := reserve.Open(b.Context(), server.DSN("")+"&application_name="+name, func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
					way.need(hold, req.Tx.String(), int64(binary.BigEndian.Uint64(req.Payload)))
					return nil
				}, way.uses...)
				sqltest.Check(b, err)
				defer store.Close()

				last := serial.Load() + uint64(b.N)
				group, ctx := errgroup.WithContext(b.Context())
				b.ResetTimer()
				for range callers {
					group.Go(func() (err error) {
						items := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, 999_999)
						for n := serial.Add(1); n <= last && err == nil; n = serial.Add(1) {
							req := benchRequest(n, items.Uint64())
							err = errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part))
						}
						return err
					})
				}
				sqltest.Check(b, group.Wait())
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "parts/s")
				var spent time.Duration
				sessions, err := db.Query(`SELECT pid FROM pg_stat_activity WHERE application_name = $1`, name)
				sqltest.Check(b, err)
				for pid := 0; sessions.Next(); {
					sqltest.Check(b, sessions.Scan(&pid))
					if process, err := procfs.NewProc(pid); err == nil {
						stat, err := process.Schedstat()
						sqltest.Check(b, err)
						spent += time.Duration(stat.RunningNanoseconds)
						b.ReportMetric(float64(spent.Microseconds())/float64(b.N), "server-µs/op")
					}
				}
				sqltest.Check(b, sessions.Err())
			})
		}
	}
}

// benchRequest has an id like a real one, in which all but the epoch is random.
func benchRequest(n, item uint64) keelwright.Request {
	req := keelwright.Request{Part: keelwright.Part{Service: "yard"}, Payload: binary.BigEndian.AppendUint64(nil, item), Roster: make([]byte, 70)}
	binary.BigEndian.PutUint32(req.Tx[8:], uint32(n/10_000))
	binary.BigEndian.PutUint64(req.Tx[12:], rand.Uint64())
	binary.BigEndian.PutUint64(req.Tx[20:], n)
	return req
}
