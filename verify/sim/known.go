package sim

import (
	"fmt"
	"slices"
)

// A knownBug says that an open bug breaks one rule in one scenario. A run counts such violations under the bug's id, and goes on.
// Each rule says which symptom is the bug's. Once the bug is fixed, take it out of [knownBugs], and that symptom ends a run like any other.
type knownBug struct {
	id, rule string
	scenario func(*world, *group) bool
}

func inOddGroups(_ *world, g *group) bool     { return !g.even() }
func inEvenGroups(_ *world, g *group) bool    { return g.even() }
func inAnyGroup(*world, *group) bool          { return true }
func withSpares(w *world, _ *group) bool      { return w.spareAfter > 0 } // whose faults are the longest
func afterLostWrites(w *world, _ *group) bool { return w.losesWrites || w.losesAZone }

var (
	waitsForADispute       = &knownBug{"core-14", "P4", inAnyGroup}
	waitsBehindALostDisk   = &knownBug{"record-8", "P4", inAnyGroup}
	waitsBesideAnOldDisk   = &knownBug{"open-24", "P4", inEvenGroups}
	waitsForAnEarlierLoss  = &knownBug{"open-24", "P4", inEvenGroups}
	waitsWithAMemberAway   = &knownBug{"check-10", "P4", inOddGroups}
	waitsAfterRestarts     = &knownBug{"open-28", "P4", inAnyGroup}
	waitsAtASuccessor      = &knownBug{"core-91", "P4", inAnyGroup}
	preparedAfterItsList   = &knownBug{"core-8201", "P4", withSpares}
	splitByALie            = &knownBug{"core-2", "P1 and P2", inOddGroups}
	changedAfterLostWrites = &knownBug{"core-8", "P1 and P2", afterLostWrites}
)

// knownBugs are the marks in force. A wait is counted under the first that explains it, together with those before it.
var knownBugs = markSet{
	waitsForADispute, waitsBehindALostDisk, waitsBesideAnOldDisk, waitsForAnEarlierLoss,
	waitsWithAMemberAway, waitsAfterRestarts, waitsAtASuccessor, splitByALie, changedAfterLostWrites, preparedAfterItsList,
}

func (b *knownBug) counter() string { return fmt.Sprintf("KNOWN BUG %s (%s)", b.id, b.rule) }

// A markSet is some of [knownBugs].
type markSet []*knownBug

func (m markSet) cover(b *knownBug, w *world, g *group) bool {
	return slices.Contains(m, b) && b.scenario(w, g)
}

// countKnown counts a transaction once for each bug.
func (w *world) countKnown(b *knownBug, t *transaction) {
	if !slices.Contains(t.bugs, b.id) {
		t.bugs = append(t.bugs, b.id)
		w.logf("%s: %v", b.counter(), t.ID)
		w.count(b.counter())
	}
}

// violateAs ends the run for a bug's symptom, unless that bug is marked in the transaction's scenario.
func (w *world) violateAs(b *knownBug, t *transaction, format string, args ...any) {
	if !w.marked.cover(b, w, w.groups[t.ID.Epoch.Series.Group()]) {
		w.violate(b.rule, format, args...)
	}
	w.countKnown(b, t)
}
