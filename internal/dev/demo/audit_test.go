package demo

import (
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
)

// The demo itself is run by the tests of cmd/keelwright. This shows that its check can fail.
func TestAudit(t *testing.T) {
	a, b, aborted := keelwright.ID{1}, keelwright.ID{2}, keelwright.ID{3}
	committed := map[keelwright.ID]int64{a: 1, b: 2}
	billing := service{name: "billing", stock: "dollars", perContainer: 10}
	if err := billing.audit(books{applied: []keelwright.ID{b, a}, taken: 30}, committed); err != nil {
		t.Errorf("books that balance: %v", err)
	}
	for want, bad := range map[string]books{
		"not told had committed": {applied: []keelwright.ID{a, aborted}, taken: 30},
		"twice":                  {applied: []keelwright.ID{a, b, a}, taken: 40},
		"only 1 of 2":            {applied: []keelwright.ID{a}, taken: 10},
		"took 31 dollars":        {applied: []keelwright.ID{a, b}, taken: 31},
		"still holds locks":      {applied: []keelwright.ID{a, b}, taken: 30, held: 1},
	} {
		if err := billing.audit(bad, committed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got error %v, want one that says %q", err, want)
		}
	}
}
