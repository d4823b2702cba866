package marks

import (
	"strings"
	"testing"
)

func TestAStoreAndItsCopyAreNeverServedAtOnce(t *testing.T) {
	states, err := Rules{}.Check()
	if t.Logf("%d states", states); err != nil {
		t.Fatal(err)
	}
}

func TestEachWeakenedRuleFails(t *testing.T) {
	for rules, want := range map[Rules]string{
		{VouchBlindly: true}:    "a copy is vouched for",
		{WorkAtOnce: true}:      "both volumes are served",
		{TrustOldMarks: true}:   "both volumes are served",
		{OverlookVouched: true}: "both volumes are served",
		{OneWayProof: true}:     "both volumes are served",
		{CallSuperseded: true}:  "both volumes are served",
		{ForgetCopies: true}:    "a known copy takes over",
		{LapseOnRotation: true}: "a known copy takes over",
	} {
		if _, err := rules.Check(); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("with %+v the model found %v, and should find that %s", rules, err, want)
		}
	}
}
