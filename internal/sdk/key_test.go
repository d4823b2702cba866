package sdk_test

import (
	"errors"
	"testing"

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

	if again, err := book(cluster.Client(), charge, charge); err != nil || again.ID != first.ID || !again.Repeated {
		t.Errorf("a repeat with a mistake in its operations gave %+v, %v", again, err)
	}
	if _, err := book(cluster.Dial(cluster.ClientProfile("stranger", "yard")), charge); !errors.Is(err, keelwright.ErrUnknown) {
		t.Errorf("a client that may not ask the service was told %v, want ErrUnknown", err)
	}
}
