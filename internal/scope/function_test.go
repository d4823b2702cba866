package scope

import (
	"context"
	"errors"
	"testing"

	"github.com/keelwright/keelwright/internal/api"
)

func newTry(name byte) *Scope { return ForTry(Try{Info: api.WorkInfo{Name: [16]byte{name}}}) }

func hasFailed(s *Scope) bool { return s.Close(context.Background()).Failure != nil }

func onAnotherGoroutine(ctx context.Context) error {
	result := make(chan error)
	go func() { result <- CheckOutside(ctx) }()
	return <-result
}

func TestAFunctionMayUseNoContextThatIsOlderThanItself(t *testing.T) {
	for name, mark := range map[string]func(context.Context) context.Context{"outside": Outside, "request": MarkRequest} {
		t.Run(name, func(t *testing.T) {
			kept, careful, careless := mark(t.Context()), newTry(1), newTry(2)
			leave := careful.EnterFunction()
			err := errors.Join(CheckOutside(mark(t.Context())), CheckOutside(Outside(kept)), onAnotherGoroutine(kept))
			leave()
			if err != nil || hasFailed(careful) {
				t.Errorf("a new mark, or the old one on another goroutine, got %v or failed the try", err)
			}

			leave = careless.EnterFunction()
			err = CheckOutside(context.WithoutCancel(kept))
			leave()
			if err != errOlderContext || !hasFailed(careless) {
				t.Errorf("the old mark got %v, and must be refused and fail the try", err)
			}
			if err := CheckOutside(kept); err != nil {
				t.Errorf("after the function: %v", err)
			}
		})
	}
}

// A function may call its own server's handler directly, as a route that serves a batch does.
func TestARequestIsAsOldAsTheContextThatItIsServedWith(t *testing.T) {
	older := map[string]context.Context{"outside": Outside(t.Context()), "request": MarkRequest(t.Context())}
	for name, kept := range older {
		try := newTry(1)
		leave := try.EnterFunction()
		meant, served := CheckOutside(MarkRequest(Outside(kept))), onAnotherGoroutine(MarkRequest(kept))
		slip := CheckOutside(MarkRequest(kept))
		leave()
		if meant != nil || served != nil || slip != errOlderContext || !hasFailed(try) {
			t.Errorf("%s: marked anew: %v; on a server's goroutine: %v; as it was kept: %v", name, meant, served, slip)
		}
	}
}

func TestAnOuterFunctionIsJudgedAgainOnceAnInnerOneReturns(t *testing.T) {
	oldest, outer, inner := Outside(t.Context()), newTry(1), newTry(2)
	defer outer.EnterFunction()()
	between := Outside(t.Context())
	leave := inner.EnterFunction()
	inInner := CheckOutside(between)
	leave()
	if inInner == nil || CheckOutside(between) != nil || CheckOutside(oldest) == nil {
		t.Error("the outer function's own mark must be refused only in the inner one, and an older mark in both")
	}
}

func TestAFunctionThatUsesAnotherTransactionsContextFailsBoth(t *testing.T) {
	for name, fails := range map[byte]bool{1: false, 2: true} {
		own, used := newTry(1), newTry(name)
		leave := own.EnterFunction()
		used.Use()
		leave()
		if hasFailed(own) != fails || hasFailed(used) != fails {
			t.Errorf("the function of try 1 uses a scope of try %d: both must have failed: %v", name, fails)
		}
	}
}

func TestTheRuleCostsAnOrdinaryStatementNoAllocation(t *testing.T) {
	defer newTry(1).EnterFunction()()
	for _, ctx := range []context.Context{Outside(t.Context()), MarkRequest(t.Context())} {
		if n := testing.AllocsPerRun(100, func() { _ = CheckOutside(ctx) }); n > 0 {
			t.Errorf("the check makes %v allocations", n)
		}
	}
}

func BenchmarkOrdinaryStatement(b *testing.B) {
	defer newTry(1).EnterFunction()()
	ctx := MarkRequest(b.Context())
	for b.Loop() {
		_ = CheckOutside(ctx)
	}
}

func BenchmarkFunction(b *testing.B) {
	s := newTry(1)
	for b.Loop() {
		s.EnterFunction()()
	}
}
