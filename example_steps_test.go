package keelwright_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// quote is the handler of two services. One reserves slots and names their price, and the other charges it.
func quote(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
	if req.Service == "berths" {
		if err := tx.Add("slots sold", 3); err != nil {
			return err
		}
		return req.SetResult([]byte("$3,600"))
	}
	if err := tx.Add("invoices", 1); err != nil {
		return err
	}
	n, err := tx.Count("invoices")
	if err != nil {
		return err
	}
	return req.SetResult(fmt.Appendf(nil, "invoice %d for %s", n, req.Payload))
}

// A booking in which one service charges the price that another has set. It is made twice under one
// key, as by a caller that did not hear the first answer.
func ExampleClient_Run() {
	profile := exampleServices(quote, "berths", "invoices")
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	client, err := keelwright.Dial(ctx, profile)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	for range 2 {
		result, err := client.Run(ctx, func(ctx context.Context) error {
			price, err := keelwright.Step(ctx, "berths", []byte("3 slots to Rotterdam"))
			if err != nil {
				return err
			}
			_, err = keelwright.Step(ctx, "invoices", price)
			return err
		}, keelwright.Key("invoices", "order 1042"), keelwright.ReadYourWrites())
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s, repeated: %v\n", result.Values["invoices"], result.Repeated)
	}
	// Output:
	// invoice 1 for $3,600, repeated: false
	// invoice 1 for $3,600, repeated: true
}
