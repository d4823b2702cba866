package keelwrighttest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestAClusterCommitsWhileAMajorityRuns(t *testing.T) {
	cluster := keelwrighttest.New(t)
	store, err := embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	cluster.Serve(store, "yard")
	commit := func(client *keelwright.Client, limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		_, err := client.Commit(ctx, keelwright.Op{Service: "yard"})
		return err
	}

	if err := commit(cluster.Client(), time.Minute); err != nil {
		t.Fatal(err)
	}
	if err := commit(cluster.Dial(cluster.ClientProfile("clerk", "billing")), time.Minute); !errors.Is(err, keelwright.ErrInvalid) {
		t.Fatalf("a client that may not address the service got %v", err)
	}
	cluster.StopAcceptor(0)
	cluster.StopAcceptor(1)
	if commit(cluster.Client(), 200*time.Millisecond) == nil {
		t.Fatal("one acceptor of three committed a transaction")
	}
	cluster.StartAcceptor(0)
	cluster.StartAcceptor(1)
	cluster.Await("yard")
	if err := commit(cluster.Dial(cluster.ClientProfile("desk")), time.Minute); err != nil {
		t.Fatal(err)
	}
}
