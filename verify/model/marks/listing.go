package marks

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/verify/model/search"
)

// Listing is a model of one part whose vote is with a coordinator, which asks the members to list it. The store has
// lost the part. A successor begins to serve at any members, and takes their lists: it is another process, or the voter
// itself under a new mark. Requests arrive at any time, and any member may crash, or have a new session with the voter.
// Once the vote has been counted it can commit at any later time, so no majority's lists may lack the part.
type Listing struct {
	Size int

	CountedByFew   bool // the coordinator waits only for as many members as a majority leaves out
	AnyBatch       bool // or takes an answer to another request, such as an earlier incarnation's
	Unsynced       bool // a member answers before its sync
	ListSuperseded bool // or lists the part for a process that has been superseded
	ListUnvetted   bool // or that has yet to find a newcomer's mark
	AnySession     bool // or believes what it vetted in an earlier session
	AnyMark        bool // or lists it for the same session under a new mark
}

// A standing is what a member knows of the voter.
type standing uint8

const (
	serves      standing = iota
	unvetted             // a newcomer serves, and any news of a takeover has been missed
	reconnected          // likewise, and the boards' versions have begun again
	superseded
	redrawn // it serves under a new mark, with the store that lacks the part
)

type lister struct {
	voter                   standing
	listed, saved, answered bool
	silent                  bool // its list, as the successor took it, lacked the part
}

// listers are kept in order, since they are all alike.
type listers [6]lister

func (m lister) order() (n int) {
	for _, is := range []bool{m.listed, m.saved, m.answered, m.silent} {
		if n *= 2; is {
			n++
		}
	}
	return n<<3 | int(m.voter)
}

func (l Listing) mayList(voter standing) bool {
	return [...]bool{
		serves: true, unvetted: l.ListUnvetted, reconnected: l.AnySession,
		superseded: l.ListSuperseded, redrawn: l.AnyMark,
	}[voter]
}

func (l Listing) steps(_ *listers, offer func(string, func(*listers) bool)) {
	for i := range l.Size {
		step := func(label string, change func(*lister) bool) {
			offer(label, func(s *listers) bool {
				allowed := change(&s[i])
				slices.SortFunc(s[:l.Size], func(a, b lister) int { return a.order() - b.order() })
				return allowed
			})
		}
		step("lists", func(m *lister) bool { m.listed = true; return l.mayList(m.voter) })
		step("syncs", func(m *lister) bool { m.saved = m.listed; return true })
		step("crashes", func(m *lister) bool { m.listed = m.saved; return true })
		step("answers", func(m *lister) bool {
			m.answered = true
			return m.saved || m.listed && l.Unsynced || l.AnyBatch
		})
		step("gives its list", func(m *lister) bool { m.silent = true; return m.voter != serves && !m.listed })
		for next := unvetted; next <= redrawn; next++ {
			step("hears of the successor", func(m *lister) bool { m.voter = next; return true })
		}
	}
}

// Check explores every state.
func (l Listing) Check() search.Result {
	majority := quorum.Majority(l.Size)
	needed := majority
	if l.CountedByFew {
		needed = l.Size - majority
	}
	var counted, worked bool
	r := search.BreadthFirst(listers{}, l.steps, func(s *listers) string {
		var answers, silent int
		for _, m := range s {
			if m.answered {
				answers++
			}
			if m.silent {
				silent++
			}
		}
		counted, worked = counted || answers >= needed, worked || silent >= majority
		if answers >= needed && silent >= majority {
			return "work begins without a part that can still commit"
		}
		return ""
	})
	if !counted || !worked {
		r.Violation = "no vote is ever counted, or the successor never works"
	}
	return r
}
