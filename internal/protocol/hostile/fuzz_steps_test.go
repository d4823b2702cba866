package hostile

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/wire"
)

// FuzzVisitorsWithStepsAndDirectVotes is FuzzVisitors with what that leaves out: long links and so direct votes,
// submissions with replicas, results, calls and their replies, introductions, reports with rosters, and a lost disk.
// It also counts Accepted messages as a client would, and checks who is sent each call, reply and result.
//
// In every third run no acceptor fails or is slow, and then not even the rogue's lies may change what was told.
func FuzzVisitorsWithStepsAndDirectVotes(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Add(uint64(138)) // makes a claim
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		calm := seed%3 == 0
		epochs := acceptor.EpochConfig{Length: 300 * ms, Transactions: []int{1, 4, 64}[seed/3%3], SubmitWindow: time.Second, LogRecords: 200}
		g := newGroup(t, settings{seed: seed, epochs: epochs, retention: time.Second, rough: !calm, distance: 10 * ms})
		r := &stepsRiot{
			riot: riot{group: g, allowed: map[protocol.ID][]protocol.Op{}, agreed: map[protocol.Part]bool{}, stores: map[string]*store{}},
			calm: calm, submitters: map[protocol.ID][]string{}, accepted: map[directAcceptance]protocol.Members{}, calls: map[uint64]*visitor{},
		}
		for range 4000 {
			r.act()
		}
		for _, v := range slices.Clone(g.visitors) {
			v.leave()
		}
		for i, m := range g.members {
			if m.Acceptor == nil {
				g.start(i)
			}
		}
		g.run(10 * time.Second)
		for i, m := range g.members {
			if n := m.Status().InFlight; n > 0 {
				t.Errorf("member %d has %d transactions in flight that nobody waits for", i, n)
			}
			g.start(i) // which replays its whole log
		}
		g.rough = false
		g.run(time.Second)
		g.service(0, "yard", "yard").willing()
		g.client(0, "web").mustCommit(1, "yard")
	})
}

type directAcceptance struct {
	id      protocol.ID
	outcome protocol.Outcome
}

type stepsRiot struct {
	riot
	calm       bool
	wiped      bool
	submitters map[protocol.ID][]string // the holders that were allowed to submit each
	accepted   map[directAcceptance]protocol.Members
	calls      map[uint64]*visitor // the sender of each request or response, by its tag
}

func (r *stepsRiot) act() {
	at := r.rand.IntN(len(r.members))
	switch m, k := r.members[at], r.rand.IntN(1000); {
	case m.Acceptor == nil && k < 10, k < 1 && !r.calm:
		r.start(at)
	case m.Acceptor == nil:
	case len(r.visitors) < 18 || k < 12:
		v := r.join(at, pick(r.rand, rioters...))
		v.react = func(m protocol.Message) { r.check(v, m) }
		v.say(protocol.Introduce{Replica: pick[protocol.Replica](r.rand, 0, 1, 1, 1, 2)})
	case k < 13 && !r.calm:
		if r.crash(at); at == 2 && !r.wiped {
			r.wiped = true
			r.wipe(at)
		}
	case k < 22:
		pick(r.rand, r.visitors...).leave()
	case k < 30:
		v := pick(r.rand, r.visitors...)
		v.at.Suspected(r.now, v.peer, r.rand.IntN(4) == 0)
	case k < 35:
		m.Checkpoint(r.now)
		m.Status()
		m.Inspect(r.id())
		m.Pending(r.now, 0, 10)
	case k < 250 && r.calm:
		r.step(pick(r.rand, 0, ms, 10*ms))
	case k < 250:
		r.step(pick(r.rand, 0, ms, 10*ms, 50*ms))
	default:
		message, v := r.message(), pick(r.rand, r.visitors...)
		_, submit := message.(protocol.Submit)
		_, request := message.(protocol.Request)
		for try := 0; try < 3 && (submit || request) != (v.Role == protocol.RoleClient); try++ {
			v = pick(r.rand, r.visitors...)
		}
		r.speak(v, message)
	}
}

