package shards

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/postgres"
)

// A way is one of those in which a client can make a deposit.
type way func(ctx context.Context, c *keelwright.Client, deposit string) (keelwright.Result, error)

func byCommit(ctx context.Context, c *keelwright.Client, deposit string) (keelwright.Result, error) {
	id, err := c.Commit(ctx, op(deposit))
	return keelwright.Result{ID: id}, err
}

func byExec(ctx context.Context, c *keelwright.Client, deposit string) (keelwright.Result, error) {
	return c.Exec(ctx, []keelwright.Op{op(deposit)}, keelwright.Key(service, deposit))
}

func byStep(ctx context.Context, c *keelwright.Client, deposit string) (keelwright.Result, error) {
	return c.Run(ctx, func(ctx context.Context) error {
		_, err := keelwright.Step(keelwright.By(ctx, customerOf(deposit)), service, []byte(deposit))
		return err
	}, keelwright.Key(service, deposit))
}

// byHTTP has a client call the shard of one customer, whose handler calls that of the deposit's. A handler
// knows of the shards only what their redirects tell it.
func (b *bank) byHTTP() way {
	call := b.serveHTTP()
	return func(ctx context.Context, c *keelwright.Client, deposit string) (keelwright.Result, error) {
		return c.Run(ctx, func(ctx context.Context) error {
			return errors.Join(call(ctx, deposit, "/pass", deposit), keelwright.SetResult(ctx, service, []byte(deposit)))
		}, keelwright.Key(service, deposit))
	}
}

// serveHTTP gives each PostgreSQL shard the routes /deposit and /pass, and returns a way to call them.
func (b *bank) serveHTTP() func(ctx context.Context, customer, path, deposit string) error {
	hosts := make([]string, len(b.stores))
	web := &http.Client{Transport: kwhttp.Transport(service, kwhttp.Shards(func(n int) string { return hosts[n] }, nil))}
	call := func(ctx context.Context, customer, path, deposit string) error {
		response, err := web.Do(must(http.NewRequestWithContext(keelwright.By(ctx, customer), "POST", "http://"+hosts[0]+path+"?"+deposit, nil)))
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	for n, store := range b.stores {
		db := store.(*postgres.Store).DB(b.served[n])
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			deposit := r.URL.RawQuery
			err := kwhttp.Join(r, func(ctx context.Context) error {
				if r.URL.Path == "/pass" {
					return call(ctx, customerOf(deposit), "/deposit", deposit)
				} else if err := judge(deposit); err != nil {
					return err
				}
				_, err := db.ExecContext(ctx, b.branches[n].(sqlBranch).insert(deposit))
				return err
			})
			if errors.Is(err, keelwright.ErrDeclined) {
				w.WriteHeader(http.StatusConflict)
			} else if err != nil {
				w.WriteHeader(http.StatusInternalServerError)
			}
		}))
		kwhttp.Install(server.Config, b.served[n])
		hosts[n] = server.Listener.Addr().String()
		defer server.Start()
		b.Cleanup(func() { server.Close(); check(db.Close()) })
	}
	return call
}

// load makes deposits in each way until stop is called, and then one at each of two shards. Stop returns those that committed.
func (b *bank) load(ways ...way) (stop func() map[string]keelwright.Result) {
	var (
		running   sync.WaitGroup
		mu        sync.Mutex
		committed = map[string]keelwright.Result{}
	)
	until, cancel := context.WithCancel(b.Context())
	for i, way := range ways {
		c, ctx := b.dial("desk"), b.ctx()
		running.Go(func() {
			for n, owed := 0, 2; owed > 0; n++ {
				time.Sleep(5 * time.Millisecond)
				last, deposit := until.Err() != nil, fmt.Sprintf("c%d/%d-%d", rand.N(200), i, n)
				if last {
					deposit = fmt.Sprintf("%s/%d-%d", customerIn(owed == 2), i, n)
				}
				result, err := way(ctx, c, deposit)
				for errors.Is(err, keelwright.ErrUnknown) && ctx.Err() == nil { // a key could not be read
					result, err = way(ctx, c, deposit)
				}
				if err == nil {
					if last {
						owed--
					}
					mu.Lock()
					committed[deposit] = result
					mu.Unlock()
				} else if !errors.Is(err, keelwright.ErrAborted) && !errors.Is(err, keelwright.ErrRefused) || ctx.Err() != nil {
					b.Errorf("deposit %s: %v", deposit, err)
					return
				} else {
					b.Logf("deposit %s: %v", deposit, err)
				}
			}
		})
	}
	return func() map[string]keelwright.Result {
		cancel()
		running.Wait()
		return committed
	}
}

func TestSlotsMoveUnderLoadAndNothingIsLostOrDoneTwice(t *testing.T) {
	t.Parallel()
	for name, newBranch := range map[string]func(*testing.T) branch{
		"embedded": newEmbedded, "postgres": onServer(localdb.Postgres), "mariadb": onServer(localdb.MariaDB), "mysql": onServer(localdb.MySQL),
	} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, newBranch).split(2)
			ways := []way{byCommit, byExec, byStep}
			if name == "postgres" {
				ways = append(ways, b.byHTTP())
			}
			if name != "embedded" {
				b.start(0, b.branches[0].open(), keelwright.WithShards(1)) // a second replica
			}
			stop := b.load(ways...)
			if err := b.mover().Spread(b.ctx(), 2); err != nil {
				t.Error(err)
			}
			var deposits []string
			fresh := b.dial("desk")
			for deposit, first := range stop() {
				if deposits = append(deposits, deposit); first.Values == nil || len(deposits) > 100 {
					continue
				}
				again := b.deposit(fresh, deposit)
				if !again.Repeated || again.ID != first.ID || string(again.Values[service]) != deposit || string(first.Values[service]) != deposit {
					t.Errorf("deposit %s gave %+v, and then %+v", deposit, first, again)
				}
			}
			t.Logf("%d deposits", len(deposits))
			b.audit(deposits...)
		})
	}
}
