package hostile

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/storage/wal"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
)

const ms = time.Millisecond

// services are those that the acceptors know of.
var services = func() []string {
	names := []string{"yard", "vessel", "rogue"}
	for i := len(names); i < protocol.MaxServices; i++ {
		names = append(names, "s"+strconv.Itoa(i))
	}
	return names
}()

// A group is three acceptors and their visitors. What it does depends only on its seed.
type group struct {
	*testing.T
	settings
	rand       *rand.Rand
	now        protocol.Time
	members    [3]*member
	visitors   []*visitor
	queue      []delivery
	lastPeer   protocol.Peer
	serial     uint64
	revoked    map[string]bool
	decided    map[protocol.ID]protocol.Outcome
	anyOutcome bool                 // an acceptor lies, so outcomes may change
	perjured   map[protocol.ID]bool // one of its own participants has lied about what its store holds
}

type settings struct {
	seed      uint64
	epochs    acceptor.EpochConfig
	retention time.Duration
	distance  time.Duration // of every link
	rough     bool          // messages are reordered and cross the wire format, and syncs are late
}

var production = settings{epochs: acceptor.DefaultEpochs, retention: time.Hour}

// A member is one incarnation of an acceptor, and its disk.
type member struct {
	*acceptor.Acceptor // nil while it is down
	g                  *group
	self               protocol.Member
	peers              map[protocol.Peer]*member
	visitors           map[protocol.Peer]*visitor

	log     [][]byte
	synced  int
	lists   map[protocol.Epoch]protocol.List
	spilled map[protocol.Epoch]protocol.EpochRecord
	reads   int // from the archive

	mostRanges int                    // in a gossiped series
	behind     time.Duration          // on every link
	queueing   time.Duration          // what a shortage of CPU adds to each round trip
	onSend     func(protocol.Message) // optional
}

type delivery struct {
	to      *member
	peer    protocol.Peer
	message protocol.Message
}

// A visitor is a client's or a service's session with one member.
type visitor struct {
	protocol.Identity
	at     *member
	peer   protocol.Peer
	epoch  protocol.Epoch
	told   map[protocol.ID]protocol.Outcome
	denied map[protocol.ID]protocol.Why
	react  func(protocol.Message) // optional
}

func newGroup(t *testing.T, s settings) *group {
	g := &group{T: t, settings: s, rand: rand.New(rand.NewPCG(s.seed, 7)), revoked: map[string]bool{}, decided: map[protocol.ID]protocol.Outcome{}, perjured: map[protocol.ID]bool{}}
	for i := range g.members {
		g.wipe(i)
		g.members[i].Append(protocol.Founding())
		g.members[i].synced = 1
		g.start(i)
	}
	g.run(100 * ms)
	return g
}

// crash cuts a member's power.
func (g *group) crash(i int) {
	m := g.members[i]
	if m == nil || m.Acceptor == nil {
		return
	}
	m.Acceptor, m.log = nil, m.log[:m.synced]
	g.visitors = slices.DeleteFunc(g.visitors, func(v *visitor) bool { return v.at == m })
	for _, other := range g.members {
		for peer, to := range other.peers {
			if to == m && other.Acceptor != nil {
				delete(other.peers, peer)
				other.Disconnected(g.now, peer)
			}
		}
	}
}

func (g *group) wipe(i int) {
	g.crash(i)
	g.members[i] = &member{g: g, self: protocol.Member(i), lists: map[protocol.Epoch]protocol.List{}, spilled: map[protocol.Epoch]protocol.EpochRecord{}}
}

func (g *group) start(i int) {
	g.crash(i)
	m := new(*g.members[i])
	g.members[i], m.peers, m.visitors = m, map[protocol.Peer]*member{}, map[protocol.Peer]*visitor{}
	m.Acceptor = acceptor.New(acceptor.Config{
		Self: m.self, Size: len(g.members), Services: services, VoteDeadline: 3 * time.Second, Retention: g.retention, Epochs: g.epochs,
		Rand: rand.New(rand.NewPCG(g.rand.Uint64(), 1)), Revoked: func(key string) bool { return g.revoked[key] },
	}, m, m)
	for index, record := range m.log {
		m.Replay(uint64(index+1), g.decode(record))
	}
	m.Start(g.now, false)
	m.sync()
	for _, other := range g.members {
		if other != nil && other != m && other.Acceptor != nil {
			g.lastPeer++
			m.peers[g.lastPeer], other.peers[g.lastPeer] = other, m
			m.Connected(g.now, g.lastPeer, protocol.Identity{Role: protocol.RoleAcceptor, Member: other.self})
			other.Connected(g.now, g.lastPeer, protocol.Identity{Role: protocol.RoleAcceptor, Member: m.self})
		}
	}
}

