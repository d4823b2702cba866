//go:build linux

package main

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright"
)

// Bookings need stores that can hold work.
var (
	withBookings = settings{
		Rate:    400,
		Stores:  map[string]string{"billing": "embedded", "vessel": "embedded", "yard": "embedded"},
		Habits:  habits{Bookings: true},
		MustSee: []string{"bookings committed", "keys repeated", "leases ended", "parts applied in time"},
	}
	withSQLBookings = settings{
		Rate:    200,
		Stores:  map[string]string{"billing": "postgres", "customs": "mariadb", "yard": "embedded"},
		Habits:  habits{Bookings: true},
		MustSee: slices.Concat(withBookings.MustSee, []string{"writes read"}),
	}
	withJoinedCalls = settings{
		Rate:    200,
		Stores:  withSQLBookings.Stores,
		Habits:  habits{Bookings: true, Joined: true},
		MustSee: withSQLBookings.MustSee,
	}
	withQueuedStatements = settings{
		Rate:    200,
		Stores:  map[string]string{"billing": "queued", "customs": "queued", "yard": "embedded"},
		Habits:  habits{Bookings: true},
		MustSee: withSQLBookings.MustSee,
	}
	withReservations = settings{
		Rate:    400,
		Stores:  map[string]string{"billing": "reserve", "vessel": "reserve", "yard": "embedded"},
		Habits:  habits{Bookings: true, Scarce: true},
		MustSee: slices.Concat(withSQLBookings.MustSee, []string{"sailings sold out"}),
	}
	fiveFickle = settings{Acceptors: 5, Habits: habits{Fickle: true, Unsent: true}}
)

// far puts every process 10 ms from every acceptor, which turns the four-hop path on. With much less,
// the jitter would look like queues, which turn it off.
func far(s settings) settings {
	s.Weather.Delay = 10 * time.Millisecond
	s.MustSee = slices.Concat(s.MustSee, []string{"accepted in four hops"})
	return s
}

func withLateKeys(s settings) settings {
	s.KeyRetention = 15 * time.Second
	s.Retention, s.Habits.LateKeys, s.MustSee = 15*time.Second, true, []string{"keys repeated", lateResults}
	return s
}

func snooped(s settings) settings {
	s.Habits.Snooped, s.MustSee = true, []string{"keys repeated", keysWithheld}
	return s
}

var featureScenarios = []scenario{
	{"steps-clients", withBookings, clientsDie},
	{"steps-chaos", withBookings, chaos},
	{"steps-restarts", withBookings, restarts},
	{"steps-minority", withBookings, minority},
	{"steps-bad-disk-and-blackout", withBookings, badDiskAndBlackout},
	{"sql-steps-clients", withSQLBookings, clientsDie},
	{"sql-steps-chaos", withSQLBookings, chaos},
	{"sql-steps-restarts", withSQLBookings, restarts},
	{"steps-retention", withLateKeys(withBookings), restartsInRetention},
	{"sql-steps-retention", withLateKeys(withSQLBookings), restartsInRetention},
	{"steps-snooped", snooped(withBookings), snooping},
	{"sql-steps-snooped", snooped(withSQLBookings), snooping},
	{"slow-service", settings{Habits: habits{Slow: true}, MustSee: []string{besideSlow}}, func(r *rig) { r.sleep(25, 25) }},
	{"minority-and-service", settings{}, minorityAndService},
	{"queued-clients", withQueuedStatements, clientsDie},
	{"queued-restarts", withQueuedStatements, restarts},
	{"queued-bad-disk-and-blackout", withQueuedStatements, badDiskAndBlackout},
	{"joined-clients", withJoinedCalls, clientsDie},
	{"joined-restarts", withJoinedCalls, restarts},
	{"reserve-replicas", withReservations, replicasAndServers},
	{"reserve-chaos", withReservations, chaos},
	{"reserve-bad-disk-and-blackout", withReservations, badDiskAndBlackout},
	{"two-bad-disks-5", fiveFickle, twoBadDisks(false)},
	{"two-bad-disks-and-blackout-5", fiveFickle, twoBadDisks(true)},
	{"next-bad-disk", settings{}, nextBadDisk},
	{"next-bad-disk-5", settings{Acceptors: 5}, nextBadDisk},
	{"replaced", settings{}, replacedReturns},
	{"far-chaos", far(settings{}), chaos},
	{"far-majority", far(settings{}), majority},
	{"far-restarts", far(settings{}), restarts},
	{"far-minority-5", far(settings{Acceptors: 5}), minority},
	{"far-bad-disk-and-blackout", far(settings{}), badDiskAndBlackout},
	{"far-forgotten-aborts", far(settings{Habits: habits{Fickle: true, Unsent: true}}), forgottenAborts},
	{"far-two-bad-disks-and-blackout-5", far(fiveFickle), twoBadDisks(true)},
	{"far-steps-chaos", far(withBookings), chaos},
	{"stalls", settings{}, stalls},
	{"stalls-in-overload", settings{Habits: habits{Unsaved: true}, MustSee: []string{"cause " + keelwright.CauseBusy.String()}}, stallsInOverload},
	{"overload", settings{Habits: habits{Unsaved: true}, MustSee: []string{"told refused", "cause " + keelwright.CauseBusy.String()}}, overload},
}

