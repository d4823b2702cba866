package middleware_test

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
)

func TestACallWithAKeyIsRefusedOutsideATransaction(t *testing.T) {
	t.Parallel()
	forEachProtocol(t, func(w *world) {
		call := w.dial(w.T, "yard", w.start("yard", 1, record).addresses[0])
		if err := call(keelwright.By(keelwright.Outside(w.Context()), "acme"), "box"); !errors.Is(err, keelwright.ErrInvalid) {
			w.Errorf("a call that no shard would have checked returned %v", err)
		}
	})
}
