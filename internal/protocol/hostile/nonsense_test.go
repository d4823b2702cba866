package hostile

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/protocol/participant"
	"github.com/keelwright/keelwright/internal/wire"
)

// FuzzNonsense garbles the messages of a group under load, and gives them to every role from every role, in any form
// that the wire format lets through. An acceptor's word can change an outcome, so this asks only that nobody panics,
// then or on replaying the log.
func FuzzNonsense(f *testing.F) {
	for seed := range uint64(24) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		epochs := acceptor.EpochConfig{Length: 300 * ms, Transactions: 4, SubmitWindow: 500 * ms, LogRecords: 200}
		g := newGroup(t, settings{seed: seed, epochs: epochs, retention: 500 * ms, distance: time.Duration(seed%2) * 10 * ms, rough: true})
		g.anyOutcome = true
		b := &babel{group: g, samples: map[reflect.Type][]protocol.Message{}, values: map[reflect.Type][]reflect.Value{}}
		b.begin()
		for range 1500 {
			b.act()
		}
		for i := range g.members {
			g.start(i)
		}
		g.run(time.Second)
	})
}

// A babel is a group with a real client and a real participant, and a sample of all that they have said.
type babel struct {
	*group
	web, yard *outsider
	client    *client.Client
	kinds     []reflect.Type
	samples   map[reflect.Type][]protocol.Message
	values    map[reflect.Type][]reflect.Value // of the samples' fields
}

// An outsider is the network of a client or a participant, and the store of the latter.
type outsider struct {
	*member // only for the times of its links
	protocol.Machine
	who      protocol.Identity
	sessions [3]*visitor
	b        *babel
	jobs     []func(*participant.Participant)
}

func (o *outsider) Send(to protocol.Peer, m protocol.Message) {
	if i := slices.IndexFunc(o.sessions[:], func(v *visitor) bool { return v != nil && v.peer == to }); i >= 0 {
		o.b.note(m)
		o.sessions[i].say(m)
	}
}

func (o *outsider) Prepare(part protocol.Part, _ []byte, _ protocol.Roster, _ uint64, _ *protocol.Span, _ string) {
	o.jobs = append(o.jobs, func(p *participant.Participant) {
		p.Prepared(o.b.now, part, pick(o.b.rand, nil, nil, nil, &protocol.Why{Cause: protocol.Declined}, &protocol.Why{Cause: protocol.Stale}))
	})
}

func (o *outsider) Finish(part protocol.Part, _ protocol.Outcome) {
	o.jobs = append(o.jobs, func(p *participant.Participant) { p.Finished(o.b.now, part, o.b.rand.IntN(9) > 0) })
}

func (*outsider) Confirm(protocol.Part) {}

func (o *outsider) Recover(part protocol.Part, raise protocol.Register) {
	o.jobs = append(o.jobs, func(p *participant.Participant) {
		state := pick(o.b.rand, protocol.PartHeld, protocol.PartVetoed, protocol.PartCommitted, protocol.PartForgotten)
		p.Recovered(o.b.now, part, protocol.Record{State: state, Register: raise}, o.b.rand.IntN(9) > 0)
	})
}

func (o *outsider) Sync() {
	o.jobs = append(o.jobs, func(p *participant.Participant) { p.Synced(o.b.now) })
}

func (o *outsider) Review([]protocol.Epoch) {
	o.jobs = append(o.jobs, func(p *participant.Participant) { p.Reviewed(o.b.now, nil, true) })
}

func (*outsider) Interrupt(protocol.Part) {}

// run connects it to the members that have restarted, and does one of its store's jobs after another.
func (o *outsider) run() {
	g, p := o.b.group, o.Machine
	for i, m := range g.members {
		if old := o.sessions[i]; m.Acceptor != nil && (old == nil || old.at != m) {
			if old != nil {
				p.Disconnected(g.now, old.peer)
			}
			v := g.join(i, o.who)
			o.sessions[i], v.react = v, func(m protocol.Message) { p.Receive(g.now, v.peer, m) }
			p.Connected(g.now, v.peer, protocol.Identity{Role: protocol.RoleAcceptor, Member: m.self})
			v.react(m.Status().Notice)
		}
	}
	for p.Tick(g.now); len(o.jobs) > 0 && g.rand.IntN(8) > 0; p.Tick(g.now) {
		i := g.rand.IntN(len(o.jobs))
		job := o.jobs[i]
		o.jobs = slices.Delete(o.jobs, i, i+1)
		job(p.(*participant.Participant))
	}
}

func (b *babel) begin() {
	b.web = &outsider{member: b.members[0], b: b, who: protocol.Identity{Role: protocol.RoleClient, Holder: "web"}}
	b.yard = &outsider{member: b.members[0], b: b, who: protocol.Identity{Role: protocol.RoleParticipant, Holder: "yard", Services: services[:2]}}
	b.client = client.New(len(b.members), b.web, func([]protocol.Epoch) {})
	b.client.Replica = 1
	yard := participant.New(len(b.members), b.yard, b.yard, nil)
	yard.RequireClaim(func(protocol.Binding, bool) {})
	yard.Claim(1, 0)
	b.web.Machine, b.yard.Machine = b.client, yard
	// These are rare, or never sent in a group on its own.
	group := protocol.Group{Stage: protocol.Active, Hosts: make([]protocol.Host, len(b.members))}
	for _, m := range []protocol.Message{
		protocol.Layout{Groups: []protocol.Group{group}}, protocol.HandoverOffer{}, protocol.HandoverAck{}, protocol.HandoverDone{},
		protocol.Refusal{}, protocol.Leaving{}, protocol.Request{}, protocol.Response{}, protocol.Fetch{}, protocol.Gather{Services: services[:1]},
	} {
		b.note(m)
	}
}

