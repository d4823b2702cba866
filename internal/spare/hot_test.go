package spare

import (
	"slices"
	"testing"
	"unsafe"
)

func (s *HotSet) has(p unsafe.Pointer) bool {
	return slices.Contains(s.lines[:s.n], uintptr(p)&^(lineBytes-1))
}

type owner struct{ buffer []byte }

func (o *owner) ListHot(s *HotSet) { HotEnd(s, o.buffer) }

// These are globals, since a stack may move.
var (
	large  [4096]byte
	lister = &owner{make([]byte, 1000, 2000)}
)

func TestASetHasWhatWasAddedAndNoMore(t *testing.T) {
	var s HotSet
	Hot(&s, &large)
	s.AddBoxed(lister)
	for name, c := range map[string]struct {
		at   unsafe.Pointer
		want bool
	}{
		"an object's start": {unsafe.Pointer(&large), true},
		"its end":           {unsafe.Pointer(&large[4095]), false},
		"a boxed value":     {unsafe.Pointer(lister), true},
		"what that lists":   {unsafe.Pointer(&lister.buffer[:1001][1000]), true},
		"what it does not":  {unsafe.Pointer(&lister.buffer[500]), false},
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
	if s.n != 0 {
		t.Errorf("it has %d lines", s.n)
	}
}

func TestAFullSetOfAddressesThatLeadNowhereIsFetchedWithoutAFault(t *testing.T) {
	var s HotSet
	for range 2 * maxLines {
		Hot(&s, &large)
	}
	if s.n != maxLines {
		t.Fatalf("it has %d lines, want %d", s.n, maxLines)
	}
	for i := range s.lines {
		s.lines[i] = uintptr(i) * lineBytes
	}
	s.Fetch()
}
