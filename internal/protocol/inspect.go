package protocol

import (
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/quorum"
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

	AwaitedWide uint64 // waits for all acceptors, by a lookup that knows no participant

	// Phases of higher ballots, by the kind of quorum that ended them; see package quorum.
	WideQuorums, SeatedQuorums, BareQuorums uint64

	OldDisksFound uint64 // a peer had seen our disk hold more

	EpochsClosed, ClosingsPreempted, ClosingsOutbid, DecidedByClosing  uint64
	ListsCopied, ListsKept, ListsDropped                               uint64
	EpochsCopiedForward, EpochsShelved, EpochsUnshelved, EpochsAdopted uint64
}

func (s *Stats) countQuorum(answers quorum.Answers) {
	switch {
	case answers.Wide():
		s.WideQuorums++
	case answers.Seated > answers.Size/2:
		s.SeatedQuorums++
	default:
		s.BareQuorums++
	}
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
	Joined   bool // it has heard from enough peers to know which lists it lacks
	Peers    []PeerStatus
	Services []ServiceStatus
	Layout   Layout
	Handover Handover

	Rationed  Rationed
	Offenders []CredentialStatus

	Oldest time.Duration // the age of the oldest transaction in flight

	Clients, InFlight, OpenEpochs, ShelvedEpochs, MissingLists int

	// EpochsBeforeRestart counts the epochs that are not closed here, and are from before some member
	// last started. The group has not caught up until there are none, and no missing lists.
	EpochsBeforeRestart int

	CatchingUp bool // the members in reach can close or supply some epochs from before a restart
	Recovering bool // it lacks lists from before its disk lost writes, in this boot or an earlier one

	// LostEpochs were lost with a majority of the disks, and do not count as missing.
	LostEpochs int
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
	KeptLists int // past retention, because it has not settled them
}

// Status describes the acceptor.
func (a *Acceptor) Status() Status {
	st := Status{
		Stats: a.stats, Misconduct: a.misconduct, Measures: a.measures, Standing: a.group[a.cfg.Self].Standing, Notice: a.notice, LostDisk: a.disk.beganEmpty() && !a.own().Old,
		InFlight: a.coordinations.Len(), OpenEpochs: len(a.epochs), Layout: a.layout, Handover: a.handoverLeft(),
		Joined: a.joined(),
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
		st.Services = append(st.Services, ServiceStatus{name, svc.route(a.now, ID{}) != nil, svc.expected(a.now) >= slowVote, svc.inFlight, svc.max, svc.expected(a.now), svc.measures, svc.keptLists})
	}
	st.Rationed, st.Offenders = a.rationed, a.offenders()
	for _, c := range a.coordinations.scheduled() {
		st.Oldest = max(st.Oldest, a.now-c.enteredAt)
	}
	for _, s := range a.audience {
		if s.Role == RoleClient {
			st.Clients++
		}
	}
	for _, s := range a.live {
		var offered Ranges
		for i := range Member(a.cfg.Size) {
			offered = offered.plus(a.wanted(s, i))
		}
		missing, closable := s.Missing.plus(offered).minus(s.lostEpochs()).count(), s.closable().count()
		st.MissingLists += missing
		st.LostEpochs += s.lostEpochs().count()
		st.ShelvedEpochs += s.shelved.count()
		if a.mayHaveForgotten(s) {
			st.EpochsBeforeRestart += closable
			st.CatchingUp = st.CatchingUp || len(offered) > 0 || closable > 0 && a.canGoWide(s)
			st.Recovering = st.Recovering || missing+closable > 0 && a.lost(a.cfg.Self, s)
		}
	}
	return st
}

// Stats is the cheap part of [Acceptor.Status].
func (a *Acceptor) Stats() Stats { return a.stats }

// DiskIsOld reports whether a peer has seen the disk hold more than it did when this boot began.
func (a *Acceptor) DiskIsOld() bool { return a.own().Old }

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
	if e := a.peekAtEpoch(id.Epoch); e != nil {
		v.Outcome, v.Why = e.outcome(id.Digest)
		v.Promised, v.Accepted = e.promised(id.Digest), e.accepted(id.Digest)
		if e.sealed() {
			v.Epoch = "closing"
		}
		if c := e.coordinations[id.Digest]; c != nil {
			v.Coordinating, v.Votes, v.Progress = true, c.votes(c.why), a.progress(a.now, c)
		}
	}
	return v
}