func (b *babel) note(m protocol.Message) {
	kind := reflect.TypeOf(m)
	if b.samples[kind] == nil {
		b.kinds = append(b.kinds, kind)
	}
	b.samples[kind] = append(b.samples[kind], m)
}

func (b *babel) act() {
	at := b.rand.IntN(len(b.members))
	m := b.members[at]
	m.onSend = b.note
	b.web.run()
	b.yard.run()
	switch k := b.rand.IntN(1000); {
	case m.Acceptor == nil && k < 30, k < 5:
		b.start(at)
	case m.Acceptor == nil:
	case k < 8:
		b.crash(at)
	case k < 20:
		m.Checkpoint(b.now)
		m.Status()
		m.Pending(b.now, 0, 10)
	case k < 150:
		submit := b.mint(m.Status().Notice.Epoch, nil, services[:1+b.rand.IntN(2)]...)
		b.client.Start(b.now, &client.Call{Submit: submit, Done: func(client.Result) {}})
	case k < 1000-500>>(b.seed%4):
		b.step(pick(b.rand, 0, ms, 10*ms, 50*ms))
	default:
		_ = new(wire.Decoder).Decode(b.garbled(), func(nonsense protocol.Message) { b.deliver(m, nonsense) })
	}
}

func (b *babel) deliver(m *member, nonsense protocol.Message) {
	outside := pick(b.rand, b.web, b.yard).sessions[m.self]
	switch b.rand.IntN(6) {
	case 0:
		outside.say(nonsense)
	case 1, 2:
		outside.react(nonsense)
	case 3:
		v := b.join(int(m.self), protocol.Identity{Role: protocol.RoleAcceptor, Group: 1, Member: protocol.Member(b.rand.IntN(16))})
		m.Receive(b.now, v.peer, nonsense)
		v.leave()
	default:
		for peer := range b.lastPeer + 1 {
			if m.peers[peer] != nil && b.rand.IntN(3) > 0 {
				m.Receive(b.now, peer, nonsense)
			}
		}
	}
}

// garbled returns a message that somebody has sent, with a few fields changed. It is empty if that has no encoding.
func (b *babel) garbled() (envelope []byte) {
	sample := b.decode(encode(recent(b.rand, b.samples[pick(b.rand, b.kinds...)]))) // a deep copy
	m := reflect.New(reflect.TypeOf(sample)).Elem()
	m.Set(reflect.ValueOf(sample))
	fields := fieldsOf(m, nil)
	for _, f := range fields {
		was := reflect.New(f.Type()).Elem()
		was.Set(f)
		b.values[f.Type()] = append(b.values[f.Type()], was)
	}
	for range b.rand.IntN(4) {
		b.garble(pick(b.rand, fields...))
	}
	defer func() { _ = recover() }() // the encoder trusts that its own side's lists agree in length
	return encode(m.Interface().(protocol.Message))
}

// fieldsOf lists a value and everything in it.
func fieldsOf(v reflect.Value, all []reflect.Value) []reflect.Value {
	all = append(all, v)
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			all = fieldsOf(v.Field(i), all)
		}
	case reflect.Slice:
		for i := range min(v.Len(), 3) {
			all = fieldsOf(v.Index(i), all)
		}
	case reflect.Pointer:
		if !v.IsNil() {
			all = fieldsOf(v.Elem(), all)
		}
	}
	return all
}

func (b *babel) garble(v reflect.Value) {
	switch dice := b.rand.IntN(10); {
	case dice == 0:
		v.SetZero()
	case dice < 3:
		v.Set(recent(b.rand, b.values[v.Type()]))
	case v.CanUint():
		v.SetUint(extreme(b.rand, v.Uint()))
	case v.CanInt():
		v.SetInt(int64(extreme(b.rand, uint64(v.Int())) >> 1))
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(pick(b.rand, "", "nobody", "yard", "vessel"))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case v.Kind() == reflect.Slice:
		n := pick(b.rand, v.Len()+1, max(v.Len()-1, 0), 1, 3, protocol.MaxServices+1)
		longer := reflect.MakeSlice(v.Type(), n, n)
		for i := 0; i < n && v.Len() > 0; i++ {
			longer.Index(i).Set(v.Index(i % v.Len()))
		}
		v.Set(longer)
	default:
		v.Set(recent(b.rand, b.values[v.Type()]))
	}
}

func extreme(r *rand.Rand, n uint64) uint64 {
	return pick(r, 1, 2, 3, n-1, n+1, n+1, n+100, n^1<<48, n^1<<52, 1<<31, math.MaxUint64-1, math.MaxUint64, r.Uint64())
}
