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

func awaitNil(t *testing.T, f func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if err := f(); err == nil {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}

func TestANewClientStartsWhileTheAcceptorsAreOutOfReach(t *testing.T) {
	t.Parallel()
	cluster := keelwrighttest.New(t)
	store, err := embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	cluster.Serve(store, "yard")
	profile := cluster.ClientProfile("desk")
	for i := range keelwrighttest.Acceptors {
		cluster.StopAcceptor(i)
	}
	client, err := keelwright.NewClient(t.Context(), profile)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	book := func() error {
		_, err := client.Commit(t.Context(), keelwright.Op{Service: "yard"})
		return err
	}
	if err := book(); client.Ready() == nil || !errors.Is(err, keelwright.ErrRefused) {
		t.Fatalf("in the outage, Ready is %v and Commit %v", client.Ready(), err)
	}
	for i := range keelwrighttest.Acceptors {
		cluster.StartAcceptor(i)
	}
	awaitNil(t, client.Ready)
	awaitNil(t, book)
}
