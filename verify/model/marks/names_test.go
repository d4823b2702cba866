package marks

import "testing"

func TestOnlyOneStoreBeginsWorkUnderAName(t *testing.T) {
	const twoBegin, vetoes = "two stores begin work", "a store can veto the work of another"
	t.Parallel()
	for rules, want := range map[Names]string{
		{Size: 3}: "", {Size: 4}: "", {Size: 5}: "", {Size: 6}: "",
		{Size: 3, BeginOnAMajority: true}: vetoes,
		{Size: 5, BeginOnAMajority: true}: vetoes,
		{Size: 4, NewDisksVouch: true}:    twoBegin,
	} {
		found := rules.Check()
		if t.Logf("%+v: %d states", rules, found.States); found.Violation != want {
			t.Errorf("%+v gives %q after %q, and should give %q", rules, found.Violation, found.Trace, want)
		}
	}
}

func TestOnlyAStoreThatWorkedBeforeAnUpgradeIsNamedWithoutAWideQuorum(t *testing.T) {
	const named = "a new store is named without a wide quorum"
	for rules, want := range map[Notes]string{
		{}: "", {ServedEarlier: true}: "", {PostFirst: true}: named, {ReadBoardLast: true}: named,
	} {
		if found := rules.Check(); found.Violation != want {
			t.Errorf("%+v gives %q after %q, and should give %q", rules, found.Violation, found.Trace, want)
		}
	}
}
