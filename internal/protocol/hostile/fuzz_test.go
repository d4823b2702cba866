package hostile

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/wire"
)

// FuzzVisitors has visitors of every role say anything at all, while the acceptors restart. No
// acceptor may crash, spoil its log, change an outcome, prepare what no credential allowed or commit
// what a service did not agree to. Once the visitors have gone it must be idle, and serve as before.
//
// Recovery believes what a participant says of its own store, so one that lies about that can split
// a transaction in which it has a part. The rogue lies at will, and only those transactions of its
// own that it has lied about may change their outcome. The other services are true to their stores.
//
// go test runs the seeds below, and go test -fuzz FuzzVisitors draws more.
func FuzzVisitors(f *testing.F) {
	for seed := range uint64(24) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		epochs := acceptor.EpochConfig{Length: 300 * ms, Transactions: []int{1, 4, 64}[seed%3], SubmitWindow: time.Second, LogRecords: 200}
		g := newGroup(t, settings{seed: seed, epochs: epochs, retention: time.Second, rough: true})
		r := &riot{group: g, allowed: map[protocol.ID][]protocol.Op{}, agreed: map[protocol.Part]bool{}, stores: map[string]*store{}}
		for range 3000 {
			r.act()
		}
		if r.commits == 0 {
			t.Error("nothing was committed, so this shows little")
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

// A riot is what the visitors have said and heard.
type riot struct {
	*group
	seen    []protocol.Epoch
	ids     []protocol.ID
	submits []protocol.Submit
	allowed map[protocol.ID][]protocol.Op // submitted by a client that may
	agreed  map[protocol.Part]bool
	stores  map[string]*store
	commits int
}

var rioters = []protocol.Identity{
	{Role: protocol.RoleClient, Holder: "a"}, {Role: protocol.RoleClient, Holder: "b"},
	{Role: protocol.RoleClient, Holder: "c", Services: services[:1]}, {Role: protocol.RoleClient, Holder: "d", LookupsOnly: true},
	{Role: protocol.RoleParticipant, Holder: "e", Services: services}, {Role: protocol.RoleParticipant, Holder: "f", Services: services[:1]},
	{Role: protocol.RoleParticipant, Holder: "g", Services: services[1:3]},
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// recent picks mostly among the last few.
func recent[T any](r *rand.Rand, all []T) T {
	return all[len(all)-1-r.IntN(min(len(all), pick(r, 1, 4, 4, math.MaxInt)))]
}

func (r *riot) act() {
	at := r.rand.IntN(len(r.members))
	switch m, k := r.members[at], r.rand.IntN(1000); {
	case m.Acceptor == nil && k < 10, k < 2:
		r.start(at)
	case m.Acceptor == nil:
	case len(r.visitors) < 12 || k < 12:
		v := r.join(at, pick(r.rand, rioters...))
		v.react = func(m protocol.Message) { r.check(v, m) }
	case k < 13:
		r.crash(at)
	case k < 22:
		pick(r.rand, r.visitors...).leave()
	case k < 32:
		v := pick(r.rand, r.visitors...)
		v.at.Suspected(r.now, v.peer, r.rand.IntN(3) == 0)
	case k < 35:
		m.Checkpoint(r.now)
		m.Status()
		m.Inspect(r.id())
		m.Pending(r.now, 0, 10)
	case k < 200:
		r.step(pick(r.rand, 0, ms, 10*ms, 50*ms))
	default:
		message, v := r.message(), pick(r.rand, r.visitors...)
		_, submit := message.(protocol.Submit)
		for try := 0; try < 3 && submit != (v.Role == protocol.RoleClient); try++ { // mostly from a role that may say it
			v = pick(r.rand, r.visitors...)
		}
		r.speak(v, message)
	}
}

// speak sends whatever the wire format lets through, and notes what it entitles the acceptors to.
func (r *riot) speak(v *visitor, m protocol.Message) {
	_ = new(wire.Decoder).Decode(encode(m), func(m protocol.Message) {
		speaksFor := func(service string) bool {
			return v.Role == protocol.RoleParticipant && slices.Contains(v.Services, service)
		}
		switch m := m.(type) {
		case protocol.Claim:
			if speaksFor("yard") {
				return // the tail of a malformed message, by chance; it would keep out the honest store at the end
			}
		case protocol.Submit:
			forbidden := func(op protocol.Op) bool { return len(v.Services) > 0 && !slices.Contains(v.Services, op.Service) }
			if v.Role == protocol.RoleClient && !v.LookupsOnly && protocol.Mint(m.ID.Epoch, m.Nonce, m.Ops) == m.ID && !slices.ContainsFunc(m.Ops, forbidden) {
				r.allowed[m.ID] = m.Ops
			}
		case protocol.Vote:
			if speaksFor(m.Service) {
				v.say(r.vote(m))
				return
			}
		case protocol.Report:
			if speaksFor(m.Service) {
				v.say(r.report(m))
				return
			}
		}
		v.say(m)
	})
}

// vote makes a vote true to the service's store. A "no" that claims no veto always is.
func (r *riot) vote(m protocol.Vote) protocol.Vote {
	s := r.storeOf(m.Service)
	_, held := s.held[m.ID]
	switch contradicts := m.Prepared && s.vetoed[m.ID] || m.Vetoed && held; {
	case contradicts && m.Service == "rogue":
		r.perjure(m.ID)
	case contradicts:
		m.Prepared, m.Vetoed = false, false
	case m.Prepared && !held:
		s.held[m.ID] = protocol.Register{}
	case m.Vetoed:
		s.vetoed[m.ID] = true
	}
	if m.Prepared {
		r.agreed[protocol.Part{ID: m.ID, Service: m.Service}] = true
	}
	return m
}

// report lets only the rogue say what it likes. The others say what their stores have.
func (r *riot) report(m protocol.Report) protocol.Report {
	if m.Service != "rogue" {
		return r.storeOf(m.Service).recover(protocol.Inquiry{ID: m.ID, Service: m.Service})
	}
	if r.perjure(m.ID); m.State == protocol.PartHeld || m.State == protocol.PartCommitted {
		r.agreed[protocol.Part{ID: m.ID, Service: m.Service}] = true
	}
	return m
}

func (r *riot) perjure(id protocol.ID) {
	r.perjured[id] = slices.ContainsFunc(r.opsOf(id), func(op protocol.Op) bool { return op.Service == "rogue" })
}

func (r *riot) storeOf(service string) *store {
	if r.stores[service] == nil {
		r.stores[service] = newStore()
	}
	return r.stores[service]
}

// opsOf returns nil for an id that was invented.
func (r *riot) opsOf(id protocol.ID) []protocol.Op {
	for _, s := range r.submits {
		if s.ID == id && protocol.Mint(id.Epoch, s.Nonce, s.Ops) == id {
			return s.Ops
		}
	}
	return nil
}

func (r *riot) check(v *visitor, m protocol.Message) {
	switch m := m.(type) {
	case protocol.Notice:
		if m.Epoch.Series != 0 {
			r.seen = append(r.seen, m.Epoch)
		}
	case protocol.Prepare:
		if v.Role != protocol.RoleParticipant || !slices.Contains(v.Services, m.Op.Service) || r.allowed[m.ID] == nil {
			r.Fatalf("no credential allowed %+v", m)
		}
		if r.rand.IntN(4) > 0 {
			r.speak(v, protocol.Vote{ID: m.ID, Service: m.Op.Service, Prepared: true})
		}
	case protocol.Inquiry:
		if m.Service != "rogue" {
			v.say(r.storeOf(m.Service).recover(m))
			return
		}
		r.speak(v, protocol.Report{ID: m.ID, Service: m.Service, State: r.state(), Register: pick(r.rand, m.Raise, m.Raise, r.register())})
	case protocol.Decision:
		if m.Outcome != protocol.Committed {
			return
		}
		r.commits++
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
}

func (r *riot) epoch() protocol.Epoch {
	if len(r.seen) == 0 || r.rand.IntN(30) == 0 {
		return protocol.Epoch{
			Series: protocol.SeriesID(pick(r.rand, 0, r.rand.Uint64(), r.rand.Uint64()>>12, math.MaxUint64)),
			Number: pick(r.rand, 0, r.rand.Uint32(), math.MaxUint32),
		}
	}
	e := recent(r.rand, r.seen)
	e.Number += pick[uint32](r.rand, 0, 0, 0, 0, 0, 0, 1, 15, 31, 32, math.MaxUint32, math.MaxUint32-e.Number, -e.Number)
	return e
}

func (r *riot) id() protocol.ID {
	if len(r.ids) == 0 || r.rand.IntN(4) == 0 {
		r.ids = append(r.ids, r.invent(r.epoch()))
	}
	return recent(r.rand, r.ids)
}

func (r *riot) name() string {
	return pick(r.rand, "yard", "yard", "yard", "vessel", "vessel", "rogue", "s63", pick(r.rand, "", "nobody", strings.Repeat("\x00", 64)))
}

func (r *riot) age() time.Duration { return pick[time.Duration](r.rand, 0, time.Second, math.MaxInt64) }

func (r *riot) ballot() protocol.Ballot {
	return protocol.Ballot{Round: pick[uint32](r.rand, 0, 1, 2, 300, 1<<24, math.MaxUint32), Owner: protocol.Incarnation(r.rand.Uint64())}
}

func (r *riot) state() protocol.PartState {
	return pick(r.rand, protocol.PartHeld, protocol.PartHeld, protocol.PartCommitted, protocol.PartVetoed, protocol.PartForgotten)
}

func (r *riot) register() protocol.Register {
	return protocol.Register{Promised: r.ballot(), Accepted: r.ballot(), Outcome: pick(r.rand, protocol.Committed, protocol.Aborted)}
}

func (r *riot) transaction() protocol.Submit {
	names := make([]string, pick(r.rand, 0, 1, 1, 1, 1, 2, 2, 3, protocol.MaxServices+1))
	for i := range names {
		names[i] = r.name()
	}
	if r.rand.IntN(20) == 0 {
		names = services
	}
	m := r.mint(r.epoch(), make([]byte, pick(r.rand, 0, 1, 100)), names...)
	m.Retries, m.Age, m.Again = uint8(r.rand.Uint32()), r.age(), r.rand.IntN(2) == 0
	if r.rand.IntN(10) == 0 {
		m.Span = &protocol.Span{State: strings.Repeat("\xff", r.rand.IntN(300))}
	}
	if r.rand.IntN(10) == 0 {
		m.ID = r.id()
	}
	r.submits, r.ids = append(r.submits, m), append(r.ids, m.ID)
	return m
}

func (r *riot) message() protocol.Message {
	switch k := r.rand.IntN(100); {
	case k < 28 || len(r.submits) == 0:
		return r.transaction()
	case k < 35:
		m := recent(r.rand, r.submits)
		m.Again = r.rand.IntN(2) == 0
		return m
	case k < 55:
		return protocol.Vote{
			ID: r.id(), Service: r.name(), Age: r.age(), Prepared: r.rand.IntN(3) > 0, Vetoed: r.rand.IntN(2) == 0,
			Cause: protocol.Cause(r.rand.IntN(int(protocol.LastCause) + 2)), Reason: strings.Repeat("\x00", pick(r.rand, 0, protocol.MaxReasonBytes)),
		}
	case k < 67:
		return protocol.Ask{ID: r.id(), Age: r.age()}
	case k < 82:
		m := pick(r.rand, r.transaction(), recent(r.rand, r.submits))
		return protocol.Ask{ID: m.ID, Roster: m.Roster(), Age: r.age()}
	case k < 90:
		return protocol.Report{ID: r.id(), Service: r.name(), State: r.state(), Register: r.register()}
	case k < 94:
		return protocol.Settled{Below: []protocol.Epoch{r.epoch(), r.epoch()}}
	}
	series := protocol.Series{ID: r.epoch().Series, Incarnations: make([]protocol.Incarnation, 3), Reach: math.MaxUint32, Dropped: protocol.Ranges{{To: 99}}}
	return pick[protocol.Message](r.rand,
		protocol.Ping{}, protocol.Leaving{}, protocol.Phase1a{ID: r.id(), Ballot: r.ballot()}, protocol.Decision{ID: r.id(), Outcome: protocol.Committed},
		protocol.Phase2a{ID: r.id(), Proposal: protocol.Proposal{Votes: protocol.Votes{Services: services[:1]}}}, protocol.Phase2b{ID: r.id()},
		protocol.Close1a{Epoch: r.epoch(), Ballot: r.ballot()}, protocol.Closed{Epoch: r.epoch()}, protocol.Fetch{Epoch: r.epoch()},
		series, protocol.Extend{Series: series}, protocol.HandoverOffer{Series: series}, protocol.Hello{}, protocol.Layout{}, protocol.HandoverDone{}, protocol.DiskRecord{},
	)
}
