package sqlstore

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAServerIsUsedOnlyWithinATermOfAFindingThatItIsThePrimary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, findings, frozen := "old", 0, errors.New("read-only")
		var unfit error
		l := Lease{Find: func() (string, error) {
			findings++
			server, err := primary, unfit
			time.Sleep(LeaseTerm / 2) // the answer is slow, and the lease runs from the question
			return server, err
		}}
		want := func(server string, want error, wantFindings int) {
			t.Helper()
			time.Sleep(time.Nanosecond)
			if err := l.Check(t.Context(), server); err != want || findings != wantFindings {
				t.Fatalf("Check(%s) = %v after %d findings, want %v after %d", server, err, findings, want, wantFindings)
			}
		}
		want("old", nil, 1)
		unfit = frozen
		want("old", nil, 1)
		time.Sleep(LeaseTerm / 2)
		want("old", frozen, 2)
		primary, unfit = "new", nil
		want("old", ErrNotPrimary, 3)
		want("new", nil, 3)

		time.Sleep(LeaseTerm)
		var callers sync.WaitGroup
		for range 10 {
			callers.Go(func() { _ = l.Check(t.Context(), "new") })
		}
		if callers.Wait(); findings > 5 {
			t.Errorf("ten callers took %d findings", findings-3)
		}
	})
}