func encode(m protocol.Message) []byte {
	var e wire.Encoder
	e.Add(m)
	return e.Finish(nil)
}

func (g *group) decode(envelope []byte) (m protocol.Message) {
	if err := new(wire.Decoder).Decode(envelope, func(x protocol.Message) { m = x }); err != nil {
		g.Fatalf("an acceptor wrote what cannot be read: %v: %x", err, envelope)
	}
	return m
}

func (m *member) RoundTrip(protocol.Peer) time.Duration { return ms + m.queueing }
func (m *member) Distance(protocol.Peer) time.Duration  { return m.g.distance }

func (m *member) Behind(protocol.Time, protocol.Peer) time.Duration { return m.behind }

func (m *member) Send(to protocol.Peer, message protocol.Message) {
	if m.g.rough {
		envelope := encode(message)
		if message = m.g.decode(envelope); len(envelope) > transport.MaxMessage {
			m.g.Fatalf("a %T has %d bytes", message, len(envelope))
		}
	}
	if m.onSend != nil {
		m.onSend(message)
	}
	if s, ok := message.(protocol.Series); ok {
		m.mostRanges = max(m.mostRanges, len(s.Dropped))
	}
	if other := m.peers[to]; other != nil {
		m.g.queue = append(m.g.queue, delivery{other, to, message})
	} else if v := m.visitors[to]; v != nil {
		v.hear(message)
	}
}

func (m *member) Append(record protocol.Message) uint64 {
	envelope := encode(record)
	if len(envelope) > wal.MaxRecordBytes {
		m.g.Fatalf("a %T of %d bytes does not fit in the log", record, len(envelope))
	}
	m.log = append(m.log, envelope)
	return uint64(len(m.log))
}

func (m *member) List(e protocol.Epoch) (protocol.List, bool) {
	m.reads++
	list, ok := m.lists[e]
	return list, ok
}

func (m *member) Spilled(e protocol.Epoch) (protocol.EpochRecord, bool) {
	m.reads++
	r, ok := m.spilled[e]
	return r, ok
}

func (m *member) PutList(e protocol.Epoch, list protocol.List) { m.lists[e] = list }
func (m *member) DropSpilled(e protocol.Epoch)                 { delete(m.spilled, e) }
func (m *member) Spill(r protocol.EpochRecord)                 { m.spilled[r.Epoch] = r }

func (m *member) DropLists(s protocol.SeriesID, r protocol.Range) {
	maps.DeleteFunc(m.lists, func(e protocol.Epoch, _ protocol.List) bool {
		return e.Series == s && r.From <= e.Number && e.Number < r.To
	})
}

func (m *member) sync() {
	m.synced = len(m.log)
	m.Synced(m.g.now, uint64(m.synced))
}

// step lets some time pass, and then has a few rounds of messages and syncs.
func (g *group) step(d time.Duration) {
	g.now += d
	for range 4 {
		batch := g.queue
		if g.queue = nil; g.rough {
			g.rand.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
		}
		for _, x := range batch {
			switch {
			case x.to.Acceptor == nil, x.to.peers[x.peer] == nil && x.to.visitors[x.peer] == nil:
			case g.rough && g.rand.IntN(8) == 0:
				g.queue = append(g.queue, x)
			default:
				x.to.Receive(g.now, x.peer, x.message)
			}
		}
		for _, m := range g.members {
			if m.Acceptor != nil {
				if m.Tick(g.now); !g.rough || g.rand.IntN(4) > 0 {
					m.sync()
				}
			}
		}
	}
}

func (g *group) run(d time.Duration) {
	for end := g.now + d; g.now < end; {
		g.step(10 * ms)
	}
}

