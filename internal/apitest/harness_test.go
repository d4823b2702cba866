package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
	"github.com/keelwright/keelwright/store/embedded"
)

// The tests share one cluster of real acceptor processes, started on first use.
// Each has services of its own.
var shared struct {
	once     sync.Once
	cluster  *localcluster.Cluster
	services atomic.Int64 // makes their names unique
	stalls   atomic.Int64 // see watched
	cleanups []func() error
}

func TestMain(m *testing.M) {
	code := m.Run()
	for i := len(shared.cleanups) - 1; i >= 0; i-- {
		if err := shared.cleanups[i](); err != nil {
			log.Print(err)
			code = 1
		}
	}
	os.Exit(code)
}

func testCluster() *localcluster.Cluster {
	shared.once.Do(func() {
		os.Setenv("GORACE", "atexit_sleep_ms=0") // or each acceptor takes a second to exit
		dir := must(os.MkdirTemp("", "keelwright-test-"))
		shared.cleanups = append(shared.cleanups, func() error { return os.RemoveAll(dir) })
		shared.cluster = must(localcluster.Start(context.Background(), localcluster.Config{
			Binary:   must(localcluster.Build(dir)),
			Dir:      dir + "/cluster",
			Services: []string{"vessel", "yard", "billing", "absent"},
		}))
		shared.cleanups = append(shared.cleanups, shared.cluster.Stop)
	})
	return shared.cluster
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// watched counts in shared.stalls each time that an acceptor falls silent or stops serving, as on a
// crowded machine they do. That is what makes a client or a participant fail over.
func watched(ctx context.Context) context.Context {
	return transport.WithEnv(ctx, transport.Env{Deliver: func(_ *transport.Loop, h transport.Handler) transport.Handler {
		return &watcher{Handler: h}
	}})
}

type watcher struct {
	transport.Handler
	decoder wire.Decoder
}

func (w *watcher) Suspected(now time.Duration, p transport.Peer, suspect bool) {
	shared.stalls.Add(1)
	w.Handler.Suspected(now, p, suspect)
}

func (w *watcher) Message(now time.Duration, p transport.Peer, envelope []byte) {
	_ = w.decoder.Decode(envelope, func(m protocol.Message) { // the rest are about credentials
		if notice, ok := m.(protocol.Notice); ok && !notice.Serving {
			shared.stalls.Add(1)
		}
	})
	w.Handler.Message(now, p, envelope)
}

// A participant serves some services from one embedded store, in this process.
type participant struct {
	*embedded.DB
	services []string
	stop     func() error // ends Serve's context, and returns what Serve did; may be repeated
}

func participate(handler embedded.Handler, services []string, opts ...keelwright.Option) *participant {
	c := testCluster()
	profile := c.Join(services[0] + ".toml")
	check(must(c.Issuer.Service(services...)).Save(profile))
	db := must(embedded.Open(c.Join("stores", services[0]), handler))
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- keelwright.Serve(watched(ctx), profile, db, opts...) }()
	check(c.Await(ctx, services...))
	return &participant{db, services, sync.OnceValue(func() error {
		cancel()
		return <-served
	})}
}

func (p *participant) close() error { return errors.Join(p.stop(), p.Close()) }

// serve starts a participant of n new services, for the length of a test.
func serve(t *testing.T, n int, handler embedded.Handler, opts ...keelwright.Option) *participant {
	var services []string
	for range n {
		services = append(services, fmt.Sprint("service-", shared.services.Add(1)))
	}
	p := participate(handler, services, opts...)
	t.Cleanup(func() {
		if err := p.close(); err != nil {
			t.Error(err)
		}
	})
	return p
}

// dial starts a parallel test. Its context's deadline is there only to end a test that hangs.
func dial(t *testing.T) (context.Context, *keelwright.Client) {
	t.Parallel()
	profile := testCluster().Client()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	client := must(keelwright.Dial(watched(ctx), profile))
	t.Cleanup(func() { client.Close() })
	return ctx, client
}
