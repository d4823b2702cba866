package server

import (
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An acceptor's work has two halves of about the same size. The link's half is to read, decrypt and
// decode packets, and to encode, encrypt and send them. The other is the state machine. While there is
// little to do one thread does both, since waking a second costs more than it saves. Under load the
// state machine moves to a thread of its own, and the two halves pass each other batches of messages.
//
// The state machine cannot tell the difference. It still gets one call at a time, in the same order, and
// its messages take a little longer. journal/several-cores.md has the measurements.

// maxQueuedTurns is how many of the link's turns may wait for the state machine. Then the link waits too,
// so that peers see an overload as they would with one thread. Package node gives each credential an
// allowance in each turn, so this also bounds what a flood can put ahead of everybody else.
const maxQueuedTurns = 4

// A machine is the part of an [acceptor.Acceptor] that a pipeline drives.
type machine interface {
	protocol.Machine
	Synced(now protocol.Time, index uint64)
	Layout() protocol.Layout
	ID() protocol.AcceptorID
	Dials(protocol.AcceptorID) bool
}

// A link is the part of a [transport.Loop] that a pipeline uses.
type link interface {
	Now() time.Duration
	Worked() time.Duration
	Turn(func(now time.Duration))
	Wake()
}

// A pipeline stands between a node and its state machine. To the node it is the machine, and unless
// they say otherwise its methods are called in the link's turns.
type pipeline struct {
	machine   machine
	afterTick func()     // runs on whichever thread has the machine
	net       machineNet // what the machine has as its network
	link      link       // nil until start
	wantSplit func(now, worked time.Duration) bool

	// Only the link's turns use these.
	collected []input // in this turn
	tickOwed  bool    // the machine must tick, even if nothing was collected
	drained   []output
	layout    protocol.Layout
	gauges    gauges
	waited    time.Duration // for the machine, in all

	// While the pipeline is split, whoever uses the machine or net holds this. It is taken before mu.
	owner sync.Mutex

	mu       sync.Mutex
	hasWork  sync.Cond
	hasRoom  sync.Cond
	split    bool // changed only by the link's turns, with owner held too
	stopped  bool
	queue    []batch
	reusable [][]input
	synced   uint64 // an index that the machine has yet to hear of, or 0
	result   result
	worked   time.Duration // by the machine's own thread, in all

	thread sync.WaitGroup
}

// An input is a message, or else news of a session.
type input struct {
	from    protocol.Peer
	message protocol.Message
	news    func(now protocol.Time)
}

// A batch is what one of the link's turns has for the machine.
type batch struct {
	inputs   []input
	readings readings // nil if the last readings are still current
}

// A result is what the machine's thread has for the link.
type result struct {
	outputs []output
	next    protocol.Time
	layout  protocol.Layout
}

func newPipeline(wantSplit func(now, worked time.Duration) bool) *pipeline {
	p := &pipeline{wantSplit: wantSplit, gauges: gauges{peers: map[protocol.Peer]struct{}{}}}
	p.hasWork.L, p.hasRoom.L = &p.mu, &p.mu
	return p
}

// network takes the node, and returns what the machine must use in its place.
func (p *pipeline) network(node protocol.Network) protocol.Network {
	p.net.node = node
	return &p.net
}

// attach gives the pipeline the machine that was made with its network.
func (p *pipeline) attach(m machine, afterTick func()) {
	p.machine, p.afterTick, p.layout = m, afterTick, m.Layout()
}

// start lets the pipeline split. It is called outside the link's turns, before tellSynced.
func (p *pipeline) start(l link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.link = l
	p.thread.Go(p.runMachine)
}

// stop is called once the link has taken its last turn. What is still queued is dropped, as in a crash.
func (p *pipeline) stop() {
	p.mu.Lock()
	p.stopped = true
	p.mu.Unlock()
	p.hasWork.Signal()
	p.thread.Wait()
}

// Connected implements [protocol.Machine].
func (p *pipeline) Connected(now protocol.Time, peer protocol.Peer, who protocol.Identity) {
	p.gauges.peers[peer] = struct{}{}
	p.tell(now, func(now protocol.Time) { p.machine.Connected(now, peer, who) })
}

// Disconnected implements [protocol.Machine].
func (p *pipeline) Disconnected(now protocol.Time, peer protocol.Peer) {
	delete(p.gauges.peers, peer)
	p.tell(now, func(now protocol.Time) { p.machine.Disconnected(now, peer) })
}

// Suspected implements [protocol.Machine].
func (p *pipeline) Suspected(now protocol.Time, peer protocol.Peer, suspect bool) {
	p.tell(now, func(now protocol.Time) { p.machine.Suspected(now, peer, suspect) })
}

func (p *pipeline) tell(now protocol.Time, news func(protocol.Time)) {
	if p.split {
		p.collected = append(p.collected, input{news: news})
	} else {
		news(now)
	}
}

// Receive implements [protocol.Machine].
func (p *pipeline) Receive(now protocol.Time, from protocol.Peer, m protocol.Message) {
	if p.split {
		p.collected = append(p.collected, input{from: from, message: m})
	} else {
		p.machine.Receive(now, from, m)
	}
}

// Tick implements [protocol.Machine].
func (p *pipeline) Tick(now protocol.Time) (next protocol.Time) {
	if link, machine, started := p.busy(); started && p.wantSplit(now, link+machine) != p.split {
		if p.split {
			p.rejoin()
			now = p.link.Now()
		} else {
			p.divide()
		}
	}
	if p.split {
		return p.exchange(now)
	}
	next = p.machine.Tick(now)
	p.afterTick()
	p.layout = p.machine.Layout()
	return next
}

// busy returns how long each thread has worked, in all. While the pipeline is joined, the link's does everything.
func (p *pipeline) busy() (link, machine time.Duration, started bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link == nil {
		return 0, 0, false
	}
	return p.link.Worked() - p.waited, p.worked, true
}

// exchange gives the machine's thread what this turn has collected, and sends what that has produced.
func (p *pipeline) exchange(now protocol.Time) (next protocol.Time) {
	b := batch{inputs: p.collected, readings: p.gauges.read(now, p.net.node)}
	p.mu.Lock()
	handed := len(b.inputs) > 0 || b.readings != nil || p.tickOwed || p.result.next <= now
	if handed {
		for len(p.queue) >= maxQueuedTurns {
			began := p.link.Now()
			p.hasRoom.Wait()
			p.waited += p.link.Now() - began
		}
		p.queue, p.collected, p.tickOwed = append(p.queue, b), nil, false
		p.result.next = protocol.Never // until the machine has ticked again, and woken the link
		if last := len(p.reusable) - 1; last >= 0 {
			p.collected, p.reusable = p.reusable[last], p.reusable[:last]
		}
	}
	r := p.result
	p.result.outputs = p.drained
	p.mu.Unlock()
	if handed {
		p.hasWork.Signal()
	}
	p.layout, p.drained = r.layout, send(p.net.node, r.outputs)
	return r.next
}

// runMachine is the machine's own thread. It sleeps unless the pipeline is split.
func (p *pipeline) runMachine() {
	for p.awaitWork() {
		p.owner.Lock()
		p.runBatch()
		p.owner.Unlock()
		p.link.Wake()
	}
}

func (p *pipeline) awaitWork() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.queue) == 0 && p.synced == 0 && !p.stopped {
		p.hasWork.Wait()
	}
	return !p.stopped
}

