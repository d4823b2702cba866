package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gin-gonic/gin"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/postgres"
)

var (
	database *localdb.Server
	schemas  atomic.Int64
	outside  = keelwright.Outside(context.Background())
)

func TestMain(m *testing.M) {
	gin.SetMode(gin.ReleaseMode)
	database = must(localdb.New(localdb.Postgres))
	code := m.Run()
	if err := database.Close(); err != nil {
		log.Fatal(err)
	}
	os.Exit(code)
}

// A handler is an application's, whichever protocol it is behind. Its error becomes a status.
type handler func(ctx context.Context, db *sql.DB, order string) error

// A caller sends an order. Its error matches errStatus if the handler's was the cause.
type caller func(ctx context.Context, order string) error

var errStatus = errors.New("the handler said no")

// A protocol is HTTP or one kind of gRPC call.
type protocol struct {
	name string
	// listen serves a handler, with the middleware unless the service is nil, and tells seen of each ticket.
	listen func(t *testing.T, service *keelwright.Service, handle func(context.Context, string) error, seen func(string)) (address string)
	// dial returns a caller that spreads its calls over some replicas.
	dial func(t *testing.T, service string, addresses ...string) caller
	// forge makes a call with a given ticket, and without the middleware.
	forge func(t *testing.T, address, ticket, order string) error
}

// A world is one test's cluster and protocol.
type world struct {
	*testing.T
	protocol
	cluster *keelwrighttest.Cluster
	client  *keelwright.Client
	tickets chan string // as an eavesdropper would see them
}

// newWorld starts a parallel test.
func newWorld(t *testing.T, p protocol) *world {
	t.Parallel()
	cluster := keelwrighttest.New(t)
	return &world{t, p, cluster, cluster.Dial(cluster.ClientProfile("desk")), make(chan string, 1000)}
}

func forEachProtocol(t *testing.T, test func(*world)) {
	for _, p := range []protocol{httpProtocol, grpcProtocol("unary", false), grpcProtocol("stream", true)} {
		t.Run(p.name, func(t *testing.T) { test(newWorld(t, p)) })
	}
}

func (w *world) run(f func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	_, err := w.client.Run(ctx, f, keelwright.ReadYourWrites())
	return err
}

// A service has a table of the orders that it has taken.
type service struct {
	call      caller
	addresses []string
	db        *sql.DB
	replica   *keelwright.Service // the last
}

// borrowed has the database that each running test has to itself, and those that are free. A new store makes a routine,
// and joined work that was open in the same database would be tried again.
var borrowed = struct {
	sync.Mutex
	of   map[*testing.T]string
	free []string
}{of: map[*testing.T]string{}}

// newSchema returns a connection string.
func (w *world) newSchema() string {
	borrowed.Lock()
	defer borrowed.Unlock()
	execute := func(dsn, statement string) {
		db := must(sql.Open("pgx", dsn))
		defer db.Close()
		must(db.Exec(statement))
	}
	schema, name := fmt.Sprint("test", schemas.Add(1)), borrowed.of[w.T]
	if name == "" {
		if len(borrowed.free) == 0 {
			execute(database.DSN(""), "CREATE DATABASE "+schema)
			borrowed.free = []string{schema}
		}
		name, borrowed.free = borrowed.free[0], borrowed.free[1:]
		borrowed.of[w.T] = name
		w.Cleanup(func() {
			borrowed.Lock()
			defer borrowed.Unlock()
			borrowed.free = append(borrowed.free, name)
			delete(borrowed.of, w.T)
		})
	}
	dsn := strings.Replace(database.DSN(schema), "/postgres?", "/"+name+"?", 1)
	execute(dsn, "CREATE SCHEMA "+schema)
	return dsn
}

func (w *world) start(name string, replicas int, handle handler) *service {
	dsn, s := w.newSchema(), new(service)
	profile := must(os.ReadFile(w.cluster.ServiceProfile(name)))
	for range replicas {
		db, participant, err := postgres.OpenDB(w.Context(), dsn, keelwright.WithProfile(profile))
		check(err)
		w.Cleanup(func() { check(db.Close()) })
		s.db, s.replica = db, participant
		s.addresses = append(s.addresses, w.listen(w.T, participant,
			func(ctx context.Context, order string) error { return handle(ctx, db, order) }, func(ticket string) { w.tickets <- ticket }))
	}
	must(s.db.ExecContext(outside, `CREATE TABLE orders (n serial, text text)`))
	w.cluster.Await(name)
	s.call = w.dial(w.T, name, s.addresses...)
	return s
}

// open starts a service for a test that makes its own server.
func (w *world) open(name string) (*sql.DB, *keelwright.Service) {
	s := w.start(name, 1, record)
	return s.db, s.replica
}

func countOrders(db *sql.DB) (n int) {
	check(db.QueryRowContext(outside, `SELECT count(*) FROM orders`).Scan(&n))
	return n
}

// record is the usual handler.
func record(ctx context.Context, db *sql.DB, order string) error {
	_, err := db.ExecContext(ctx, `INSERT INTO orders (text) VALUES ($1)`, keelwright.ClientName(ctx)+":"+order)
	return err
}

func (w *world) want(s *service, orders string) {
	w.Helper()
	var got string
	check(s.db.QueryRowContext(outside, `SELECT coalesce(string_agg(text, ' ' ORDER BY n), '') FROM orders`).Scan(&got))
	if got != orders {
		w.Fatalf("the service has the orders %q, want %q", got, orders)
	}
}

