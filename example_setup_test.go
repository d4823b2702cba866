package keelwright_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/store/embedded"
)

// The examples run against real acceptor processes. The SDK's other tests that do so are in internal/apitest.
var (
	cleanups []func() error

	exampleCluster = sync.OnceValue(func() *localcluster.Cluster {
		os.Setenv("GORACE", "atexit_sleep_ms=0") // or each acceptor takes a second to exit
		dir := must(os.MkdirTemp("", "keelwright-example-"))
		cleanups = append(cleanups, func() error { return os.RemoveAll(dir) })
		c := must(localcluster.Start(context.Background(), localcluster.Config{
			Binary: must(localcluster.Build(dir)), Dir: dir + "/cluster", Services: []string{"vessel", "yard", "billing"},
		}))
		cleanups = append(cleanups, c.Stop)
		return c
	})
)

func TestMain(m *testing.M) {
	code := m.Run()
	for _, cleanup := range slices.Backward(cleanups) {
		if err := cleanup(); err != nil {
			log.Print(err)
			code = 1
		}
	}
	os.Exit(code)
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

// exampleServices serves some services from one embedded store, and returns a client's profile.
func exampleServices(handler embedded.Handler, services ...string) (clientProfile string) {
	c, ctx := exampleCluster(), context.Background()
	profile := c.Join(services[0] + ".toml")
	check(must(c.Issuer.Service(services...)).Save(profile))
	db := must(embedded.Open(c.Join("stores", services[0]), handler))
	cleanups = append(cleanups, db.Close, must(keelwright.Start(ctx, profile, db)).Close)
	check(c.Await(ctx, services...))
	return c.Client()
}

// exampleClient starts the services that the first clients address, and returns their profile.
var exampleClient = sync.OnceValue(func() string {
	accept := func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }
	return exampleServices(accept, "vessel", "billing")
})

// exampleYard plays a client that asks the first participant twice for one bay, and then ends
// the context.
func exampleYard() (_ context.Context, profile, dir string) {
	c := exampleCluster()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	go func() {
		defer cancel()
		check(c.Await(ctx, "yard"))
		client := must(keelwright.Dial(ctx, c.Client()))
		defer client.Close()
		for range 2 {
			_, err := client.Commit(ctx, keelwright.Op{Service: "yard", Payload: []byte("bay 7")})
			if aborted, ok := errors.AsType[*keelwright.AbortedError](err); ok {
				fmt.Printf("a client asks for bay 7: aborted, because %s says %q\n", aborted.Service, aborted.Reason)
			} else {
				check(err)
				fmt.Println("a client asks for bay 7: committed")
			}
		}
	}()
	return ctx, c.Service("yard"), c.Join("stores", "yard")
}
