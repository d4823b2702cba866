package keelwrighttest_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// A closedYard declines everything, but only in Prepare.
type closedYard struct{ *embedded.DB }

func (closedYard) Prepare(context.Context, keelwright.Request) error {
	return keelwright.Decline("closed")
}

func TestNoWorkCommitsPastTheChecksOfATypeThatEmbedsAStore(t *testing.T) {
	t.Parallel()
	cluster := keelwrighttest.New(t)
	db, err := embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	exec := func() error {
		_, err := cluster.Client().Exec(t.Context(), []keelwright.Op{{Service: "yard"}})
		return err
	}

	started, err := keelwright.Start(t.Context(), cluster.ServiceProfile("yard"), closedYard{db})
	if err == nil {
		defer started.Close()
		cluster.Await("yard")
		t.Fatalf("the service has started, and an Exec that it should decline returns %v", exec())
	}
	if !errors.Is(err, keelwright.ErrInvalid) || !strings.Contains(err.Error(), "embed only the interface") {
		t.Fatalf("Start returns %v", err)
	}

	cluster.Serve(struct{ keelwright.Store }{closedYard{db}}, "yard") // as the error advises
	if aborted, _ := errors.AsType[*keelwright.AbortedError](exec()); aborted == nil || aborted.Reason != "closed" {
		t.Errorf("an Exec gets %v, and should be declined", aborted)
	}
}
