// Writer makes the stores of the fixtures. It is compiled against a build with short ids, and with the tag
// "early" against one from before keys, results and reservations.
//
//	writer commit|hold CLUSTER SERVICE=PLACE...
//
// With commit it prints each order that has committed. With hold it leaves a part held in each store.
// It never closes the stores last, so that the embedded one has records that only its log holds.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/stores"
)

var (
	ctx     = context.Background()
	cluster string
	open    = map[string]stores.Store{}

	mu     sync.Mutex
	tokens = map[string][]byte{} // the latest of each service
)

func main() {
	cluster = os.Args[2]
	openStores()
	if os.Args[1] == "hold" {
		for service := range open {
			prepare(service, "held")
		}
		return
	}
	must(open["embedded"].(*embedded.DB).Update(ctx, "other", func(tx *embedded.Tx) error {
		tx.Record([]byte("seeded"))
		return errors.Join(tx.Put("seed", []byte("value")), tx.Add("count", 7))
	}))
	placeOrders("first")
	// This part is in the embedded store's tables, and its outcome only in the log.
	part := prepare("embedded", "straddling")
	must(json.NewEncoder(os.Stdout).Encode(order.Written{Order: order.Order{Ref: "straddling"}, ID: part.Tx.String(), Tokens: map[string][]byte{"embedded": tokens["embedded"]}}))
	for _, s := range open {
		must(s.Close())
	}
	openStores()
	must(open["embedded"].Commit(ctx, part))
	placeOrders("second")
	must(open["embedded"].Sync(ctx))
}

func openStores() {
	for _, arg := range os.Args[3:] {
		service, place, _ := strings.Cut(arg, "=")
		s, err := stores.Open(ctx, service, place, func(req keelwright.Request, token []byte) error {
			mu.Lock()
			defer mu.Unlock()
			tokens[req.Service] = token
			return setResult(req, token)
		})
		must(err)
		open[service] = s
	}
}

// prepare calls a store without the cluster.
func prepare(service, ref string) keelwright.Part {
	part := keelwright.Part{Service: service}
	copy(part.Tx[:], ref)
	must(open[service].Prepare(ctx, keelwright.Request{Part: part, Payload: order.Order{Ref: ref}.Ops([]string{service})[0].Payload}))
	must(open[service].Sync(ctx))
	return part
}

// placeOrders serves the stores for some orders, and returns once they are drained.
func placeOrders(batch string) {
	serving, stop := context.WithCancel(ctx)
	var services []string
	var stopped sync.WaitGroup
	for service, s := range open {
		services = append(services, service)
		stopped.Go(func() { must(keelwright.Serve(serving, filepath.Join(cluster, "services", service+".toml"), s)) })
	}
	client, err := keelwright.Dial(ctx, filepath.Join(cluster, "client.toml"))
	must(err)
	for n := range 2*len(services) + 1 {
		o := order.Order{Ref: fmt.Sprint(batch, "-", n), KeptAt: services[n%len(services)], InSteps: n >= len(services)}
		if n == 2*len(services) {
			o.DeclinedBy, o.InSteps = "postgres", false
		}
		id, err := place(client, &o, services)
		for tries := 0; err != nil && o.DeclinedBy == "" && !errors.Is(err, keelwright.ErrUnknown) && tries < 100; tries++ {
			time.Sleep(100 * time.Millisecond) // for the services to connect
			id, err = place(client, &o, services)
		}
		if o.DeclinedBy == "" {
			must(err)
			mu.Lock()
			must(json.NewEncoder(os.Stdout).Encode(order.Written{Order: o, ID: id.String(), Tokens: tokens}))
			mu.Unlock()
		}
	}
	must(client.Close())
	stop()
	stopped.Wait()
}

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}