// runBatch gives the machine the oldest batch, if there is one, and any news from the disk.
func (p *pipeline) runBatch() {
	if !p.split {
		return // rejoin has done it
	}
	var b batch
	p.mu.Lock()
	if len(p.queue) > 0 {
		b = p.queue[0]
		p.queue = slices.Delete(p.queue, 0, 1)
	}
	synced := p.synced
	p.synced = 0
	p.mu.Unlock()
	p.hasRoom.Signal()

	now := p.link.Now()
	p.feed(now, b, synced)
	next := p.machine.Tick(now)
	p.afterTick()
	clear(b.inputs)

	p.mu.Lock()
	defer p.mu.Unlock()
	p.result = result{p.net.moveOutputs(p.result.outputs), next, p.machine.Layout()}
	p.worked += p.link.Now() - now
	if b.inputs != nil {
		p.reusable = append(p.reusable, b.inputs[:0])
	}
}

func (p *pipeline) feed(now protocol.Time, b batch, synced uint64) {
	if b.readings != nil {
		p.net.readings = b.readings
	}
	if synced != 0 {
		p.machine.Synced(now, synced)
	}
	for _, in := range b.inputs {
		if in.news != nil {
			in.news(now)
		} else {
			p.machine.Receive(now, in.from, in.message)
		}
	}
}

// divide gives the machine to its own thread.
func (p *pipeline) divide() {
	p.owner.Lock()
	defer p.owner.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.split, p.net.deferred, p.tickOwed, p.gauges.due = true, true, true, 0
	p.result.layout = p.machine.Layout()
}

// rejoin takes the machine back, and finishes in order whatever was on its way in either direction.
func (p *pipeline) rejoin() {
	p.owner.Lock()
	defer p.owner.Unlock()
	p.mu.Lock()
	queue, synced, outputs := append(p.queue, batch{inputs: p.collected}), p.synced, p.result.outputs
	p.split, p.queue, p.synced, p.result.outputs = false, nil, 0, nil
	p.mu.Unlock()

	send(p.net.node, p.net.moveOutputs(outputs))
	p.net.deferred, p.collected = false, nil
	for _, b := range queue {
		p.feed(p.link.Now(), b, synced)
		synced = 0
	}
}

// tellSynced passes on the result of a sync. It is called outside the link's turns.
func (p *pipeline) tellSynced(index uint64) {
	if p.queueSynced(index) {
		return
	}
	p.link.Turn(func(now time.Duration) {
		if !p.queueSynced(index) {
			p.machine.Synced(now, index)
		}
	})
}

// queueSynced reports false if the pipeline is not split.
func (p *pipeline) queueSynced(index uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.split {
		p.synced = max(p.synced, index)
		p.hasWork.Signal()
	}
	return p.split
}

// exclusive runs f with both the link and the machine standing still. It is for rare requests.
func (p *pipeline) exclusive(now protocol.Time, f func(now protocol.Time)) {
	p.owner.Lock()
	defer p.owner.Unlock()
	if p.split {
		now = p.link.Now() // the machine may have seen a later time than this turn's
	}
	f(now)
	p.tickOwed = true
}

// Layout, ID and Dials are what the node needs in order to keep sessions with the other acceptors.

func (p *pipeline) Layout() protocol.Layout { return p.layout }
func (p *pipeline) ID() protocol.AcceptorID { return p.machine.ID() } // it never changes

func (p *pipeline) Dials(other protocol.AcceptorID) bool {
	p.owner.Lock()
	defer p.owner.Unlock()
	return p.machine.Dials(other)
}
