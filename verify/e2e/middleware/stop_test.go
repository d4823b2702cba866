package middleware_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/postgres"
)

// stopWhileTriesFail serves a store, and stops it while clients are giving up tries that have made a step there.
func stopWhileTriesFail(w *world, profile string, store keelwright.Store) {
	service := must(keelwright.Start(context.Background(), profile, store))
	ctx, cancel := context.WithCancel(w.Context())
	stepped := make(chan struct{}, 50)
	var clients sync.WaitGroup
	for i := range failingClients {
		clients.Go(func() {
			for ctx.Err() == nil {
				_, _ = w.client.Run(ctx, func(ctx context.Context) error {
					if _, err := keelwright.Step(ctx, "yard", fmt.Append(nil, "bay ", i)); err == nil {
						select {
						case stepped <- struct{}{}:
						default:
						}
					}
					return errChangedMind
				})
			}
		})
	}
	for range cap(stepped) {
		<-stepped
	}
	check(service.Close())
	cancel()
	clients.Wait()
}

const failingClients, stops = 8, 300

// guarantees.md: "Work that is not prepared holds its locks for three seconds at most".
func TestAServiceThatStopsLeavesNoWorkOpen(t *testing.T) {
	t.Run("embedded", func(t *testing.T) {
		w := newWorld(t, httpProtocol)
		profile := w.cluster.ServiceProfile("yard")
		yard := must(embedded.Open(t.TempDir(), func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
			return tx.Lock(string(req.Payload))
		}))
		defer yard.Close()
		for stop := range stops {
			stopWhileTriesFail(w, profile, yard)
			for i, stopped := 0, time.Now(); i < failingClients; {
				if err := yard.Update(t.Context(), "yard", func(tx *embedded.Tx) error { return tx.Lock(fmt.Sprint("bay ", i)) }); err == nil {
					i++
				} else if time.Sleep(10 * time.Millisecond); time.Since(stopped) > 10*time.Second {
					t.Fatalf("10 s after stop number %d, bay %d is still locked, and %d parts are held: %v", stop+1, i, len(must(yard.Held(t.Context()))), err)
				}
			}
		}
	})
	t.Run("postgres", func(t *testing.T) {
		w := newWorld(t, httpProtocol)
		profile, schema := w.cluster.ServiceProfile("yard"), fmt.Sprint("test", schemas.Add(1))
		check(database.Create(schema))
		for stop := range stops {
			yard := must(postgres.Open(t.Context(), database.DSN(schema), func(context.Context, postgres.Tx, keelwright.Request) error { return nil }))
			stopWhileTriesFail(w, profile, yard)
			closed := make(chan error, 1)
			go func() { closed <- yard.Close() }()
			select {
			case <-closed:
			case <-time.After(10 * time.Second):
				t.Fatalf("10 s after stop number %d, the store's Close has not returned", stop+1)
			}
		}
	})
}
