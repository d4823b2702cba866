package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gin-gonic/gin"
	"github.com/labstack/echo/v4"
	"github.com/labstack/echo/v4/middleware"
	"google.golang.org/grpc"

	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// count reads a customer's number and writes it back with one added, and then adds a row. An order is a customer and a fate.
func count(ctx context.Context, db *sql.DB, order string) error {
	customer, fate, _ := strings.Cut(order, " ")
	var n int
	if err := db.QueryRowContext(ctx, `SELECT coalesce(max(n), 0) FROM calls WHERE customer = $1`, customer).Scan(&n); err != nil {
		return err
	}
	if _, err := db.ExecContext(ctx, `INSERT INTO calls VALUES ($1, $2) ON CONFLICT (customer) DO UPDATE SET n = $2`, customer, n+1); err != nil {
		return err
	}
	switch fate {
	case "panics":
		panic("a bug")
	case "fails":
		return errors.New("half done")
	}
	return record(ctx, db, customer)
}

// frameworks has the recipes of docs/guides/joining.md. Each hides a panic, or answers it with 500.
var frameworks = map[string]func(*sql.DB) http.Handler{
	"net/http": func(db *sql.DB) http.Handler {
		return saysNothing(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := kwhttp.Join(r, func(ctx context.Context) error { return count(ctx, db, text(r)) }); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			}
		}))
	},
	"Gin": func(db *sql.DB) http.Handler {
		router := gin.New()
		router.Use(gin.RecoveryWithWriter(io.Discard))
		router.POST("/orders", func(c *gin.Context) {
			if err := kwhttp.Join(c.Request, func(ctx context.Context) error { return count(ctx, db, text(c.Request)) }); err != nil {
				c.String(http.StatusBadRequest, err.Error())
			}
		})
		return router
	},
	"Echo": func(db *sql.DB) http.Handler {
		router := echo.New()
		router.Use(middleware.RecoverWithConfig(middleware.RecoverConfig{DisablePrintStack: true}))
		router.POST("/orders", func(c echo.Context) error {
			return kwhttp.Join(c.Request(), func(ctx context.Context) error { return count(ctx, db, text(c.Request())) })
		})
		return router
	},
}

func text(r *http.Request) string { return string(must(io.ReadAll(r.Body))) }

// Eight callers each make two calls for a customer, and ignore the answers. Some second calls stop halfway, and some callers change their minds.
func TestFrameworksCommitWholeBookingsUnderLoad(t *testing.T) {
	load := func(w *world, db *sql.DB, call caller) {
		must(db.ExecContext(outside, `CREATE TABLE calls (customer text PRIMARY KEY, n int)`))
		var callers sync.WaitGroup
		var committed sync.Map
		var commits atomic.Int64
		for i := range 8 {
			callers.Go(func() {
				for j := range 20 {
					customer, fate := fmt.Sprint(i, "-", j), []string{"books", "panics", "books", "fails", "regrets"}[j%5]
					err := w.run(func(ctx context.Context) error {
						_, _ = call(ctx, customer), call(ctx, customer+" "+fate)
						if fate == "regrets" {
							return errChangedMind
						}
						return nil
					})
					if err == nil && fate != "books" {
						w.Errorf("customer %s, who %s, has committed", customer, fate)
					} else if err == nil {
						committed.Store(customer, true)
						commits.Add(1)
					}
				}
			})
		}
		callers.Wait()
		rows, found := must(db.QueryContext(outside, `SELECT customer, n, (SELECT count(*) FROM orders WHERE text = 'desk:' || customer) FROM calls`)), 0
		for ; rows.Next(); found++ {
			var customer string
			var n, orders int
			check(rows.Scan(&customer, &n, &orders))
			if _, told := committed.Load(customer); !told || n != 2 || orders != 2 {
				w.Errorf("customer %s has the number %d and %d orders, and was told of a commit: %v", customer, n, orders, told)
			}
		}
		if check(rows.Err()); found == 0 || int64(found) != commits.Load() || countOrders(db) != 2*found {
			w.Errorf("%d bookings committed, and there are %d customers and %d orders", commits.Load(), found, countOrders(db))
		}
	}
	for name, routes := range frameworks {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			server := serveHTTP(participant, routes(db).ServeHTTP)
			defer server.Close()
			load(w, db, w.dial(t, "billing", server.Listener.Addr().String()))
		})
	}
	t.Run("gRPC", func(t *testing.T) {
		w := newWorld(t, grpcProtocol("unary", false))
		db, participant := w.open("billing")
		recovery := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (reply any, err error) {
			recovers(func() { reply, err = next(ctx, request) })
			return reply, err
		}
		load(w, db, w.dial(t, "billing", serveGRPC(t, participant, func(ctx context.Context, order string) error {
			if err := count(ctx, db, order); err != nil {
				panic(err) // the harness would make it an answer
			}
			return nil
		}, grpc.ChainUnaryInterceptor(recovery))))
	})
}