func (r *stepsRiot) message() protocol.Message {
	r.serial++
	switch k := r.rand.IntN(100); {
	case k < 15 || len(r.submits) == 0:
		m := r.mint(r.epoch(), make([]byte, pick(r.rand, 0, 1, 100)), pick(r.rand, services[:1], services[:3], services[1:3], services[2:3], services)...)
		if r.rand.IntN(2) == 0 {
			m.Replicas = make([]protocol.Replica, len(m.Ops))
			for i := range m.Replicas {
				m.Replicas[i] = protocol.Replica(r.rand.IntN(3))
			}
			m.ID = m.Roster().ID(m.ID.Epoch)
		}
		r.submits, r.ids = append(r.submits, m), append(r.ids, m.ID)
		return m
	case k < 35:
		return protocol.DirectVote{Vote: r.anyVote(r.id(), r.name())}
	case k < 40:
		m := recent(r.rand, r.submits)
		return protocol.Report{ID: m.ID, Service: r.name(), State: r.state(), Register: r.register(), Roster: m.Roster()}
	case k < 46:
		return protocol.Request{Tag: r.serial, Service: r.name(), Replica: protocol.Replica(r.rand.IntN(3)), Client: "a", From: pick(r.rand, r.visitors...).peer}
	case k < 52:
		return protocol.Response{Tag: r.serial, Service: r.name(), To: protocol.Peer(r.rand.IntN(int(r.lastPeer) + 2)), Why: pick(r.rand, nil, &protocol.Why{})}
	case k < 55:
		return pick[protocol.Message](r.rand,
			protocol.Introduce{Replica: protocol.Replica(r.rand.IntN(3))}, protocol.Welcome{}, protocol.Gather{ID: r.id(), Services: services[2:3]},
			protocol.Accepted{ID: r.id(), Outcome: protocol.Committed}, protocol.Prepare{ID: r.id(), Direct: true})
	}
	return r.riot.message()
}

func (r *stepsRiot) anyVote(id protocol.ID, service string) protocol.Vote {
	return protocol.Vote{
		ID: id, Service: service, Prepared: r.rand.IntN(4) > 0, Vetoed: r.rand.IntN(2) == 0,
		Cause: protocol.Cause(r.rand.IntN(11)), Result: strings.Repeat("r", pick(r.rand, 0, 1, protocol.MaxVoteResultBytes)),
	}
}

func (r *stepsRiot) speak(v *visitor, m protocol.Message) {
	_ = new(wire.Decoder).Decode(encode(m), func(m protocol.Message) {
		speaksFor := func(service string) bool {
			return v.Role == protocol.RoleParticipant && slices.Contains(v.Services, service)
		}
		switch x := m.(type) {
		case protocol.Claim:
			if speaksFor("yard") {
				return // the tail of a malformed message, by chance; it would keep out the honest store at the end
			}
		case protocol.Submit:
			if x.Roster().ID(x.ID.Epoch) == x.ID && !slices.ContainsFunc(x.Ops, func(op protocol.Op) bool { return !mayAddressService(v, op.Service) }) {
				r.allowed[x.ID], r.submitters[x.ID] = x.Ops, append(r.submitters[x.ID], v.Holder)
			}
		case protocol.Vote:
			if speaksFor(x.Service) {
				m = r.vote(x)
			}
		case protocol.DirectVote:
			if speaksFor(x.Service) {
				m = protocol.DirectVote{Vote: r.vote(x.Vote)}
			}
		case protocol.Report:
			if speaksFor(x.Service) {
				roster := x.Roster
				x = r.report(x)
				x.Roster = roster
				m = x
			}
		case protocol.Request:
			r.calls[x.Tag] = v
		case protocol.Response:
			r.calls[x.Tag] = v
		}
		r.notePerjury(m)
		v.say(m)
	})
}

// notePerjury corrects the riot's own note, which knows no transaction with replicas, and excuses nothing while all is calm.
func (r *stepsRiot) notePerjury(m protocol.Message) {
	var id protocol.ID
	switch m := m.(type) {
	case protocol.Vote:
		id = m.ID
	case protocol.DirectVote:
		id = m.ID
	case protocol.Report:
		id = m.ID
	}
	if _, lied := r.perjured[id]; lied {
		r.perjured[id] = !r.calm && slices.ContainsFunc(r.opsOf(id), func(op protocol.Op) bool { return op.Service == "rogue" })
	}
}

func mayAddressService(v *visitor, service string) bool {
	return v.Role == protocol.RoleClient && !v.LookupsOnly && (len(v.Services) == 0 || slices.Contains(v.Services, service))
}

