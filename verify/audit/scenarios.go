//go:build linux

package main

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright"
)

// A scenario hurts a cluster under load. The seed picks the victims and the moments. Whatever the
// script leaves dead or cut is mended afterwards.
type scenario struct {
	name string
	settings
	script func(*rig)
}

var onDatabases = settings{Rate: 200, Stores: map[string]string{"billing": "postgres", "customs": "mariadb", "vessel": "plain"}}

// Only stores that can evict keep P4 when a handler hangs.
var (
	evicting    = settings{Stores: map[string]string{"billing": "embedded", "customs": "embedded", "yard": "embedded"}, MustSee: []string{"parts hung"}}
	evictingSQL = settings{Rate: 200, Stores: map[string]string{"billing": "postgres", "customs": "mariadb"}, MustSee: []string{"parts hung"}}
)

var throughAgents = settings{Rate: 200, Agents: []string{"billing", "vessel", "client-1"}, MustSee: []string{"cause given by the agent"}}

// scenarios has the longest first, roughly.
var scenarios = slices.Concat(keyScenarios, shardScenarios, pauseScenarios, tcpScenarios, libraryScenarios, loadScenarios, evenScenarios, mysqlScenarios, strainScenarios, hardScenarios, upgradeScenarios, featureScenarios, restoreScenarios, sqlScenarios, operatorScenarios, mixedScenarios, []scenario{
	{"groups", settings{}, growAndShrink},
	{"groups-cancel", settings{}, mistypedGroup},
	{"force", settings{MustSee: []string{"forced committed", "forced aborted", "forced refused"}}, lostMajority},
	{"retention", settings{Retention: 5 * time.Second, MustSee: []string{"looked-up expired", "parts restored"}}, awayPastRetention},
	{"bad-disks", settings{}, badDisks},
	{"bad-disks-5", settings{Acceptors: 5}, badDisks},
	{"bad-disk-and-outage", settings{}, badDiskAndOutage},
	{"bad-disk-and-outage-5", settings{Acceptors: 5}, badDiskAndOutage},
	{"minority", settings{}, minority},
	{"minority-5", settings{Acceptors: 5}, minority},
	{"majority", settings{MustSee: []string{"locks held over 5 s"}}, majority},
	{"chaos", settings{}, chaos},
	{"chaos-5", settings{Acceptors: 5}, chaos},
	{"old-disk-and-blackout", settings{}, oldDiskAndBlackout},
	{"restarts", settings{MustSee: []string{"parts restored"}}, restarts},
	{"stuck", settings{MustSee: []string{"cause " + keelwright.CauseTimeout.String(), "cause " + keelwright.CauseBusy.String()}}, stuckAndOverloaded},
	{"one-view", settings{}, oneView},
	{"drain", settings{MustSee: []string{"parts drained"}}, drainInFailover},
	{"hung", evicting, hungHandlers},
	{"sql-hung", evictingSQL, hungHandlers},
	{"rotation", settings{}, rotation},
	{"external-certificates", settings{}, externalCertificates},
	{"slack", settings{}, slack(0)},
	{"slack-after-5s", settings{}, slack(5)},
	{"blackout", settings{}, blackout},
	{"blackout-and-late", settings{}.seeing(excusedSilence), blackoutAndLate},
	{"blackout-and-late-5", settings{Acceptors: 5}.seeing(excusedSilence), blackoutAndLate},
	{"sql-chaos", onDatabases, chaos},
	{"sql-restarts", onDatabases, restarts},
	{"agent-chaos", throughAgents, chaos},
	{"agent-restarts", throughAgents, restarts},
	{"agent-rotation", throughAgents, rotation},
	{"slice", settings{}, slice},
})

// slice is the short run that is part of the tests.
func slice(r *rig) {
	a, service := r.shuffled(r.acceptors), r.anyOf(r.services())
	r.kill(a[0], service)
	r.sleep(0.2, 0.5)
	r.start(service)
	r.startEmpty(a[0])
	r.sleep(1, 1.5)
	r.isolate(a[1], a[2])
	r.sleep(1, 1.5)
}

// minority takes F acceptors away in each way, for longer than P4 allows anyone to wait.
func minority(r *rig) {
	victims := func() []string { return r.shuffled(r.acceptors)[:r.mayBeDown()] }
	v := victims()
	r.kill(append(v, r.clients[0])...)
	r.sleep(7, 8)
	r.start(r.everybody()...)
	r.sleep(1, 2)

	v = victims()
	r.pause(v...)
	r.sleep(7, 8)
	r.resume(v...)
	r.sleep(1, 2)

	for _, hurt := range []func(string){
		func(a string) { r.cut(a, everyone) },
		func(a string) { r.cut(everyone, a) },
		func(a string) { r.split([]string{a}, r.acceptors) }, // it still hears clients and services
		func(a string) { r.split([]string{a}, r.services()) },
	} {
		for _, a := range victims() {
			hurt(a)
		}
		r.sleep(7, 8)
		r.mend()
		r.sleep(0.5, 1.5)
	}
}

