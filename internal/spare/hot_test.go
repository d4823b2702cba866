package spare

import (
	"context"
	"slices"
	"testing"
	"unsafe"
)

func (s *HotSet) has(p unsafe.Pointer) bool {
	return slices.ContainsFunc(s.runs[:s.n], func(run uintptr) bool {
		return uintptr(p)-run&^(lineBytes-1) < run%lineBytes*lineBytes
	})
}

type owner struct{ buffer []byte }

func (o *owner) ListHot(s *HotSet) {
	Hot(s, o)
	HotEnd(s, o.buffer)
}

// These are globals, since a stack may move.
var (
	large  [4096]byte
	fields struct{ from, until [256]byte }
	inner  = &struct{ context.Context }{context.Background()}
	lister = &owner{make([]byte, 1000, 2000)}
)

func TestASetHasWhatWasAddedAndNoMore(t *testing.T) {
	var s HotSet
	Hot(&s, &large)
	s.AddBoxed(lister)
	HotFields(&s, &fields.from, &fields.until)
	HotContext(&s, context.WithValue(inner, lister, 1))
	for name, c := range map[string]struct {
		at   unsafe.Pointer
		want bool
	}{
		"an object's start":  {unsafe.Pointer(&large), true},
		"its end":            {unsafe.Pointer(&large[4095]), false},
		"a field in a range": {unsafe.Pointer(&fields.from[255]), true},
		"one beyond it":      {unsafe.Pointer(&fields.until[lineBytes]), false},
		"a wrapped context":  {unsafe.Pointer(inner), true},
		"a boxed value":      {unsafe.Pointer(lister), true},
		"what that lists":    {unsafe.Pointer(&lister.buffer[:1001][1000]), true},
		"what it does not":   {unsafe.Pointer(&lister.buffer[500]), false},
	} {
		if s.has(c.at) != c.want {
			t.Errorf("whether it has %s is %t", name, !c.want)
		}
	}
}

func TestNothingIsAddedForWhatIsNilOrFull(t *testing.T) {
	var s HotSet
	Hot[int](&s, nil)
	HotStart[int](&s, nil)
	HotEnd(&s, large[:])
	HotFunc[func()](&s, nil)
	s.AddBoxed(nil)
	HotFirst(&s, large[:], 0)
	HotMethods[error](&s, nil)
	if n := s.n; n != 0 {
		t.Errorf("it has %d runs", n)
	}
}

func TestAFullSetOfAddressesThatLeadNowhereIsFetchedWithoutAFault(t *testing.T) {
	var s HotSet
	for range 2 * maxRuns {
		Hot(&s, &large)
	}
	if n := s.n; n != maxRuns {
		t.Fatalf("it has %d runs, want %d", n, maxRuns)
	}
	for i := range s.runs {
		s.runs[i] = uintptr(i) * (lineBytes + 1) // of every length
	}
	s.Fetch()
}
