package disputes

import (
	"strings"
	"testing"
)

var (
	lying = Model{Lies: true, Away: true}
	lost  = Model{LosesWrites: true, Away: true}
)

func TestTheRulesHold(t *testing.T) {
	for name, m := range map[string]Model{"no lie changes an outcome while the disks are whole": lying, "a witness is heard however long it is away": lost} {
		r := m.Explore()
		if r.Violation != "" || !r.Forces {
			t.Errorf("%s: %+v", name, r)
		}
		t.Logf("%s: %d states", name, r.States)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, x := range []struct {
		without  string
		mutation Mutation
		in       Model
		want     string
	}{
		{"a list names the aborts that were saved", ListNamesNoAborts, lying, BothTold},
		{"an acceptor saves that it tells a presumed abort", TellingNotSaved, lying, BothTold},
		{"an order takes every member's word", OneMembersWord, lying, BothTold},
		{"a member that has given it tells no abort, even after a veto", AgreementIgnored, lying, BothTold},
		{"the services are asked", NobodyIsAsked, lost, Split},
		{"all of them are", OnlyTheFirstIsAsked, lost, Split},
		{"one that is away is waited for", SilenceIsAnAbort, lost, Split},
		{"the tombstone says that the list was doubtful", TombstoneHasNoDoubt, lost, Split},
		{"a denial after the retention is no answer", ExpiredDenialCounts, lost, Split},
	} {
		x.in.Mutation = x.mutation
		r := x.in.Explore()
		if r.Violation != x.want {
			t.Errorf("without the rule that %s: %+v", x.without, r)
		}
		t.Logf("without the rule that %s: %s", x.without, strings.Join(r.Trace, "; "))
	}
}

func TestARetirementGivesOneOutcome(t *testing.T) {
	r := Retirement{}.Explore()
	if r.Violation != "" || !r.Forces {
		t.Errorf("%+v", r)
	}
	t.Logf("%d states", r.States)
	for without, mutation := range map[string]Mutation{
		"a successor agrees only once each old member has said that it has retired": SuccessorAgreesAlone,
		"such a member tells no abort":                                              RetiredGroupTells,
		"nor does the successor until the group has retired":                        SuccessorTellsEarly,
		"a member that is retiring agrees to nothing":                               RetiringGroupAgrees,
		"what all of the old group agreed binds its successor":                      AgreementNotInherited,
	} {
		r := Retirement{mutation}.Explore()
		if r.Violation != BothTold {
			t.Errorf("without the rule that %s: %+v", without, r)
		}
		t.Logf("without the rule that %s: %s", without, strings.Join(r.Trace, "; "))
	}
}

func TestAReplacedMachineSplitsNoPresumedAbort(t *testing.T) {
	for _, m := range []Replacement{{Heedless: true}, {Dies: true, Expires: true}} {
		if r := m.Explore(); r.Violation != "" {
			t.Errorf("%+v: %+v", m, r)
		}
	}
	for without, m := range map[string]Replacement{
		"a register with a commit disputes the abort":                                  {Heedless: true, Mutation: RegisterIsNoWitness},
		"a client waits for a witness":                                                 {Mutation: ClientNeedsNoWitness},
		"the abort is not saved as told meanwhile":                                     {Heedless: true, Mutation: LookupSavesTelling},
		"a service looks in its register, since it may have died before it obeyed":     {Heedless: true, Dies: true},
		"or may ask when the group no longer does":                                     {Heedless: true, Expires: true},
		"no other replica accepts meanwhile, which is beyond the limit of F bad disks": {Replicas: true},
	} {
		r := m.Explore()
		if r.Violation != Split {
			t.Errorf("without the rule that %s: %+v", without, r)
		}
		t.Logf("without the rule that %s: %s", without, strings.Join(r.Trace, "; "))
	}
}

func TestAReplacedMachineAndASnapshotThatMeetAgainChooseNoStrayCommit(t *testing.T) {
	if r := (Reunion{}).Explore(); r.Violation != "" {
		t.Errorf("%+v", r)
	}
	for without, m := range map[string]Reunion{
		"a member refuses the commit of one that has been away": {TakesTheOthers: true},
		"and its own repeat of that":                            {TakesItsOwn: true},
		"their session ends, which the product cannot see to":   {FrozenTogether: true},
		"they meet before a vote comes, which it cannot ensure": {VotesComeFirst: true},
	} {
		r := m.Explore()
		if r.Violation != Split {
			t.Errorf("without the rule that %s: %+v", without, r)
		}
		t.Logf("without the rule that %s: %s", without, strings.Join(r.Trace, "; "))
	}
}

// See core-9. No store has such a fence yet.
func TestOnlyAFenceInEveryStoreWouldOutlastAReplacedMachineAndASnapshot(t *testing.T) {
	for m, want := range map[Resumption]string{
		{Closes: AtOnce}:                         Split,
		{Closes: Never}:                          Unclosed,
		{Closes: OnceUnheld}:                     Split,
		{Closes: AtOnce, NeedsWitness: true}:     Frozen,
		{Closes: OnceUnheld, NeedsWitness: true}: Frozen,
		{Closes: OnceFenced}:                     "",
	} {
		r := m.Explore()
		if r.Violation != want {
			t.Errorf("%+v: want %q, and got %+v", m, want, r)
		}
		t.Logf("%+v, %d states: %s", m, r.States, strings.Join(r.Trace, "; "))
	}
}

// See core-8.
func TestAToldOutcomeWouldOutlastEveryDiskOnlyWithBothRules(t *testing.T) {
	for m, want := range map[Blackout]string{{}: BothTold, {RecordsAborts: true}: BothTold, {CommitsIfHeld: true}: BothTold, {true, true}: ""} {
		if r := m.Explore(); r.Violation != want {
			t.Errorf("%+v: want %q, and got %+v", m, want, r)
		}
	}
}
