//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/verify/virtual"
)

const (
	us, ms = time.Microsecond, time.Millisecond

	outage = 2 * time.Second
	// patience ends a phase that would not end by itself.
	patience = 30 * time.Second

	eventsPerCollection = 3_000_000
)

// A shape is a fleet's size and load.
type shape struct {
	groups                         int // of which this is one
	acceptors, cores               int
	services, replicas, clients    int
	rate                           float64
	scale                          int // if set, each process stands for so many, in what its packets cost and the time that a launch takes
	phase, handshake               time.Duration
	sole, uniform, timed, collects bool
}

// A world is everything in one run.
type world struct {
	shape
	now     time.Duration
	events  virtual.Events
	ran     int
	entropy *rand.ChaCha8
	rand    *rand.Rand

	processes []*process
	seeds     []config.Acceptor
	members   []*member
	stores    []*store
	hosts     []*replica
	bookers   []*booker

	loading bool
	loads   int                        // counts the times that it has begun or ended
	waiting map[*booking]time.Duration // since when
	tally   *tally
}

func newWorld(s shape) *world {
	w := &world{shape: s, entropy: rand.NewChaCha8([32]byte{}), waiting: map[*booking]time.Duration{}, tally: new(tally)}
	w.rand = rand.New(w.entropy)
	for i := range s.services {
		w.addStore(fmt.Sprint("s", i))
	}
	for i := range protocol.Member(s.acceptors) {
		w.addMember(i)
	}
	return w
}

func (s shape) scaled(d time.Duration) time.Duration { return d * time.Duration(max(s.scale, 1)) }

func (w *world) after(d time.Duration, f func()) { w.events.Push(w.now+d, f) }

func (w *world) within(d time.Duration, f func()) { w.after(time.Duration(w.rand.Int64N(int64(d))), f) }

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for w.events.Next() <= end {
		w.now = w.events.Next()
		w.events.Pop()()
		if w.ran++; w.collects && w.ran%eventsPerCollection == 0 {
			runtime.GC()
		}
	}
	w.now = end
}

// A goal is something that a phase waits for.
type goal string

const (
	servicesBack goal = "every service connected"
	clientsBack  goal = "every client connected"
	allReady     goal = "every service ready"
	settled      goal = "every earlier lock and wait ended"
	caughtUp     goal = "the group caught up"
)

// await runs until the goals are met, and notes how long each took.
func (w *world) await(goals ...goal) {
	began := w.now
	met := map[goal]func() bool{
		servicesBack: func() bool { return w.connected(protocol.RoleParticipant, len(w.hosts)) },
		clientsBack:  func() bool { return w.connected(protocol.RoleClient, len(w.bookers)) },
		allReady:     func() bool { return !slices.ContainsFunc(w.hosts, func(r *replica) bool { return !r.Ready() }) },
		settled:      func() bool { return w.oldestWait() > began },
		caughtUp:     func() bool { return !slices.ContainsFunc(w.members, (*member).catchingUp) },
	}
	for len(goals) > 0 {
		w.runFor(20 * ms)
		goals = slices.DeleteFunc(goals, func(g goal) bool {
			w.tally.took[g] = w.now - began
			return met[g]() || w.now-began >= patience+w.phase
		})
	}
}

func (w *world) connected(role protocol.Role, all int) bool {
	return !slices.ContainsFunc(w.members, func(m *member) bool { return m.sessions[role] < all })
}

// oldestWait is when the oldest lock was taken, or the oldest unanswered booking began.
func (w *world) oldestWait() time.Duration {
	oldest := protocol.Never
	for _, since := range w.waiting {
		oldest = min(oldest, since)
	}
	for _, s := range w.stores {
		for _, h := range s.held {
			oldest = min(oldest, h.since)
		}
	}
	return oldest
}

// The phases follow.

func (w *world) start() {
	for _, m := range w.members {
		m.start()
	}
	w.launch()
}

// launch starts a whole fleet, at 2,000 processes a second.
func (w *world) launch() {
	length := time.Duration(w.services*w.replicas+w.clients) * w.scaled(500*us)
	for i := range w.services * w.replicas {
		w.within(length, func() { w.addReplica(w.stores[i%w.services]) })
	}
	for range w.clients {
		w.within(length, w.addBooker)
	}
	w.runFor(length)
	w.await(servicesBack, clientsBack, allReady)
}

func (w *world) idle() {
	w.setLoad(false)
	w.runFor(5 * time.Second)
	w.tally.reset(w.now)
	w.runFor(w.phase)
}

func (w *world) steady() {
	w.setLoad(true)
	w.runFor(time.Second) // for whatever the last phase has left
	w.tally.reset(w.now)
	w.runFor(w.phase)
}

// release starts a second copy of every service process and client, as a deployment does before it stops the first.
func (w *world) release() {
	w.setLoad(true)
	w.launch()
}

func (w *world) restart()  { w.interrupt(w.members[:1], outage) }
func (w *world) blackout() { w.interrupt(w.members, outage) }

// absence takes a third of the group away, as the loss of a zone does.
func (w *world) absence() { w.interrupt(w.members[:w.acceptors/3], w.phase) }

// interrupt kills some acceptors under load.
func (w *world) interrupt(victims []*member, length time.Duration) {
	w.setLoad(true)
	w.cutPower(victims, length)
}

// cutPower counts its times from the acceptors' return.
func (w *world) cutPower(victims []*member, length time.Duration) {
	for _, m := range victims {
		m.kill()
	}
	w.runFor(length)
	for _, m := range victims {
		m.start()
	}
	w.await(servicesBack, clientsBack, settled, caughtUp)
}
