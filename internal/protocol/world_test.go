package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// A world is a few machines on a network with no delay and no loss but what a transcript asks for.
type world struct {
	now       protocol.Time
	size      int
	epochs    acceptor.EpochConfig
	queueing  time.Duration // added to the round trip that they are told
	behind    time.Duration // how long they are told that every link has been queueing
	distance  time.Duration // what the machines are told of every link
	services  []string
	processes []*process
	rand      *rand.Rand

	lastPeer protocol.Peer
	queue    []delivery
	held     []delivery
	holds    []filter
	cuts     map[[2]*process]bool

	transcript
}

// A process is an acceptor, a participant or the client, across its restarts.
type process struct {
	world   *world
	name    string
	who     protocol.Identity
	machine protocol.Machine // nil while down
	links   []*link
	due     protocol.Time

	stalled bool   // its disk finishes no sync
	log     *log   // of an acceptor
	backup  *log   // an earlier copy of it
	store   *store // of a participant
}

// A link is a session, which both ends know by the same number.
type link struct {
	peer protocol.Peer
	ends [2]*process
	down bool
}

func (l *link) other(p *process) *process {
	if l.ends[0] == p {
		return l.ends[1]
	}
	return l.ends[0]
}

type delivery struct {
	link     *link
	from, to *process
	message  protocol.Message
}

// A filter matches deliveries. An empty list matches anything.
type filter struct{ from, to, kinds []string }

func (f filter) matches(d delivery) bool {
	in := func(list []string, x string) bool { return len(list) == 0 || slices.Contains(list, x) }
	return in(f.from, d.from.name) && in(f.to, d.to.name) && in(f.kinds, kind(d.message))
}

func (p *process) RoundTrip(protocol.Peer) time.Duration { return time.Millisecond + p.world.queueing }
func (p *process) Distance(protocol.Peer) time.Duration  { return p.world.distance }

func (p *process) Behind(protocol.Time, protocol.Peer) time.Duration { return p.world.behind }

func (p *process) Send(to protocol.Peer, m protocol.Message) {
	i := slices.IndexFunc(p.links, func(l *link) bool { return l.peer == to })
	if i < 0 {
		return
	}
	w, l := p.world, p.links[i]
	w.queue = append(w.queue, delivery{l, p, l.other(p), m})
}

func (p *process) acceptor() *acceptor.Acceptor { return p.machine.(*acceptor.Acceptor) }

func (p *process) newParticipant(size int, store participant.Store) *participant.Participant {
	machine := participant.New(size, p, store, nil)
	machine.Services = p.who.Services
	return machine
}

func (w *world) add(name string, who protocol.Identity) *process {
	p := &process{world: w, name: name, who: who}
	w.processes = append(w.processes, p)
	return p
}

func (w *world) process(name string) *process {
	i := slices.IndexFunc(w.processes, func(p *process) bool { return p.name == name })
	if i < 0 {
		panic(fmt.Sprintf("no process is called %q", name))
	}
	return w.processes[i]
}

func (w *world) start(p *process) {
	switch p.who.Role {
	case protocol.RoleAcceptor:
		a := acceptor.New(acceptor.Config{
			Self: p.who.Member, Size: w.size, Services: w.services,
			VoteDeadline: 3 * time.Second, Retention: time.Minute, Epochs: w.epochs, Rand: w.rand,
			OnUnrecorded: func(u acceptor.Unrecorded) {
				if u.HeldBy != "" {
					w.note("%s logs a warning: %s holds %s, whose epoch no acceptor knows", p.name, u.HeldBy, w.names[u.ID])
				} else if u.AppliedBy != "" {
					w.note("%s logs an error: %s %v with no record, and %s had applied it", p.name, w.names[u.ID], u.Outcome, u.AppliedBy)
				} else {
					w.note("%s logs a warning: %s %v before all its services were asked", p.name, w.names[u.ID], u.Outcome)
				}
			},
		}, p, p.log)
		p.log.replay(a)
		a.Start(w.now, p.log.archiveLost)
		p.log.archiveLost = false
		a.Synced(w.now, p.log.sync())
		p.machine, w.incarnations[a.Status().Incarnation] = a, p.name
	case protocol.RoleParticipant:
		p.machine = p.newParticipant(w.size, p.store)
	case protocol.RoleClient:
		p.machine = client.New(w.size, p, func([]protocol.Epoch) {})
		p.machine.(*client.Client).Replica = 1
	}
	w.rewire()
}

// crash cuts a process's power.
func (w *world) crash(p *process) {
	p.machine, p.stalled = nil, false
	if p.log != nil {
		p.log.losePower()
	}
	if p.store != nil {
		p.store.losePower()
	}
	w.rewire()
}

// rewire ends and begins sessions until there is one wherever there can be.
func (w *world) rewire() {
	for i, p := range w.processes[:w.size] {
		for _, q := range w.processes[i+1:] {
			possible := p.machine != nil && q.machine != nil && !w.cuts[[2]*process{p, q}] && !w.cuts[[2]*process{q, p}]
			at := slices.IndexFunc(p.links, func(l *link) bool { return l.other(p) == q })
			if possible && at < 0 {
				w.connect(p, q)
			} else if !possible && at >= 0 {
				w.disconnect(p.links[at])
			}
		}
	}
}

func (w *world) connect(p, q *process) {
	w.lastPeer++
	l := &link{peer: w.lastPeer, ends: [2]*process{p, q}}
	for _, end := range l.ends {
		end.links = append(end.links, l)
		end.machine.Connected(w.now, l.peer, l.other(end).who)
	}
}

func (w *world) disconnect(l *link) {
	l.down = true
	for _, end := range l.ends {
		end.links = slices.DeleteFunc(end.links, func(x *link) bool { return x == l })
		if end.machine != nil {
			end.machine.Disconnected(w.now, l.peer)
		}
	}
}

// run lets time pass.
func (w *world) run(d time.Duration) {
	for end := w.now + d; ; {
		for turns := 0; w.turn(); turns++ {
			if turns == 10_000 {
				panic("the machines keep each other busy, and no time passes")
			}
		}
		if w.now == end {
			return
		}
		next := end
		for _, p := range w.processes {
			if p.machine != nil {
				next = min(next, max(p.due, w.now+time.Microsecond))
			}
		}
		w.now = next
	}
}

// turn delivers what has been sent, runs timers and disks, and reports whether anything happened.
func (w *world) turn() (busy bool) {
	batch := w.queue
	w.queue = nil
	for _, d := range batch {
		switch {
		case d.link.down:
		case slices.ContainsFunc(w.holds, func(f filter) bool { return f.matches(d) }):
			w.held = append(w.held, d)
		default:
			w.noteMessage(d)
			d.to.machine.Receive(w.now, d.link.peer, d.message)
		}
	}
	for _, p := range w.processes {
		if p.machine == nil {
			continue
		}
		p.due = p.machine.Tick(w.now)
		if p.log != nil && !p.stalled && p.log.synced < len(p.log.records) {
			p.acceptor().Synced(w.now, p.log.sync())
			busy = true
		}
		if p.store != nil && p.store.work() {
			busy = true
		}
	}
	return busy || len(w.queue) > 0
}
