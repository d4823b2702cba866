package paxos

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Close1b reports all that was promised and accepted in the epoch.
func (in *Instances) Close1b(name protocol.Epoch) protocol.Close1b {
	m := protocol.Close1b{Epoch: name, Promised: in.promisedForAny(), Accepted: in.closingAccepted, List: in.list}
	if in.closingAccepted.IsZero() {
		m.List.Committed = make([]protocol.Digest, 0, len(in.entries))
	}
	m.List.Services = union(in.list.Services, in.services)
	for _, en := range in.entries {
		if en.vetoed { // as below, without unpacking it
			if in.closingAccepted.IsZero() {
				m.Contested = append(m.Contested, protocol.Contested{Digest: en.digest, Outcome: protocol.Aborted})
			}
			continue
		}
		switch p := in.contestedProposal(en); {
		case p != nil && !p.Ballot.Less(in.closingAccepted):
			m.Contested = append(m.Contested, protocol.Contested{Digest: en.digest, Ballot: p.Ballot, Outcome: p.Votes.Outcome(), Presumed: p.Votes.Why.Presumed})
		case p == nil && en.rosterSize > 0 && in.closingAccepted.IsZero():
			m.List.Committed = append(m.List.Committed, en.digest)
		}
	}
	return m
}

// A ClosingPromise is one member's answer in phase 1 of a closing. A member may give several.
type ClosingPromise struct {
	From protocol.Member
	protocol.Close1b
}

// SafeList picks what a closing ballot may propose, given a quorum's promises: for each transaction
// the value from the highest ballot, or an abort if there is none. An accepted list gives a value to
// every transaction, so lists are never merged, and only a higher ballot can change the highest.
// Between two values in one ballot it chooses as [outranks] says, for a group of the given size.
//
// doubtful says that a majority has restarted since the series opened. An accepted list has settled that already.
func SafeList(promises []ClosingPromise, size int, doubtful bool) protocol.List {
	protocol.Assert(len(promises) > 0, "a list is chosen from a quorum's promises")
	var latest protocol.Ballot // in which a list was accepted
	var list protocol.List
	for _, p := range promises {
		latest, list.Services = protocol.Higher(latest, p.Accepted), union(list.Services, p.List.Services)
	}
	type value struct {
		ballot            protocol.Ballot
		commitBy, abortBy protocol.Members // who reports each in that ballot
		presumed          bool
	}
	values := newTable[value](len(promises[0].List.Committed) + len(promises[0].Contested))
	list.Doubtful = doubtful && latest.IsZero()
	var haveLatest protocol.Members
	for _, p := range promises {
		if p.Accepted == latest {
			haveLatest.Add(p.From)
			list.Doubtful = list.Doubtful || p.List.Doubtful
			for _, d := range p.List.Aborted {
				v := values.add(d)
				*v = value{ballot: latest, commitBy: v.commitBy}
			}
			for _, d := range p.List.Committed {
				v := values.add(d)
				*v = value{ballot: latest, commitBy: v.commitBy | 1<<p.From}
			}
		}
	}
	for _, p := range promises {
		for _, c := range p.Contested {
			v := values.get(c.Digest)
			if protocol.Higher(latest, v.ballot).Less(c.Ballot) {
				v = value{ballot: c.Ballot, presumed: c.Presumed}
			}
			switch {
			case v.ballot != c.Ballot || c.Ballot.Less(latest):
				continue
			case c.Outcome == protocol.Committed:
				v.commitBy.Add(p.From)
			default:
				v.abortBy.Add(p.From)
			}
			*values.add(c.Digest) = v
		}
	}
	list.Committed = make([]protocol.Digest, 0, len(values.items))
	for d, v := range values.all {
		if !latest.IsZero() && v.ballot == latest {
			v.abortBy = haveLatest &^ v.commitBy
		}
		if v.commitBy != 0 && v.abortBy.Count() <= size/2 {
			list.Committed = append(list.Committed, d)
		} else if list.Doubtful && !v.presumed {
			list.Aborted = append(list.Aborted, d)
		}
	}
	list.Aborted, list.Committed = sorted(list.Aborted), sorted(list.Committed)
	return list
}

// union takes an a that is sorted, and has no name twice.
func union(a, b []string) []string {
	if slices.Equal(a, b) { // as most members' are
		return a
	}
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}
