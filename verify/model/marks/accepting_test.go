package marks

import "testing"

func TestAnAcceptanceStandsInForAListingOnlyInSmallGroupsAndAfterASync(t *testing.T) {
	for size := 3; size <= 6; size++ {
		for _, a := range []Accepting{{}, {AcceptsLast: true}, {SavesFirst: true}, {AcceptsLast: true, SavesFirst: true}} {
			a.Size = size
			r := a.Check()
			t.Logf("%+v: %d states, %q", a, r.States, r.Trace)
			if safe := r.Violation == ""; safe != (a.AcceptsLast && a.SavesFirst && size <= 4) {
				t.Errorf("whether %+v is safe is %t", a, safe)
			}
		}
	}
}
