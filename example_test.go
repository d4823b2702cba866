package keelwright_test

import (
	"context"
	"fmt"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// A first client. To run it yourself, start `keelwright dev` and a participant for each service.
func Example() {
	profile := exampleClient() // with `keelwright dev`: "keelwright-dev/client.toml"
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	client, err := keelwright.Dial(ctx, profile)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	_, err = client.Commit(ctx,
		keelwright.Op{Service: "vessel", Payload: []byte("3 slots to Rotterdam")},
		keelwright.Op{Service: "billing", Payload: []byte("$3,600")})
	if err != nil {
		log.Fatal(err) // aborted, refused, unknown or invalid: it says which, and what to do
	}
	fmt.Println("committed in both services")
	// Output: committed in both services
}

// A program that takes its work from a queue needs no goroutine for each transaction.
func ExampleClient_Go() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	client, err := keelwright.Dial(ctx, exampleClient())
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	var pending sync.WaitGroup
	var committed atomic.Int64
	for order := range 100 {
		payload := fmt.Appendf(nil, "order %d", order)
		ops := []keelwright.Op{{Service: "vessel", Payload: payload}, {Service: "billing", Payload: payload}}
		pending.Add(1)
		client.Go(ctx, ops, func(id keelwright.ID, err error) {
			defer pending.Done()
			if err != nil {
				log.Printf("order %d, transaction %s: %v", order, id, err) // the errors are those of Commit
				return
			}
			committed.Add(1)
		})
	}
	pending.Wait()
	fmt.Println(committed.Load(), "committed")
	// Output: 100 committed
}

// A first participant: a yard that gives each bay to the first transaction that asks for it.
func ExampleServe() {
	// With `keelwright dev`: signal.NotifyContext, "keelwright-dev/services/yard.toml", any folder.
	ctx, profile, dir := exampleYard()
	db, err := embedded.Open(dir, func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		bay := string(req.Payload)
		if taken, err := tx.Get(bay); err != nil {
			return err
		} else if taken != nil {
			return keelwright.Decline("%s is taken", bay)
		}
		return tx.Put(bay, req.Tx[:]) // held under a lock, and applied only if every service agrees
	})
	if err != nil {
		log.Fatal(err)
	}
	defer db.Close()
	if err := keelwright.Serve(ctx, profile, db); err != nil { // until ctx ends
		log.Fatal(err)
	}
	// Output:
	// a client asks for bay 7: committed
	// a client asks for bay 7: aborted, because yard says "bay 7 is taken"
}
