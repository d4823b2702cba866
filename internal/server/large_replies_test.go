package server_test

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/store/embedded"
)

// heldBytes is what this process holds after a collection.
func heldBytes() int {
	runtime.GC()
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// bookInSteps runs one transaction of one step after another for a while, and returns the waits of those that committed.
func bookInSteps(g *group, client *keelwright.Client, service string, d time.Duration) (waits []time.Duration, failures []error) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		began := time.Now()
		if _, err := client.Run(g.within(settleLimit), func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, service, nil)
			return err
		}); err != nil {
			failures = append(failures, err)
		} else {
			waits = append(waits, time.Since(began))
		}
	}
	slices.Sort(waits)
	return waits, failures
}

func medianWait(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return settleLimit
	}
	return waits[len(waits)/2]
}

// "Work, memory and admission are shared out by credential" (docs/concepts/guarantees.md). A client keeps a
// result under a key, and then asks for it 10,000 times a second, which is under 1 MB a second. The service keeps
// its reply to a Reserve, and only sends that to a Check. The control asks as often for a result that is small.
//
// It is not parallel, since it weighs the heap.
func TestOneClientCannotExhaustAServiceWithSmallRequests(t *testing.T) {
	for _, c := range []struct {
		name        string
		kind        steps.Kind
		resultBytes int
	}{{"control, a small result", steps.Reserve, 10}, {"a large result, reserved", steps.Reserve, 60_000}, {"a large result, checked", steps.Check, 60_000}} {
		t.Run(c.name, func(t *testing.T) {
			g := found(t)
			for i := range g.members {
				g.start(i)
			}
			var serviceLog logBuffer
			logger := keelwright.WithLogger(slog.New(slog.NewTextHandler(&serviceLog, &slog.HandlerOptions{Level: slog.LevelDebug})))
			store := must(embedded.Open(g.Join("store"), func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error { return tx.Add("booked", 1) }))
			service := must(keelwright.Start(t.Context(), g.Service("yard"), store, logger))
			t.Cleanup(func() { check(errors.Join(service.Close(), store.Close())) })
			g.awaitServing(0, 1, 2)
			honest := must(keelwright.Dial(g.within(patience), g.Client()))
			defer honest.Close()

			profile := must(must(config.LoadAuthority(g.Authority())).Client("greedy"))
			check(profile.Save(g.Join("greedy.toml")))
			greedy := must(keelwright.Dial(g.within(patience), g.Join("greedy.toml")))
			must(greedy.Run(g.within(patience), func(ctx context.Context) error {
				return keelwright.SetResult(ctx, "note", make([]byte, c.resultBytes))
			}, keelwright.Key("yard", "k")))
			check(greedy.Close())
			var peers []*intruder
			for i := range g.members {
				peers = append(peers, g.intrudeWith(profile, i, func(*intruder, protocol.Message) {}))
				g.await("the client to connect", peers[i].connected)
			}
			quiet, _ := bookInSteps(g, honest, "yard", time.Second)
			before := heldBytes()

			const lasts, perSecond, perEnvelope = 2500 * time.Millisecond, 10_000, 10
			var sent, peak int
			var flood sync.WaitGroup
			flood.Go(func() {
				for began, n := time.Now(), uint64(0); time.Since(began) < lasts; time.Sleep(time.Millisecond) {
					for float64(n) < time.Since(began).Seconds()*perSecond {
						var requests []protocol.Message
						for range perEnvelope {
							n++
							r := steps.Request{Kind: c.kind, Data: []byte("k")}
							binary.BigEndian.PutUint64(r.Name[:], n)
							requests = append(requests, protocol.Request{Tag: n, Service: "yard", Body: r.Encode()})
						}
						envelope := envelopeOf(requests...)
						sent += len(envelope)
						peers[n/perEnvelope%3].send(envelope)
					}
				}
				peak = heldBytes() - before
			})
			waits, failures := bookInSteps(g, honest, "yard", lasts)
			flood.Wait()

			cut := strings.Count(serviceLog.String(), "too far behind")
			t.Logf("%d KiB of requests; the heap grew by %d MiB; the service lost %d sessions; another client had %d commits with a median of %v (before: %v), and %d failures",
				sent>>10, peak>>20, cut, len(waits), medianWait(waits), medianWait(quiet), len(failures))
			if peak > 400<<20 {
				t.Errorf("%d KiB of one client's requests made the service hold %d MiB", sent>>10, peak>>20)
			}
			if cut > 0 {
				t.Errorf("one client's requests ended %d of the service's sessions with the acceptors, which every client shares", cut)
			}
		})
	}
}

// An honest load can do the same to a service's sessions: four clients each keep 500 tries under way, and each
// try has one step whose result is as large as is allowed. The control's results are small.
func TestLargeResultsDoNotCutAServiceOff(t *testing.T) {
	for _, c := range []struct {
		name        string
		resultBytes int
	}{{"control, small results", 10}, {"large results", keelwright.MaxResultBytes}} {
		t.Run(c.name, func(t *testing.T) {
			g := found(t)
			for i := range g.members {
				g.start(i)
			}
			var serviceLog logBuffer
			logger := keelwright.WithLogger(slog.New(slog.NewTextHandler(&serviceLog, &slog.HandlerOptions{Level: slog.LevelDebug})))
			result := make([]byte, c.resultBytes)
			store := must(embedded.Open(g.Join("store"), func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
				return errors.Join(req.SetResult(result), tx.Add("booked", 1))
			}))
			service := must(keelwright.Start(t.Context(), g.Service("yard"), store, logger))
			t.Cleanup(func() { check(errors.Join(service.Close(), store.Close())) })
			g.awaitServing(0, 1, 2)

			var clients []*keelwright.Client
			for range 4 {
				clients = append(clients, must(keelwright.Dial(g.within(patience), g.Client())))
				defer clients[len(clients)-1].Close()
			}
			var tries sync.WaitGroup
			ctx := g.within(4 * time.Second)
			for i := range 4 * 500 {
				tries.Go(func() {
					for ctx.Err() == nil {
						if _, err := clients[i%4].Run(ctx, func(ctx context.Context) error {
							_, err := keelwright.Step(ctx, "yard", nil)
							return err
						}); err != nil {
							time.Sleep(100 * time.Millisecond)
						}
					}
				})
			}
			tries.Wait()
			if cut := strings.Count(serviceLog.String(), "too far behind"); cut > 0 {
				t.Errorf("the service ended %d of its own sessions with the acceptors, and dropped the votes that were queued in them", cut)
			}
		})
	}
}
