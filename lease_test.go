package keelwright_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// "Work that is not prepared holds its locks for three seconds at most, from its first call at that service."
// The store's own Prepare is the probe, so no network is in the figure.
func TestUnpreparedWorkHoldsItsLocksForThreeSecondsAtMost(t *testing.T) {
	other, locked := make(chan struct{}), make(chan time.Time, 1)
	db, err := embedded.Open(t.TempDir(), func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
		if string(req.Payload) == "other" {
			close(other)
			return nil
		}
		if err := tx.Lock("slot"); err != nil {
			return err
		}
		if string(req.Payload) == "probe" {
			return errors.ErrUnsupported // it was free, and nothing is to be kept
		}
		locked <- time.Now()
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	cluster := keelwrighttest.New(t)
	cluster.Serve(db, "yard")

	// Leases are checked at most once in 50 ms, and this other work's ends 10 ms before the one that is timed.
	client := cluster.Client()
	go func() {
		_, _ = client.Run(t.Context(), func(ctx context.Context) error {
			_, _ = keelwright.Step(ctx, "yard", []byte("other"))
			<-t.Context().Done()
			return errors.ErrUnsupported
		})
	}()
	<-other
	time.Sleep(10 * time.Millisecond)

	var held time.Duration // at least
	_, _ = client.Run(t.Context(), func(ctx context.Context) error {
		if held != 0 {
			return errors.ErrUnsupported
		}
		if _, err := keelwright.Step(ctx, "yard", nil); err != nil {
			t.Error(err)
			return err
		}
		probe := keelwright.Request{Part: keelwright.Part{Service: "yard"}, Payload: []byte("probe")}
		for since := <-locked; ; time.Sleep(time.Millisecond) {
			before := time.Since(since)
			if errors.Is(db.Prepare(t.Context(), probe), errors.ErrUnsupported) {
				return errors.ErrUnsupported
			}
			held = before
		}
	})
	if held > 3*time.Second {
		t.Errorf("the lock was still held after %v", held)
	}
}