// join opens a session. A credential's key is its holder's name.
func (g *group) join(at int, who protocol.Identity) *visitor {
	g.lastPeer++
	who.Key = who.Holder
	v := &visitor{Identity: who, at: g.members[at], peer: g.lastPeer, told: map[protocol.ID]protocol.Outcome{}, denied: map[protocol.ID]protocol.Why{}}
	g.visitors, v.at.visitors[v.peer] = append(g.visitors, v), v
	v.at.Connected(g.now, v.peer, who)
	return v
}

func (g *group) client(at int, holder string, mayAddress ...string) *visitor {
	return g.join(at, protocol.Identity{Role: protocol.RoleClient, Holder: holder, Services: mayAddress})
}

// service joins one that says nothing unless the test has it do so.
func (g *group) service(at int, holder string, names ...string) *visitor {
	return g.join(at, protocol.Identity{Role: protocol.RoleParticipant, Holder: holder, Services: names})
}

// willing makes a service vote for everything.
func (v *visitor) willing() *visitor {
	v.react = func(m protocol.Message) {
		if p, ok := m.(protocol.Prepare); ok {
			v.say(protocol.Vote{ID: p.ID, Service: p.Op.Service, Prepared: true})
		}
	}
	return v
}

func (v *visitor) leave() {
	g := v.at.g
	g.visitors = slices.DeleteFunc(g.visitors, func(x *visitor) bool { return x == v })
	delete(v.at.visitors, v.peer)
	v.at.Disconnected(g.now, v.peer)
}

func (g *group) revoke(holder string) {
	g.revoked[holder] = true
	for _, v := range slices.Clone(g.visitors) {
		if v.Holder == holder {
			v.leave()
		}
	}
}

func (v *visitor) say(m protocol.Message) {
	v.at.g.queue = append(v.at.g.queue, delivery{v.at, v.peer, m})
}

func (v *visitor) hear(m protocol.Message) {
	switch m := m.(type) {
	case protocol.Notice:
		v.epoch = m.Epoch
	case protocol.Refusal:
		v.denied[m.ID] = m.Why
	case protocol.Decision:
		g := v.at.g
		if v.told[m.ID] = m.Outcome; m.Outcome == protocol.Expired || g.anyOutcome {
			break
		}
		if was, ok := g.decided[m.ID]; ok && was != m.Outcome && !g.perjured[m.ID] {
			g.Fatalf("%v was %v, and is now %v", m.ID, was, m.Outcome)
		}
		g.decided[m.ID] = m.Outcome
	}
	if v.react != nil {
		v.react(m)
	}
}

// mint makes a new transaction.
func (g *group) mint(e protocol.Epoch, payload []byte, names ...string) (m protocol.Submit) {
	for _, name := range names {
		m.Ops = append(m.Ops, protocol.Op{Service: name, Payload: payload})
	}
	g.serial++
	binary.BigEndian.PutUint64(m.Nonce[:], g.serial)
	m.ID = protocol.Mint(e, m.Nonce, m.Ops)
	return m
}

// invent makes an id that no transaction has.
func (g *group) invent(e protocol.Epoch) protocol.ID {
	id := protocol.ID{Epoch: e}
	g.serial++
	binary.BigEndian.PutUint64(id.Digest[:], g.serial)
	return id
}

func (v *visitor) submit(names ...string) protocol.ID {
	m := v.at.g.mint(v.epoch, nil, names...)
	v.say(m)
	return m.ID
}

// mustCommit submits some transactions at once.
func (v *visitor) mustCommit(n int, names ...string) (last protocol.ID) {
	g := v.at.g
	g.Helper()
	var ids []protocol.ID
	for range n {
		ids = append(ids, v.submit(names...))
	}
	g.run(30 * ms)
	for _, last = range ids {
		if v.told[last] != protocol.Committed {
			g.Fatalf("an honest transaction is %v; refused: %+v", v.told[last], v.denied[last])
		}
	}
	return last
}

func (v *visitor) lookUp(id protocol.ID) protocol.Outcome {
	delete(v.told, id)
	v.say(protocol.Ask{ID: id})
	v.at.g.run(200 * ms)
	return v.told[id]
}
