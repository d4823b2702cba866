package marks

import "testing"

func TestOnlyDisksThatHaveTheRecordLetAStoreWork(t *testing.T) {
	t.Parallel()
	for rules, safe := range map[Record]bool{
		{Size: 3, Faults: 3}: true, {Size: 4, Faults: 4}: true, {Size: 5, Faults: 2}: true, {Size: 6, Faults: 2}: true,

		{Size: 3, NoLayout: true}:                   false,
		{Size: 3, Faults: 1, PartialCounts: true}:   false,
		{Size: 6, Faults: 2, PartialCounts: true}:   false,
		{Size: 4, Faults: 2, SeatIsKept: true}:      false,
		{Size: 3, Faults: 1, NamesSuffice: true}:    false,
		{Size: 4, Faults: 2, OldDisksGetNone: true}: false,
	} {
		found := rules.Check()
		if t.Logf("%+v: %d states, %q", rules, found.States, found.Trace); (found.Violation == "") != safe {
			t.Errorf("whether %+v is safe is %t", rules, !safe)
		}
	}
}
