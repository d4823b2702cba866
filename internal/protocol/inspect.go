package protocol

import (
	"maps"
	"slices"
	"time"
)

// Stats counts what an acceptor has done in this boot. The simulator uses the later ones to
// show that the rare branches ran.
type Stats struct {
	Committed, Aborted, Refused uint64 // as coordinator
	Ballots                     uint64 // above 0

	SlowFirst uint64 // transactions whose slow services were asked first
	Resumed   uint64 // orphans whose client resubmitted in time
	Helped    uint64 // another's Phase2a repeated
	Yielded   uint64 // waits for a rival
	Preempted uint64 // ballots outranked
	Adopted   uint64 // phase 1 found a value
	MetSeal   uint64 // transactions overtaken by a closing

	WideQuorums    uint64 // F+2 members
	TrustedQuorums uint64 // a bare majority with a restarted member
	Contradictions uint64 // a witness proved our disk old

	EpochsClosed, ClosingsPreempted, DecidedByClosing uint64
	ListsCopied, ListsKept, ListsDropped              uint64
	EpochsCopiedForward                               uint64
}

// Misconduct counts the messages of this boot that a peer's credential did not allow.
type Misconduct struct {
	Forbidden      uint64 // by its role, or its list of services
	Impersonations uint64 // votes in the name of another service
}

// Status is an acceptor as an operator sees it.
type Status struct {
	Stats
	Misconduct
	Measures
	Standing
	Notice   Notice
	LostDisk bool // it has no claim to the writes of any earlier boot
	Peers    []PeerStatus
	Services []ServiceStatus
	Layout   Layout
	Handover Handover
	Oldest   time.Duration // the age of the oldest transaction in flight

	Clients, InFlight, OpenEpochs, MissingLists int
}

// PeerStatus is another member as this one sees it.
type PeerStatus struct {
	Member    Member
	Reachable bool
	RoundTrip time.Duration
}

// ServiceStatus is a service as this acceptor sees it.
type ServiceStatus struct {
	Name            string
	Connected       bool
	Slow            bool
	InFlight, Limit int
	Latency         time.Duration // expected of its next vote
	ServiceMeasures
}

// Status describes the acceptor.
func (a *Acceptor) Status() Status {
	st := Status{
		Stats: a.stats, Misconduct: a.misconduct, Measures: a.measures, Standing: a.group[a.cfg.Self].Standing, Notice: a.notice, LostDisk: len(a.disk.lineage) == 0,
		InFlight: a.coordinations.Len(), OpenEpochs: len(a.epochs), Layout: a.layout, Handover: a.handoverLeft(),
	}
	for i := range Member(a.cfg.Size) {
		if i == a.cfg.Self {
			continue
		}
		peer := PeerStatus{Member: i, Reachable: a.reachable(i)}
		if peer.Reachable {
			peer.RoundTrip = a.net.RoundTrip(a.group[i].session.peer)
		}
		st.Peers = append(st.Peers, peer)
	}
	for _, name := range slices.Sorted(maps.Keys(a.services)) {
		svc := a.services[name]
		st.Services = append(st.Services, ServiceStatus{name, svc.route(a.now, ID{}) != nil, svc.expected(a.now) >= slowVote, svc.inFlight, svc.max, svc.expected(a.now), svc.measures})
	}
	for _, c := range a.coordinations.items {
		st.Oldest = max(st.Oldest, a.now-c.enteredAt)
	}
	for _, s := range a.audience {
		if s.Role == RoleClient {
			st.Clients++
		}
	}
	for _, s := range a.live {
		missing := s.Missing
		for i := range Member(a.cfg.Size) {
			missing = missing.plus(a.wanted(s, i))
		}
		if a.lost(a.cfg.Self, s) { // these lack our part until they are closed
			missing = missing.plus(s.unclosed())
		}
		st.MissingLists += missing.count()
	}
	return st
}

// Stats is the cheap part of [Acceptor.Status].
func (a *Acceptor) Stats() Stats { return a.stats }

// Serving reports whether the acceptor takes new transactions.
func (a *Acceptor) Serving() bool { return a.notice.Serving }

// View is one acceptor's knowledge of one transaction.
type View struct {
	Epoch        string // open, closing, closed, expired or unknown
	Outcome      Outcome
	Why          Why
	Promised     Ballot
	Accepted     *Proposal
	Undecidable  bool // see operator.go
	Coordinating bool
	Votes        Votes    // while coordinating; "aborted" stands for a vote that has not come
	Progress     Progress // while coordinating
}

// Inspect describes a transaction without disturbing it.
func (a *Acceptor) Inspect(id ID) View {
	v := View{Epoch: "unknown", Undecidable: a.undecidable(id)}
	v.Outcome, v.Why = a.outcome(id)
	switch s, n := a.series[id.Epoch.Series], id.Epoch.Number; {
	case s == nil || n >= s.Reach:
	case n < s.Expired:
		v.Epoch = "expired"
	case s.Closed.has(n):
		v.Epoch = "closed"
	default:
		v.Epoch = "open"
	}
	if e := a.epoch(id.Epoch); e != nil {
		v.Promised, v.Accepted = e.promised(id.Digest), e.accepted(id.Digest)
		if e.sealed() {
			v.Epoch = "closing"
		}
		if c := e.coordinations[id.Digest]; c != nil {
			v.Coordinating, v.Votes, v.Progress = true, c.votes(), a.progress(a.now, c)
		}
	}
	return v
}
