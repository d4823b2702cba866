// Package fences compares the rules by which an admission could bar the late commit of a part that its store has lost.
//
// It goes through every history of one transaction, one admission and one wide recovery. Some members accept the commit.
// A majority is fenced, and lists what it has accepted. Then a wide quorum decides. A forgetful member hides the commit or
// the fence whenever it likes, and accepts in spite of the fence.
package fences

import (
	"math/bits"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// A view is what the recovery can know.
type view struct {
	commit, fenced uint // who reports each
	excused        bool // the admission's second phase has said that some member listed it
	inStore        bool
}

const safe, late, undone = "safe", "a lost part commits late", "a saved commit is aborted"

func check(size int, commits func(view) bool) string {
	all, verdict := uint(1)<<size, safe
	for history := range all * all * all * all {
		accepted, admitting, deciding, forgetful := history%all, history/all%all, history/all/all%all, history/all/all/all
		if bits.OnesCount(admitting) < quorum.Majority(size) || bits.OnesCount(deciding) < quorum.WideSize(size) || bits.OnesCount(forgetful) > quorum.Forgetful(size) {
			continue
		}
		for choice := range uint(16) {
			hides := func(bit int) uint { return forgetful * (choice >> bit & 1) }
			lost := choice&8 != 0
			if lost && forgetful != 0 && !quorum.Even(size) {
				continue // beyond the guarantees
			}
			listed := accepted&admitting&^hides(0) != 0
			committed := commits(view{accepted & deciding &^ hides(1), admitting & deciding &^ hides(2), listed, !lost})
			if !committed && bits.OnesCount(accepted) >= quorum.Majority(size) {
				return undone
			}
			if committed && lost && !listed {
				verdict = late
			}
		}
	}
	return verdict
}

func TestRules(t *testing.T) {
	for name, rule := range map[string]struct {
		odd, even string
		commits   func(view) bool
	}{
		"refuse late proposals":     {late, late, func(v view) bool { return v.commit != 0 }},
		"believe only the fenced":   {undone, undone, func(v view) bool { return v.commit&v.fenced != 0 }},
		"or else ask the store":     {safe, undone, func(v view) bool { return v.commit&v.fenced != 0 || v.commit != 0 && v.inStore }},
		"two phases":                {undone, safe, func(v view) bool { return v.commit != 0 && v.excused }},
		"two phases, and the store": {safe, safe, func(v view) bool { return v.commit != 0 && (v.excused || v.inStore) }},
	} {
		for size := 3; size <= 6; size++ {
			if got, want := check(size, rule.commits), []string{rule.even, rule.odd}[size%2]; got != want {
				t.Errorf("%s, of %d: got %q, want %q", name, size, got, want)
			}
		}
	}
}