func (w *world) wantError(err, target error, text string) {
	w.Helper()
	if err == nil || target != nil && !errors.Is(err, target) || !strings.Contains(err.Error(), text) {
		w.Fatalf("the error is %v, want one that matches %v and says %q", err, target, text)
	}
}

const ticketHeader = "keelwright-ticket"

// reach hands requests to a server as the network would, for a test that stands between the two.
func reach(server *http.Server) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		server.Handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), http.ServerContextKey, server)))
	})
}

func serveHTTP(service *keelwright.Service, routes http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(routes)
	kwhttp.Install(server.Config, service)
	server.Start()
	return server
}

// joined makes all of a handler its request's part.
func joined(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_ = kwhttp.Join(r, func(ctx context.Context) error { handler(w, r.WithContext(ctx)); return nil })
	}
}

var httpProtocol = protocol{
	name: "http",
	listen: func(t *testing.T, service *keelwright.Service, handle func(context.Context, string) error, seen func(string)) string {
		var h http.Handler = joined(func(w http.ResponseWriter, r *http.Request) {
			if err := handle(r.Context(), string(must(io.ReadAll(r.Body)))); err != nil {
				http.Error(w, err.Error(), http.StatusTeapot)
			}
		})
		if service != nil {
			h = reach(kwhttp.Install(&http.Server{Handler: h}, service))
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			seen(r.Header.Get(ticketHeader))
			h.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	},
	dial: func(t *testing.T, service string, addresses ...string) caller {
		var turn atomic.Int64
		balancer := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, addresses[int(turn.Add(1))%len(addresses)])
		}}
		client := &http.Client{Transport: kwhttp.Transport(service, balancer)}
		return func(ctx context.Context, order string) error {
			return post(client, must(http.NewRequestWithContext(ctx, "POST", "http://"+service+"/orders", io.MultiReader(strings.NewReader(order)))))
		}
	},
	forge: func(t *testing.T, address, ticket, order string) error {
		request := must(http.NewRequest("POST", "http://"+address+"/orders", strings.NewReader(order)))
		request.Header.Set(ticketHeader, ticket)
		return post(http.DefaultClient, request)
	},
}

func post(client *http.Client, request *http.Request) error {
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch text, _ := io.ReadAll(response.Body); response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusTeapot:
		return fmt.Errorf("%w: %s", errStatus, text)
	default:
		return fmt.Errorf("%s: %s", response.Status, text)
	}
}

// health lends its two methods, which saves generating a service.
type health struct {
	grpc_health_v1.UnimplementedHealthServer
	handle func(context.Context, string) error
}

func (h health) Check(ctx context.Context, r *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if err := h.handle(ctx, r.Service); err != nil {
		return nil, kwgrpc.Answer(status.Error(codes.OutOfRange, err.Error()))
	}
	return new(grpc_health_v1.HealthCheckResponse), nil
}

func (h health) Watch(r *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	if err := stream.Send(new(grpc_health_v1.HealthCheckResponse)); err != nil {
		return err
	}
	_, err := h.Check(stream.Context(), r)
	return err
}

func grpcProtocol(name string, streaming bool) protocol {
	connect := func(t *testing.T, target string, opts ...grpc.DialOption) caller {
		conn := must(grpc.NewClient(target, opts...))
		t.Cleanup(func() { conn.Close() })
		client := grpc_health_v1.NewHealthClient(conn)
		return func(ctx context.Context, order string) (err error) {
			request := &grpc_health_v1.HealthCheckRequest{Service: order}
			if streaming {
				var stream grpc_health_v1.Health_WatchClient
				for stream, err = client.Watch(ctx, request); err == nil; {
					_, err = stream.Recv()
				}
			} else {
				_, err = client.Check(ctx, request)
			}
			if status.Code(err) == codes.OutOfRange {
				return fmt.Errorf("%w: %v", errStatus, err)
			} else if err == io.EOF {
				return nil
			}
			return err
		}
	}
	return protocol{
		name: name,
		listen: func(t *testing.T, service *keelwright.Service, handle func(context.Context, string) error, seen func(string)) string {
			opts := []grpc.ServerOption{grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
				seen(strings.Join(info.Header.Get(ticketHeader), ""))
				return ctx, nil
			})}
			if service != nil {
				opts = kwgrpc.ServerOptions(service, opts...)
			} else { // as a server that is not gRPC's own may do; see encoding_test.go for one that is
				opts = append(opts, runsJoinedCalls)
			}
			server, listener := grpc.NewServer(opts...), listen()
			grpc_health_v1.RegisterHealthServer(server, health{handle: handle})
			go server.Serve(listener)
			t.Cleanup(server.Stop)
			return listener.Addr().String()
		},
		dial: func(t *testing.T, service string, addresses ...string) caller {
			var replicas resolver.State
			for _, address := range addresses {
				replicas.Addresses = append(replicas.Addresses, resolver.Address{Addr: address})
			}
			r := manual.NewBuilderWithScheme("test")
			r.InitialState(replicas)
			return connect(t, "test:///"+service, kwgrpc.DialOptions(service, plaintext, grpc.WithResolvers(r),
				grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"round_robin": {}}]}`))...)
		},
		forge: func(t *testing.T, address, ticket, order string) error {
			return connect(t, address, plaintext)(metadata.AppendToOutgoingContext(t.Context(), ticketHeader, ticket), order)
		},
	}
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
