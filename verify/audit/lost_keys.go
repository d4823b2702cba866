//go:build linux

package main

import (
	"os"
	"path/filepath"
	"slices"
	"time"
)

var keyScenarios = []scenario{
	{"key-retention", keepingKeys(withBookings), keysOutlastOutcomes},
	{"sql-key-retention", keepingKeys(withSQLBookings), keysOutlastOutcomes},
	{"key-lost-unseen", aloneOn("embedded"), keyLostUnseen},
	{"sql-key-lost-unseen", aloneOn("postgres"), keyLostUnseen},
	{"lost-after-word", settings{}.seeing(lossesRefused), lostAfterWord},
	{"steps-lost-after-word", retryingKeys(withBookings), lostAfterWord},
}

// keepingKeys keeps them through three minutes of a service's sweeps, and outcomes for only five seconds.
func keepingKeys(s settings) settings {
	s = withLateKeys(s)
	s.Rate, s.Retention, s.KeyRetention = 60, 5*time.Second, 190*time.Second
	return s.seeing("looked-up expired")
}

func keysOutlastOutcomes(r *rig) {
	r.sleep(70, 70)
	victims := append([]string{"yard"}, r.acceptors...)
	r.kill(victims...)
	r.start(victims...)
	r.sleep(135, 135)
}

func aloneOn(kind string) settings {
	return settings{Rate: 400, Habits: habits{Bookings: true, Alone: true}, Stores: map[string]string{"billing": kind, "yard": "embedded"}, MustSee: []string{"keys repeated"}}
}

// keyLostUnseen leaves a service and the clients with one acceptor, which is then cut off with whatever votes it has.
// The store loses those parts, and the stranger tries their keys at the other acceptors. Then the first returns.
func keyLostUnseen(r *rig) {
	const service = "billing"
	for _, lone := range r.shuffled(r.acceptors) {
		side := append([]string{lone}, r.clients...)
		backUp := func() func() { return r.backUp(service, oldCopy) }
		if r.Stores[service] == "postgres" {
			backUp = r.laggard(service)
		}
		r.kill(stranger)
		must(os.Truncate(filepath.Join(r.dir, outbox), 0))
		r.split(append([]string{service}, side...), slices.DeleteFunc(slices.Clone(r.acceptors), func(a string) bool { return a == lone }))
		restore := backUp() // which lacks nothing that the others know of
		r.sleep(0.3, 0.4)
		r.pause(side...)
		r.kill(service)
		restore()
		r.mend()
		r.start(service)
		r.sleep(1, 1)
		r.start(stranger)
		r.sleep(3, 4)
		r.kill(service) // so that only the acceptors can speak for it
		r.resume(side...)
		r.sleep(2, 3)
		r.start(service)
		r.sleep(6, 7)
	}
}

// laggard starts a standby, and returns a function that is like backUp but takes no time, since it only stops that standby.
func (r *rig) laggard(service string) (backUp func() (restore func())) {
	s := r.copyServer(service, "-R")
	r.startCopy(s)
	return func() func() {
		loss := event{Kind: storeLost, Node: service, Text: "lagging", Since: now()}
		r.awaitStandby(home(r.dir, service), s)
		r.crash(s.name)
		return func() {
			r.crash(service + "-server")
			r.startCopy(s)
			r.promote(s)
			r.pointAt(service, s)
			r.record.add(loss)
		}
	}
}

// lostAfterWord has a store lose its last commits again, just after an operator has accepted a loss. That needs a second word,
// and the restarts that follow need none. An acceptor misses the first word, or the second, or neither.
func lostAfterWord(r *rig) {
	for round, service := range r.shuffled(r.services())[:3] {
		a := r.shuffled(r.acceptors)
		for word := range 2 {
			restore := r.backUp(service, oldCopy)
			r.sleep(0.1, 0.2)
			r.kill(service)
			r.sleep(0.2, 0.3) // until its last votes have been saved
			if r.mend(); word == round {
				r.isolate(a[0])
			}
			restore()
			r.start(service)
			r.sleep(2.5, 3)
		}
		r.mend()
		for _, victims := range [][]string{{service, stranger}, {service, a[1]}} {
			r.sleep(1, 2)
			r.kill(victims...)
			r.start(victims...)
		}
		r.awaitSlack()
		r.sleep(5, 6)
	}
}