// oneView cuts each acceptor in turn off from services alone, so that to its clients and its peers
// it looks well. The other two are a majority, so nothing may be refused on its word.
func oneView(r *rig) {
	r.sleep(3, 4)
	for i, a := range r.shuffled(r.acceptors) {
		for _, service := range r.shuffled(r.services())[:1+r.random.IntN(len(r.Stores))] {
			if i != 0 {
				r.cut(a, service)
			}
			if i != 1 {
				r.cut(service, a)
			}
		}
		r.sleep(7, 8)
		r.mend()
		r.sleep(5, 6)
	}
}

// drainInFailover stops a service that is waiting for outcomes, and takes an acceptor away under it.
func drainInFailover(r *rig) {
	for _, hurt := range []func(...string){r.kill, r.pause, r.isolate} {
		for _, a := range r.shuffled(r.acceptors) {
			s := r.shuffled(r.services())
			r.jam(s[1])
			r.sleep(0.2, 0.4)
			r.drain(s[0], func() {
				r.sleep(0, 0.1)
				hurt(a)
				r.sleep(0, 0.5)
				r.unjam(s[1])
			})
			r.mend()
			r.start(a, s[0])
			r.resume(a)
			r.sleep(2, 3)
		}
	}
}

// hungHandlers has handlers hang with their locks, with all well and then as an acceptor goes.
func hungHandlers(r *rig) {
	for _, hurt := range []func(...string){func(...string) {}, r.kill, r.pause, r.isolate} {
		a := r.anyOf(r.acceptors)
		for _, client := range r.clients {
			r.hang(client)
		}
		r.sleep(0, 3)
		hurt(a)
		r.sleep(7, 8)
		r.mend()
		r.start(a)
		r.resume(a)
		r.sleep(1, 2)
	}
}

// majority leaves nobody able to decide, and then gives back a bare majority and no more.
func majority(r *rig) {
	a := r.shuffled(r.acceptors)
	r.isolate(a[0], a[1])
	r.sleep(6, 7)
	r.kill(a[2], r.clients[0])
	r.mend()
	r.sleep(7, 8)
	r.start(r.everybody()...)
	r.sleep(1, 2)

	r.pause(a[1], a[2])
	r.sleep(6, 7)
	r.isolate(a[0])
	r.resume(a[1], a[2])
	r.sleep(7, 8)
	r.mend()
	r.sleep(1, 2)
	lightsOut(r, a)
}

// blackout kills every process at once, and brings back a bare majority.
func blackout(r *rig) { lightsOut(r, r.shuffled(r.acceptors)) }

// blackoutAndLate keeps a service down after every acceptor has restarted, which may hold up what was not saved, until it is back.
// It first does so after each has restarted in turn, and after only F have, which may hold up nothing.
func blackoutAndLate(r *rig) {
	a, s := r.shuffled(r.acceptors), r.shuffled(r.services())
	r.killHolding(s[0], s[1])
	for _, name := range a {
		r.kill(name)
		r.start(name)
		r.awaitSlack()
	}
	r.sleep(6, 7)
	for i, victims := range [][]string{a[:r.mayBeDown()], a, r.everybody()} {
		r.start(s...)
		r.awaitSlack()
		r.sleep(6, 7)
		r.jam(s[i+1])
		r.sleep(0.2, 0.3)
		r.kill(append([]string{s[i+1]}, victims...)...)
		r.record.add(event{Kind: unstuck, Node: s[i+1], Since: now()})
		r.start(slices.DeleteFunc(r.everybody(), func(name string) bool { return name == s[i+1] })...)
		r.sleep(7, 8)
	}
}

func lightsOut(r *rig, a []string) {
	r.kill(r.everybody()...)
	r.sleep(0.5, 1)
	r.start(slices.Concat(a[:2], r.serviceProcesses(), r.clients, []string{stranger})...)
	r.sleep(7, 8)
}

// restarts bounces nodes of every kind faster than they can recover.
func restarts(r *rig) {
	for range 30 {
		v := r.shuffled(r.everybody())[:1+r.random.IntN(3)]
		r.kill(v...)
		r.sleep(0, 0.3)
		r.start(v...)
		r.sleep(0.1, 1)
	}
	r.sleep(6, 6)
	for _, name := range r.shuffled(slices.Concat(r.acceptors, r.serviceProcesses())) {
		r.stop(name)
		r.start(name)
		r.sleep(0.5, 1)
	}
}