func (r *stepsRiot) opsOf(id protocol.ID) []protocol.Op {
	for _, s := range r.submits {
		if s.ID == id && s.Roster().ID(id.Epoch) == id {
			return s.Ops
		}
	}
	return nil
}

func (r *stepsRiot) check(v *visitor, m protocol.Message) {
	switch m := m.(type) {
	case protocol.Notice:
		r.riot.check(v, m)
	case protocol.Prepare:
		if !slices.Contains(v.Services, m.Op.Service) || v.Role != protocol.RoleParticipant || r.allowed[m.ID] == nil || m.Client != "" && !slices.Contains(r.submitters[m.ID], m.Client) {
			r.Fatalf("no credential allowed %+v", m)
		}
		for _, replica := range slices.Clone(r.visitors) { // the rogue may tell each acceptor something else
			vote := protocol.Vote{ID: m.ID, Service: m.Op.Service, Prepared: true, Result: "r"}
			if m.Op.Service == "rogue" {
				vote = r.anyVote(m.ID, "rogue")
			}
			if replica == v && r.rand.IntN(6) > 0 {
				r.speak(v, vote)
			} else if m.Direct && replica.at != v.at && replica.Role == protocol.RoleParticipant && slices.Contains(replica.Services, vote.Service) {
				r.speak(replica, protocol.DirectVote{Vote: vote})
			}
		}
	case protocol.Inquiry:
		if m.Service != "rogue" {
			v.say(r.storeOf(m.Service).recover(m))
			return
		}
		r.speak(v, protocol.Report{ID: m.ID, Service: m.Service, State: r.state(), Register: pick(r.rand, m.Raise, m.Raise, r.register())})
	case protocol.Request:
		if from := r.calls[m.Tag]; v.Role != protocol.RoleParticipant || !slices.Contains(v.Services, m.Service) || !mayAddressService(from, m.Service) || m.Client != from.Holder || m.From != from.peer {
			r.Fatalf("%s was sent %+v", v.Holder, m)
		}
	case protocol.Response:
		from := r.calls[m.Tag]
		if bounced := from == v && m.Why != nil; !bounced && (from.Role != protocol.RoleParticipant || !slices.Contains(from.Services, m.Service) || !mayAddressService(v, m.Service) || m.Why != nil) {
			r.Fatalf("%s was sent %+v", v.Holder, m)
		}
	case protocol.UnknownService:
		if v.Role != protocol.RoleClient {
			r.Fatalf("%s was sent %+v", v.Holder, m)
		}
	case protocol.Accepted:
		r.checkOutcome(v, m.Decision())
		key := directAcceptance{m.ID, m.Outcome}
		if r.accepted[key] |= 1 << v.at.self; r.accepted[key].Count() == 2 {
			react := v.react
			v.react = nil
			v.hear(m.Decision())
			v.react = react
		}
	case protocol.Decision:
		r.checkOutcome(v, m)
	case protocol.Bound: // the answer to an accidental claim
		if b := m.Binding; v.Role != protocol.RoleParticipant || !slices.Contains(v.Services, b.Service) {
			r.Fatalf("%s was sent %+v", v.Holder, m)
		}
	case protocol.Question:
		if v.Role != protocol.RoleParticipant || !slices.Contains(v.Services, m.Service) {
			r.Fatalf("%s was sent %+v", v.Holder, m)
		}
	case protocol.Refusal, protocol.Floors, protocol.Welcome:
	default:
		r.Fatalf("%s was sent a %T", v.Holder, m)
	}
}

func (r *stepsRiot) checkOutcome(v *visitor, m protocol.Decision) {
	if m.Results != nil && !slices.Contains(r.submitters[m.ID], v.Holder) {
		r.Fatalf("%s was sent the results of %v, which it did not submit", v.Holder, m.ID)
	}
	if m.Outcome != protocol.Committed {
		return
	}
	ops := r.opsOf(m.ID)
	if len(ops) == 0 {
		r.Fatalf("%v was invented, and has committed", m.ID)
	}
	for _, op := range ops {
		if !r.agreed[protocol.Part{ID: m.ID, Service: op.Service}] {
			r.Fatalf("%v committed without %s", m.ID, op.Service)
		}
	}
}
