//go:build unix

package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

var clients = []string{"client-0", "client-1"}

// A book places orders through the fleet's clients, and records what they are told.
type book struct {
	*fleet
	http *http.Client

	mu      sync.Mutex
	orders  []order.Order                // those that have had a final answer
	results map[string]keelwright.Result // of those that committed
	told    map[keelwright.ID]keelwright.Outcome
	commits map[string]int // by client, and not counting repeats
}

func newBook(f *fleet) *book {
	b := &book{fleet: f, results: map[string]keelwright.Result{}, told: map[keelwright.ID]keelwright.Outcome{}, commits: map[string]int{}}
	b.http = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		client, _, _ := net.SplitHostPort(address)
		return new(net.Dialer).DialContext(ctx, "unix", f.Join(client+".sock"))
	}}}
	return b
}

// run places new orders and repeats earlier ones, at either client, until the function that it returns is called.
func (b *book) run() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for worker := range 4 {
		workers.Go(func() {
			for n := 0; ctx.Err() == nil && !b.Failed(); n++ {
				o := order.Order{Ref: fmt.Sprint(worker, "-", n), KeptAt: anyOf(order.Services), InSteps: n%3 == 0}
				if n%7 == 0 {
					o.DeclinedBy = anyOf(order.Services)
				}
				b.place(o)
				b.mu.Lock()
				o = anyOf(b.orders)
				b.mu.Unlock()
				if !o.Stalls { // its repeat would wait for the part that is held
					b.place(o)
				}
				time.Sleep(150 * time.Millisecond) // so that a fast machine does not make more than the end can check
			}
		})
	}
	return func() { cancel(); workers.Wait() }
}

func anyOf[T any](list []T) T { return list[rand.N(len(list))] }

// place tries an order until it is committed or declined.
func (b *book) place(o order.Order) {
	for began := time.Now(); !b.Failed(); time.Sleep(20 * time.Millisecond) {
		client := anyOf(clients)
		answer, err := b.post(client, o)
		if err == nil && b.record(client, o, answer) {
			return
		}
		if time.Since(began) > patience {
			b.Errorf("order %+v has no final answer: %v %s", o, err, answer.Error)
		}
	}
}

func (b *book) post(client string, o order.Order) (answer order.Answer, err error) {
	body, err := json.Marshal(o)
	if err != nil {
		return answer, err
	}
	reply, err := b.http.Post("http://"+client, "application/json", bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	defer reply.Body.Close()
	return answer, json.NewDecoder(reply.Body).Decode(&answer)
}

// record checks an answer against the earlier ones, and reports whether it is final.
func (b *book) record(client string, o order.Order, a order.Answer) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.Copy(b.told, a.Told)
	first, seen := b.results[o.Ref]
	switch {
	case a.Error != "" && !a.Declined:
		return false
	case a.Declined != (o.DeclinedBy != ""):
		b.Errorf("%s answered the order %+v with %+v", client, o, a)
	case !seen && !a.Declined && len(a.Result.Values) != len(order.Services):
		b.Errorf("%s gave the order %+v too few results: %+v", client, o, a)
	case seen && (!a.Result.Repeated || a.Result.ID != first.ID || !maps.EqualFunc(a.Result.Values, first.Values, bytes.Equal)):
		b.Errorf("the order %+v had the result %+v, and %s now gives %+v", o, first, client, a.Result)
	case !a.Declined:
		b.results[o.Ref], b.told[a.Result.ID] = a.Result, keelwright.Committed
		if !a.Result.Repeated {
			b.commits[client]++
		}
	}
	if !seen {
		b.orders = append(b.orders, o)
	}
	return true
}

// awaitProgress returns once each client has committed some more orders, every one of which needs every service.
func (b *book) awaitProgress(after string) {
	b.Helper()
	b.mu.Lock()
	before := maps.Clone(b.commits)
	b.mu.Unlock()
	b.await("commits after "+after, func(context.Context) error {
		if b.Failed() {
			b.FailNow()
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, client := range clients {
			if n := b.commits[client] - before[client]; n < 8 {
				return fmt.Errorf("%s has committed %d orders", client, n)
			}
		}
		return nil
	})
}
