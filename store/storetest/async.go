package storetest

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
)

// asyncCases are for a [Subject] that is also a [keelwright.AsyncStore].
var asyncCases = []testCase{
	{"calls that are started together each report their own result, once", func(t *trial) {
		const parts = 90
		store, calls := t.store.(keelwright.AsyncStore), &started{trial: t}
		nth := func(n int) keelwright.Part { return part(1, 5, uint64(n), "yard") }
		decline := context.WithValue(t.Context(), verdictKey{}, func() error { return keelwright.Decline("full") })
		for n := range parts {
			if req := request(nth(n), fmt.Sprint("k", n)); n%3 == 0 {
				store.StartPrepare(decline, req, calls.want(keelwright.ErrDeclined))
			} else {
				store.StartPrepare(t.Context(), req, calls.want(nil))
			}
		}
		calls.wait()
		t.sync()
		for n := 0; n < parts; n += 3 {
			store.StartCommit(t.Context(), nth(n), calls.want(keelwright.ErrLost))
			store.StartCommit(t.Context(), nth(n+1), calls.want(nil))
			store.StartAbort(t.Context(), nth(n+2), calls.want(nil))
		}
		calls.wait()
		t.sync()
		t.crash()
		t.wantHeld()
		for n := range parts {
			t.wantCount("yard", fmt.Sprint("k", n), int64(n%3%2))
		}
	}},
	{"a started prepare is fenced, and reports although its context has ended", func(t *trial) {
		store, calls := t.store.(keelwright.AsyncStore), &started{trial: t}
		t.prepare(first, "k")
		t.commit(first)
		t.wantState(second, keelwright.PartVetoed)
		store.StartPrepare(t.Context(), request(first, "k"), calls.want(nil))
		store.StartPrepare(t.Context(), request(second, "k"), calls.want(keelwright.ErrVetoed))
		calls.wait()
		t.wantHeld()

		ended, end := context.WithCancel(t.Context())
		end()
		store.StartPrepare(ended, request(second, "k"), calls.want(keelwright.ErrVetoed, context.Canceled))
		calls.wait()
	}},
}

// started counts the calls that have not reported.
type started struct {
	*trial
	open atomic.Int64
}

// want returns the done function for a call that must report one of the given answers.
func (s *started) want(answers ...error) func(error) {
	s.open.Add(1)
	var reported atomic.Bool
	return func(err error) {
		if reported.Swap(true) {
			s.Errorf("a call reported a second time, with %v", err)
			return
		}
		defer s.open.Add(-1)
		for _, want := range answers {
			if errors.Is(err, want) {
				return
			}
		}
		s.Errorf("a call reported %v, want one of %v", err, answers)
	}
}

func (s *started) wait() {
	s.Helper()
	for giveUp := time.Now().Add(time.Minute); s.open.Load() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			s.Fatalf("%d calls never reported", s.open.Load())
		}
	}
}
