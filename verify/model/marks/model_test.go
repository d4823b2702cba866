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
		{WorkAtOnce: true}:      "a store that lacks a mark",
		{CallSuperseded: true}:  "both volumes are served",
		{OverlookCommits: true}: "a store that lacks a commit",
		{CoverUnraised: true}:   "a store that lacks a commit",
		{CommitsOnlyOnce: true}: "a store that lacks a commit",
	} {
		if _, err := rules.Check(); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("with %+v the model found %v, and should find that %s", rules, err, want)
		}
	}
}

func TestNoMajorityGivesAFloorAboveACommitThatAClosingChose(t *testing.T) {
	for size := 3; size <= 6; size++ {
		if err := (Floors{Size: size}).Check(); err != nil {
			t.Errorf("of %d: %v", size, err)
		}
	}
	for _, weakened := range []Floors{{Size: 3, KeepToItself: true}, {Size: 4, KeepToItself: true}, {Size: 5, NoForwarding: true}, {Size: 6, NoForwarding: true}} {
		if weakened.Check() == nil {
			t.Errorf("the model finds nothing wrong with %+v", weakened)
		}
	}
}

func TestAWordCoversNoLaterVote(t *testing.T) {
	if err := (Word{}).Check(); err != nil {
		t.Error(err)
	}
	for _, weakened := range []Word{{OwnMarkOnly: true}, {VoteAnyway: true}} {
		if weakened.Check() == nil {
			t.Errorf("the model finds nothing wrong with %+v", weakened)
		}
	}
}

func TestNoStoreWorksWithoutTheCommitsOfEitherGroup(t *testing.T) {
	if err := (Groups{}).Check(); err != nil {
		t.Error(err)
	}
	for weakened, want := range map[Groups]string{{BeginOnOne: true}: "takes new work", {AnswerAnyone: true}: "can veto"} {
		if err := weakened.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %+v the model found %v, and should find that a store %s", weakened, err, want)
		}
	}
}

func TestNoServicesFloorHidesItsNeighboursLoss(t *testing.T) {
	if err := (Neighbours{}).Check(); err != nil {
		t.Error(err)
	}
	for _, weakened := range []Neighbours{{FloorUnchecked: true}, {LossUnnoted: true}, {CheckedOnlyOnce: true}} {
		if err := weakened.Check(); err == nil || !strings.Contains(err.Error(), "hides a loss") {
			t.Errorf("with %+v the model found %v", weakened, err)
		}
	}
}

func TestOnlyALaterMarkRemovesAMark(t *testing.T) {
	if err := (Trims{}).Check(); err != nil {
		t.Error(err)
	}
	if err := (Trims{ByArrival: true}).Check(); err == nil || !strings.Contains(err.Error(), "latest mark is dropped") {
		t.Errorf("with marks dropped by their arrival, the model found %v", err)
	}
}
