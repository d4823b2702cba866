package apitest_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// Any error but ErrUnknown says that the key is free.
func TestOnlyItsServiceCanSayThatAKeyIsFree(t *testing.T) {
	t.Parallel()
	cluster := keelwrighttest.New(t)
	db := must(embedded.Open(t.TempDir(), counter))
	defer db.Close()
	defer cluster.Serve(db, "billing")()
	book := func(client *keelwright.Client, ops ...keelwright.Op) (keelwright.Result, error) {
		return client.Exec(t.Context(), ops, keelwright.Key("billing", "order 1"), keelwright.ReadYourWrites())
	}
	charge := keelwright.Op{Service: "billing", Payload: []byte("account")}
	first := must(book(cluster.Client(), charge))

	if again, err := book(cluster.Client(), charge, charge); !errors.Is(err, keelwright.ErrUnknown) || !strings.Contains(err.Error(), first.ID.String()) {
		t.Errorf("a repeat with a mistake in its operations gave %+v, %v", again, err)
	}
	if _, err := book(cluster.Dial(cluster.ClientProfile("stranger", "yard")), charge); !errors.Is(err, keelwright.ErrUnknown) {
		t.Errorf("a client that may not ask the service was told %v, want ErrUnknown", err)
	}
}

func serveCounter(t *testing.T, cluster *keelwrighttest.Cluster, service string) (db *embedded.DB, stop func()) {
	db = must(embedded.Open(t.TempDir(), counter))
	t.Cleanup(func() { check(db.Close()) })
	return db, cluster.Serve(db, service)
}

// guarantees.md: "An error other than unknown means that no try submitted before this one has committed or will."
// An order is booked, one of its services goes down, and the customer sends the order again.
func TestAnErrorOtherThanUnknownMeansThatTheKeyIsFree(t *testing.T) {
	key := keelwright.Key("billing", "order 1")
	for name, book := range map[string]func(context.Context, *keelwright.Client) (keelwright.Result, error){
		"Exec": func(ctx context.Context, c *keelwright.Client) (keelwright.Result, error) {
			return c.Exec(ctx, []keelwright.Op{{Service: "vessel", Payload: []byte("slot")}}, key)
		},
		"Run with ReadYourWrites": func(ctx context.Context, c *keelwright.Client) (keelwright.Result, error) {
			return c.Run(ctx, func(ctx context.Context) error { _, err := step(ctx, "vessel", "slot"); return err }, key, keelwright.ReadYourWrites())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := keelwrighttest.New(t)
			serveCounter(t, cluster, "billing")
			_, stopVessel := serveCounter(t, cluster, "vessel")
			first := must(book(t.Context(), cluster.Client()))
			stopVessel()

			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if _, err := book(ctx, cluster.Client()); err != nil && !errors.Is(err, keelwright.ErrUnknown) {
				t.Errorf("%s has committed under the key, and a repeat gave an error that is not ErrUnknown: %v", first.ID, err)
			}
		})
	}
}