// chaos overlaps faults of every kind but those of disks, with calm spells in which P4 falls due.
func chaos(r *rig) {
	for range 4 {
		nodes := r.shuffled(slices.Concat(r.acceptors, r.shuffled(r.users())[:3]))
		var paused []string
		for _, name := range nodes[:2+r.random.IntN(4)] {
			switch r.random.IntN(6) {
			case 0, 1:
				r.kill(name)
			case 2:
				r.pause(name)
				paused = append(paused, name)
			case 3:
				r.cut(name, everyone)
			case 4:
				r.cut(everyone, name)
			case 5:
				r.split([]string{name}, r.shuffled(r.everybody())[:5])
			}
			r.sleep(0, 1)
		}
		r.sleep(0, 3)
		r.mend()
		r.resume(paused...)
		r.start(r.everybody()...)
		r.sleep(3, 7)
	}
}

// badDisks spoils one disk after another, as soon as status allows, until none is the original.
func badDisks(r *rig) {
	ways := r.shuffled([]string{"empty", "damaged", "old", "damaged", "empty", "old"})
	a := r.shuffled(r.acceptors)
	for i, way := range ways {
		r.loseDisk(a[i%len(a)], way, func() {})
		r.awaitSlack()
	}
}

// slack tests status's word that another disk may go, with an operator who asks only after a wait.
func slack(seconds float64) func(*rig) {
	return func(r *rig) {
		for i, name := range r.shuffled(r.acceptors) {
			r.loseDisk(name, []string{"old", "empty", "empty"}[i], func() {})
			r.sleep(seconds, seconds)
			r.awaitSlack()
		}
	}
}

// loseDisk kills an acceptor, calls meanwhile, and brings it back with a bad disk.
func (r *rig) loseDisk(name, way string, meanwhile func()) {
	if way == "old" || way == "flipped" {
		r.snapshot(name)
		r.sleep(1, 3)
	}
	r.kill(name)
	meanwhile()
	r.starter(way)(name)
}

func (r *rig) starter(way string) func(name string) {
	return map[string]func(string){"empty": r.startEmpty, "damaged": r.startDamaged, "old": r.startOld, "flipped": r.startFlipped}[way]
}

// badDiskAndOutage leaves the only good copies of recent decisions on acceptors that are down.
// The bad disk is then needed for a majority with those that never heard of them.
func badDiskAndOutage(r *rig) {
	f := r.Acceptors / 2
	for _, way := range r.shuffled([]string{"empty", "damaged", "old"}) {
		a := r.shuffled(r.acceptors)
		ignorant, knowing := a[1:1+f], a[1+f:]
		r.isolate(ignorant...)
		r.sleep(1, 2)
		r.loseDisk(a[0], way, func() {
			r.kill(knowing...)
			r.mend()
		})
		r.sleep(7, 8)
		r.start(knowing...)
		r.awaitSlack()
		r.sleep(1, 2)
	}
}

// oldDiskAndBlackout is the hardest case: an old disk, F acceptors down, and everyone who
// could contradict that disk restarted.
func oldDiskAndBlackout(r *rig) {
	for range 2 {
		a := r.shuffled(r.acceptors)
		others := r.users()
		r.isolate(a[1])
		r.sleep(0.5, 1)
		r.loseDisk(a[0], "old", func() {
			r.kill(append(others, a[1], a[2])...)
			r.mend()
		})
		r.start(append(others, a[1])...)
		r.sleep(7, 8)
		r.start(a[2])
		r.awaitSlack()
		r.sleep(5, 6)
	}
}

// awayPastRetention keeps services that hold parts away until those outcomes have long expired,
// and meanwhile restarts every acceptor and empties one's disk.
func awayPastRetention(r *rig) {
	s := r.services() // one of each kind of store dies, and another sleeps
	for _, service := range s[:3] {
		r.cut(everyone, service)
	}
	r.sleep(0.1, 0.1)
	r.kill(s[0], s[1])
	r.pause(s[2])
	r.mend()
	r.sleep(35, 36)
	a := r.shuffled(r.acceptors)
	r.kill(a...)
	r.start(a[1:]...)
	r.startEmpty(a[0])
	r.awaitSlack()
	r.sleep(10, 11)
	r.resume(s[2])
	r.start(s...)
	r.sleep(6, 7)
}

// stuckAndOverloaded hangs one service's store, and floods the cluster, alone and with a crash.
func stuckAndOverloaded(r *rig) {
	service := r.anyOf(r.services())
	r.jam(service)
	r.sleep(8, 9)
	r.unjam(service)
	r.sleep(3, 4)
	for range 2 {
		r.flood(r.anyOf(r.clients))
		r.sleep(2, 3)
	}
	r.jam(service)
	r.flood(r.anyOf(r.clients))
	r.sleep(1, 2.9)
	r.kill(r.anyOf(r.acceptors))
	r.sleep(7, 8)
	r.unjam(service)
}
