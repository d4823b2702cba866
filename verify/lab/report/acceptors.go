package report

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/verify/lab/history"
)

// An Acceptor is one acceptor's share of the work. A transaction begins at the one whose epoch is in its id, whichever
// finishes it. Each try of a booking counts, and a booking that is refused before it has an id does not.
type Acceptor struct {
	Name      string  `json:"name"`
	Committed int     `json:"committed"`
	Refused   int     `json:"refused"`
	Cores     float64 `json:"cores"` // that its process kept busy
}

type begunAt map[protocol.AcceptorID]Acceptor

// tallyBeginning counts a transaction that was first submitted in the measured time.
func (a *analysis) tallyBeginning(begun begunAt, events []history.Event) {
	submitted, told := history.Never, history.Unknown
	for i := range events {
		switch e := &events[i]; e.Kind {
		case history.Submit:
			submitted = min(submitted, e.At)
		case history.Told:
			told = e.Outcome
		}
	}
	if _, _, measured := a.second(submitted); !measured {
		return
	}
	opener := protocol.IDFromBytes(events[0].Tx).Epoch.Series.OpeningAcceptor()
	counts := begun[opener]
	switch told {
	case history.Committed:
		counts.Committed++
	case history.Refused:
		counts.Refused++
	}
	begun[opener] = counts
}

// listAcceptors relies on each group's processes being in the order of their seats. A baseline's ids name no acceptor.
func (a *analysis) listAcceptors(tallies []*transactionTally) {
	seated := map[int]protocol.Member{}
	a.report.ByAcceptor = []Acceptor{}
	for _, p := range a.run.Processes {
		if p.Role != history.RoleAcceptor {
			continue
		}
		id := protocol.GroupID(p.Group).Acceptor(seated[p.Group])
		seated[p.Group]++
		sum := Acceptor{Name: p.Name, Cores: ratio(float64(a.run.AcceptorCPU[p.Name]), int(a.run.End.Sub(a.run.Start)))}
		for _, t := range tallies {
			if !p.Spare { // what begins at a seat counts for the process that first had it
				sum.Committed += t.begun[id].Committed
				sum.Refused += t.begun[id].Refused
			}
		}
		a.report.ByAcceptor = append(a.report.ByAcceptor, sum)
	}
}

// stolen is the share of all cores' time that the hosts took.
func stolen(run *history.Run) float64 {
	if len(run.Machines) == 0 {
		return run.MachineUse.Stolen
	}
	total, coreSeconds := 0.0, 0
	for _, m := range run.Machines {
		for _, share := range m.Stolen {
			total, coreSeconds = total+share*float64(m.Cores), coreSeconds+m.Cores
		}
	}
	return ratio(total, coreSeconds)
}
