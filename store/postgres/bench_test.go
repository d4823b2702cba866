package postgres_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

var inFlight = flag.Int("in-flight", 256, "how many bookings BenchmarkBookings runs at once")

const (
	services    = 8
	connections = 16 // the store's default
	takeOne     = `UPDATE stock SET free = free - 1 WHERE item = $1`
)

// BenchmarkBookings books one row in each of 2 to 8 of eight services, as fast as they go, on one
// server with real syncs. Rows are not contended, so that no way is slowed by retries.
//
//   - keelwright: through three acceptor processes and the stores.
//   - direct: the same stores and so the same statements, called by the benchmark. Nothing decides
//     or records an outcome, and the fence is never pruned.
//   - bare: only BEGIN, the UPDATE, PREPARE TRANSACTION and COMMIT PREPARED, with no fence.
//
// A run needs to last 30 s or so to include pruning.
func BenchmarkBookings(b *testing.B) {
	for _, way := range []struct {
		name string
		open func(b *testing.B, dsns []string) booker
	}{{"keelwright", coordinated}, {"direct", direct}, {"bare", bare}} {
		b.Run(way.name, func(b *testing.B) {
			dsns, taken := stockRooms(b)
			book := way.open(b, dsns)
			var next, parts atomic.Int64
			workers, ctx := errgroup.WithContext(b.Context())
			b.ResetTimer()
			for w := range *inFlight {
				workers.Go(func() error {
					for n := 0; next.Add(1) <= int64(b.N); n++ {
						chosen := rand.Perm(services)[:2+rand.N(services-1)]
						parts.Add(int64(len(chosen)))
						if err := book(ctx, chosen, fmt.Sprint(w*itemsEach+n%itemsEach)); err != nil {
							return err
						}
					}
					return nil
				})
			}
			check(b, workers.Wait())
			// A client is told before the services apply, and that work counts too.
			for giveUp := time.Now().Add(time.Minute); taken() != parts.Load(); {
				if time.Now().After(giveUp) {
					b.Fatalf("%d parts were committed and %d applied", parts.Load(), taken())
				}
			}
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "bookings/s")
		})
	}
}

const itemsEach = 64 // a worker goes round items of its own

// A booker takes one of an item from each of the chosen services.
type booker func(ctx context.Context, chosen []int, item string) error

func check(b *testing.B, err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

// stockRooms starts a server with a schema for each service.
func stockRooms(b *testing.B) (dsns []string, taken func() int64) {
	server, err := localdb.New(localdb.Postgres, "shared_buffers=1GB", "max_wal_size=8GB")
	check(b, err)
	b.Cleanup(func() { check(b, server.Close()) })
	db, err := server.Open("")
	check(b, err)
	b.Cleanup(func() { check(b, db.Close()) })
	sum := "SELECT 0"
	for i := range services {
		_, err := db.Exec(fmt.Sprintf(`CREATE SCHEMA s%d; CREATE TABLE s%[1]d.stock (item text PRIMARY KEY, free bigint NOT NULL);
			INSERT INTO s%[1]d.stock SELECT generate_series(0, %d), 0; ANALYZE s%[1]d.stock`, i, *inFlight*itemsEach))
		check(b, err)
		dsns, sum = append(dsns, server.DSN(service(i))), sum+fmt.Sprintf(" - (SELECT sum(free) FROM s%d.stock)", i)
	}
	return dsns, func() (n int64) {
		check(b, db.QueryRow(sum).Scan(&n))
		return n
	}
}

func service(i int) string { return fmt.Sprint("s", i) }

func stores(b *testing.B, dsns []string) (all []*postgres.Store) {
	for _, dsn := range dsns {
		store, err := postgres.Open(b.Context(), dsn, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			_, err := tx.Exec(ctx, takeOne, string(req.Payload))
			return err
		}, postgres.WithLockTimeout(time.Minute)) // a saturated server is slow to grant even its own locks
		check(b, err)
		b.Cleanup(func() { check(b, store.Close()) })
		all = append(all, store)
	}
	return all
}

func coordinated(b *testing.B, dsns []string) booker {
	config, dir := localcluster.Config{}, b.TempDir()
	for i := range services {
		config.Services = append(config.Services, service(i))
	}
	var err error
	config.Binary, err = localcluster.Build(dir)
	check(b, err)
	config.Dir = dir + "/cluster"
	cluster, err := localcluster.Start(b.Context(), config)
	check(b, err)
	b.Cleanup(func() { check(b, cluster.Stop()) })
	var serving errgroup.Group
	for i, store := range stores(b, dsns) {
		serving.Go(func() error { return keelwright.Serve(b.Context(), cluster.Service(service(i)), store) })
	}
	b.Cleanup(func() { check(b, serving.Wait()) })
	check(b, cluster.Await(b.Context(), config.Services...))
	client, err := keelwright.Dial(b.Context(), cluster.Client())
	check(b, err)
	b.Cleanup(func() { check(b, client.Close()) })

	return func(ctx context.Context, chosen []int, item string) error {
		var ops []keelwright.Op
		for _, i := range chosen {
			ops = append(ops, keelwright.Op{Service: service(i), Payload: []byte(item)})
		}
		for {
			_, err := client.Commit(ctx, ops...)
			if refused, ok := errors.AsType[*keelwright.RefusedError](err); ok {
				time.Sleep(refused.RetryAfter)
			} else if !errors.Is(err, keelwright.ErrAborted) {
				return err
			}
		}
	}
}

func direct(b *testing.B, dsns []string) booker {
	all := stores(b, dsns)
	return inTwoPhases(
		func(ctx context.Context, i int, req keelwright.Request) error { return all[i].Prepare(ctx, req) },
		func(ctx context.Context, i int, req keelwright.Request) error { return all[i].Commit(ctx, req.Part) })
}

func bare(b *testing.B, dsns []string) booker {
	var pools []*pgxpool.Pool // two for each service, as in the store
	for i := range 2 * services {
		pool, err := pgxpool.New(b.Context(), fmt.Sprint(dsns[i/2], "&pool_max_conns=", connections))
		check(b, err)
		b.Cleanup(pool.Close)
		pools = append(pools, pool)
	}
	return inTwoPhases(
		func(ctx context.Context, i int, req keelwright.Request) error {
			return pools[2*i].AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
				_, begin := conn.Exec(ctx, "BEGIN")
				_, update := conn.Exec(ctx, takeOne, string(req.Payload))
				_, prepare := conn.Exec(ctx, fmt.Sprintf("PREPARE TRANSACTION '%s:%d'", req.Tx, i))
				return errors.Join(begin, update, prepare)
			})
		},
		func(ctx context.Context, i int, req keelwright.Request) error {
			_, err := pools[2*i+1].Exec(ctx, fmt.Sprintf("COMMIT PREPARED '%s:%d'", req.Tx, i))
			return err
		})
}

// inTwoPhases runs each phase in all the chosen services at once.
func inTwoPhases(phases ...func(ctx context.Context, i int, req keelwright.Request) error) booker {
	var serial atomic.Uint32
	return func(ctx context.Context, chosen []int, item string) error {
		req, errs := sqltest.Request(serial.Add(1), item), make([]error, services)
		for _, phase := range phases {
			var wg sync.WaitGroup
			for _, i := range chosen {
				wg.Go(func() { errs[i] = errors.Join(errs[i], phase(ctx, i, req)) })
			}
			wg.Wait()
		}
		return errors.Join(errs...)
	}
}
