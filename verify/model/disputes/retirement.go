package disputes

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol/dispute"
)

// A Retirement is a model of one presumed abort while its group retires, with whole disks. It calls [dispute.Case], and follows
// mayAgree in acceptor/findings.go. A service lies, so any acceptor may take the abort for disputed or for vetoed at any moment.
// Each group has two members, since every rule here takes all of them. No list is dropped.
type Retirement struct{ Mutation Mutation }

const members = 2

const (
	active = iota
	retiring
	retired
)

// A record is the findings of one acceptor. The arrays are by acceptor, the old group's first.
type record struct {
	told    bool
	agreed  [2 * members]bool
	retired [members]bool
}

func (r *record) add(other record) {
	r.told = r.told || other.told
	for i := range r.agreed {
		r.agreed[i] = r.agreed[i] || other.agreed[i]
	}
	for i := range r.retired {
		r.retired[i] = r.retired[i] || other.retired[i]
	}
}

func all(of []bool) bool { return !slices.Contains(of, false) }

type handover struct {
	records            [2 * members]record
	stage              [2 * members]uint8 // the old group's, as each acceptor knows it
	done               [members]bool      // it has said that its handover is done
	committed, aborted bool
}

// Explore checks that no two outcomes are told. Forces is whether the successor can carry out an order.
func (m Retirement) Explore() (r Result) {
	traces := map[handover][]string{{}: nil}
	for queue := []handover{{}}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		r.States, r.Forces = len(traces), r.Forces || all(s.records[members].agreed[members:])
		if s.committed && s.aborted {
			return Result{r.States, BothTold, traces[s], r.Forces}
		}
		for i := range s.records {
			m.steps(s, i, func(what string, change func(*handover)) {
				next := s
				change(&next)
				if _, seen := traces[next]; !seen {
					traces[next], queue = append(slices.Clip(traces[s]), "ABDE"[i:i+1]+" "+what), append(queue, next)
				}
			})
		}
	}
	return r
}

func (m Retirement) steps(s handover, i int, step func(string, func(*handover))) {
	f, old, stage := s.records[i], i < members, s.stage[i]
	first := i / members * members // of its group

	answers := old == (stage != retired)
	c := dispute.Case{Told: f.told, Agreed: f.agreed[i] || all(f.agreed[:members]) && m.Mutation != AgreementNotInherited}
	if c.MayTell(dispute.Refuted, answers || old && m.Mutation == RetiredGroupTells || !old && m.Mutation == SuccessorTellsEarly) {
		step("tells the abort", func(n *handover) { n.records[i].told, n.aborted = true, true })
	}
	mayAgree := all(f.retired[:]) || m.Mutation == SuccessorAgreesAlone
	if old {
		mayAgree = stage == active || m.Mutation == RetiringGroupAgrees
	}
	if answers && mayAgree && c.MayForce() {
		step("agrees to commit", func(n *handover) { n.records[i].agreed[i] = true })
	}
	if all(f.agreed[first : first+members]) {
		step("carries out the order", func(n *handover) { n.committed = true })
	}

	for j := first; j < len(s.records); j++ {
		if j < first+members || stage != active {
			step("passes its findings to "+"ABDE"[j:j+1], func(n *handover) { n.records[j].add(f) })
		}
	}
	if old && stage == active {
		step("begins to retire", func(n *handover) { n.stage[i] = retiring })
	}
	lacks := func(r record) bool { had := r; r.add(f); return r != had }
	if old && stage == retiring && !slices.ContainsFunc(s.records[members:], lacks) {
		step("says that its handover is done", func(n *handover) { n.done[i] = true })
	}
	if all(s.done[:]) {
		step("hears that the group has retired", func(n *handover) { n.stage[i] = retired })
	}
	if old && stage == retired && !slices.ContainsFunc(s.records[members:], lacks) {
		step("confirms that it has retired", func(n *handover) { n.records[i].retired[i] = true })
	}
}