// clientsDie takes a client away between its steps, or deafens it so that only the replies are lost. That
// happens alone, with a service, and with every acceptor. The stranger goes on trying the client's keys.
func clientsDie(r *rig) {
	deafen := func(names ...string) {
		for _, name := range names {
			r.cut(everyone, name)
		}
	}
	for _, hurt := range []func(...string){r.kill, r.pause, deafen} {
		for _, others := range [][]string{nil, {r.anyOf(r.services())}, r.acceptors} {
			victims := append([]string{r.anyOf(r.clients)}, others...)
			hurt(victims...)
			r.sleep(3.5, 4.5)
			r.mend()
			r.resume(slices.DeleteFunc(slices.Clone(victims), func(name string) bool { return r.processes[name].exited() })...)
			r.start(victims...)
			r.sleep(1.5, 2.5)
		}
	}
}

// restartsInRetention lets some keys and results age in peace, and others through a restart of each service and of all the acceptors.
func restartsInRetention(r *rig) {
	r.sleep(20, 21)
	for _, name := range r.shuffled(r.services()) {
		r.kill(name)
		r.start(name)
		r.sleep(1, 2)
	}
	r.kill(r.acceptors...)
	r.start(r.acceptors...)
	r.sleep(25, 26)
}

// minorityAndService kills a service while F acceptors are away, and the others have not restarted.
func minorityAndService(r *rig) {
	r.kill(r.shuffled(r.acceptors)[:r.mayBeDown()]...)
	for _, service := range r.shuffled(r.services())[:2] {
		r.sleep(3, 4)
		r.kill(service)
		r.sleep(7, 8)
		r.start(service)
	}
}

// stalls stops each kind of process for half a second, which must cost no transaction a refusal.
func stalls(r *rig) {
	a := r.shuffled(r.acceptors)
	for _, victims := range [][]string{a[:1], a[:2], a, {r.anyOf(r.services())}, r.clients, r.everybody()} {
		r.sleep(6.5, 7)
		r.pause(victims...)
		r.sleep(0.3, 0.5)
		r.resume(victims...)
	}
	r.sleep(2, 3)
}

// stallsInOverload stops a service for half a second in the midst of floods. Their refusals may not call that an outage.
func stallsInOverload(r *rig) {
	for _, service := range r.services() {
		r.sleep(4, 5)
		for i := range 8 {
			r.flood(r.clients[0])
			r.sleep(0.2, 0.3)
			if i == 5 {
				r.pause(service)
			} else if i == 7 {
				r.resume(service)
			}
		}
	}
}

// overload keeps flooding the cluster while coordinators go, so that transactions which are sent back
// for want of room have copies on their way to several.
func overload(r *rig) {
	for _, hurt := range []func(...string){r.kill, r.pause, r.isolate} {
		a, service := r.anyOf(r.acceptors), r.anyOf(r.services())
		for i := range 8 {
			r.flood(r.anyOf(r.clients))
			r.sleep(0.2, 0.4)
			switch i {
			case 1:
				r.jam(service)
			case 4:
				hurt(a)
			}
		}
		r.unjam(service)
		r.sleep(6, 7)
		r.mend()
		r.start(a)
		r.resume(a)
		r.sleep(2, 3)
	}
}
