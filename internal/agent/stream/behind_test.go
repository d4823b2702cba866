package stream

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright"
)

type roomyStore struct{ keelwright.WorkStore }

func (roomyStore) Begin(context.Context, string, keelwright.WorkInfo) (keelwright.Work, error) {
	return nil, nil
}

func TestAProcessThatIsBehindGetsLittleWorkUntilItStopsSayingSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Server)
		slow, other := &connection{Server: s, ctx: t.Context(), greeted: true}, &connection{Server: s}
		s.handlers.of = map[string][]*connection{"alone": {slow}, "shared": {slow, other}}
		expect := func(when, service string, want *connection) {
			t.Helper()
			for range 3 {
				w, err := s.Store(roomyStore{}).Begin(t.Context(), service, keelwright.WorkInfo{})
				if want == nil && !errors.Is(err, keelwright.ErrNoRoom) || want != nil && (err != nil || w.(*work).holder != want) {
					t.Errorf("%s, work went to the wrong process or was wrongly refused: %v", when, err)
				}
			}
		}
		if err := slow.dispatch(&Request{Op: "behind"}); err != nil {
			t.Fatal(err)
		}
		slow.newLoan(false) // its own requests' work must not shut payloads out
		for range behindLoans {
			expect("while it has little work", "alone", slow)
			slow.newLoan(true)
		}
		expect("once it has enough", "alone", nil)
		expect("beside another process", "shared", other)
		time.Sleep(behindLife + 1)
		expect("once it has caught up", "alone", slow)
	})
}
