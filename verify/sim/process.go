package sim

import (
	"crypto/x509"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/node"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
)

// A program is what a process runs: an acceptor, a participant or a client.
type program interface {
	// start begins a life, unless the disk forbids it.
	start()
	// stepped follows each turn.
	stepped()
	// stop is the last thing that happens in a life.
	stop()
	// losePower drops what was not synced. The process is dead.
	losePower()
}

// A process takes the place of [transport.Loop]: it gives a node its turns.
type process struct {
	w           *world
	program     program
	index       int
	name        string
	certificate *x509.Certificate
	address     netip.AddrPort
	listens     bool
	processor   *processor // nil unless it is short of CPU

	node         *node.Node // nil while it is down
	machine      machine
	life         int // counts starts and stops
	askedIn      int // the last in which it was sent an inquiry or a question
	born         time.Duration
	turnDue      time.Duration
	youngestSeed protocol.GroupID // its profile lists the groups up to this one

	killed, paused bool
	downUntil      time.Duration // when the last of the faults that kill it ends
	heldUntil      time.Duration // some message to it is held back until then
	backlog        []func()      // what happened while it was paused
	syncTime       time.Duration
	diskFails      bool
	switchedOff    bool // for good
	spared         bool // no fault may touch it

	peers map[protocol.Peer]peerName
}

// socketBuffer is how many packets wait for a paused process.
const socketBuffer = 64

func (w *world) addProcess(prog program, role pki.Role, name string, services []string) *process {
	uri := &url.URL{Scheme: "keelwright", Path: "/" + role.String() + "/" + name}
	if len(services) > 0 {
		uri.RawQuery = "services=" + strings.Join(services, ",")
	}
	p := &process{
		w: w, program: prog, index: len(w.processes), name: name, listens: role == pki.RoleAcceptor,
		certificate: &x509.Certificate{URIs: []*url.URL{uri}, RawSubjectPublicKeyInfo: []byte{byte(len(w.processes))}},
	}
	p.address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(p.index)}), 1)
	w.processes = append(w.processes, p)
	return p
}

func (p *process) up() bool { return p.node != nil }

// clock starts from zero in each life, so no two processes agree on the time.
func (p *process) clock() time.Duration { return p.w.now - p.born }

func (p *process) transport() transport.Config {
	return transport.Config{Listen: p.listens, Handshaker: p, Rand: p.w.dice}
}

// begin starts a life.
func (p *process) begin(n *node.Node, m machine, youngestSeed protocol.GroupID) {
	p.w.logf("%s starts", p.name)
	p.node, p.born, p.turnDue, p.peers = n, p.w.now, protocol.Never, map[protocol.Peer]peerName{}
	p.heldUntil = 0
	p.life++
	if !p.listens {
		p.address = netip.AddrPortFrom(p.address.Addr(), p.address.Port()+1)
	}
	p.machine, p.youngestSeed = m, youngestSeed
	n.Attach(p.tap(m))
	n.Follow(p.w.seeds(youngestSeed), p.dial)
	p.w.noteWhoCanTalk()
	p.turnIn(0)
}

// end ends a life, without a word to anybody.
func (p *process) end() {
	if p.up() {
		p.w.logf("%s stops", p.name)
		p.program.stop()
		p.node, p.backlog = nil, nil
		p.w.noteWhoCanTalk()
		p.life++
	}
}

func (p *process) sayGoodbye() {
	p.node.Endpoint.Shutdown()
	p.node.Endpoint.Flush(p.clock(), p.emit)
}

// later runs f inside the current life, if that lasts, and gives the node a turn.
func (p *process) later(d time.Duration, f func()) {
	life := p.life
	p.w.after(d, func() {
		if p.life == life {
			p.do(f)
		}
	})
}

func (p *process) every(interval time.Duration, f func()) {
	p.later(interval, func() {
		p.every(interval, f)
		f()
	})
}

func (p *process) do(f func()) {
	switch {
	case !p.up():
	case p.paused:
		p.backlog = append(p.backlog, f)
	default:
		f()
		p.turnIn(0)
	}
}

func (p *process) receive(from netip.AddrPort, packet []byte) {
	if p.processor != nil {
		p.processor.receive(p, from, packet)
	} else if len(p.backlog) < socketBuffer {
		p.do(func() { p.node.Endpoint.Receive(p.clock(), from, packet) })
	}
}

func (p *process) resume() {
	backlog, life := p.backlog, p.life
	p.paused, p.backlog = false, nil
	if p.w.chance(0.5) {
		p.turn() // its timers are the first to notice
	}
	for _, f := range backlog {
		if p.life == life {
			p.do(f)
		}
	}
	p.turnIn(0)
}

// turnIn asks for a turn. It comes a little late, so that inputs are sometimes batched.
func (p *process) turnIn(d time.Duration) {
	const lateness = 40 * us
	w := p.w
	if !p.up() || d > time.Hour || p.turnDue <= w.now+d+lateness {
		return
	}
	due := w.now + d + lateness
	p.turnDue = due
	w.events.Push(due, func() {
		if p.turnDue == due {
			p.turn()
		}
	})
}

func (p *process) turn() {
	if p.turnDue = protocol.Never; !p.up() || p.paused {
		return
	}
	now := p.clock()
	next := p.node.Step(now)
	next = min(next, p.node.Endpoint.Flush(now, p.emit))
	p.turnIn(max(next-now, 0))
	p.program.stepped()
}
