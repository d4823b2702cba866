//go:build linux

package main

import (
	"slices"
)

// mixedScenarios bring together loads and faults that the others try apart.
var mixedScenarios = []scenario{
	{"chaos-and-bad-disks", settings{Habits: habits{Fickle: true, Unsent: true}}, chaosAndBadDisks},
	{"chaos-and-bad-disks-5", fiveFickle, chaosAndBadDisks},
	{"far-chaos-and-bad-disks", far(settings{Habits: habits{Fickle: true, Unsent: true}}), chaosAndBadDisks},
	{"steps-chaos-and-bad-disks", withBookings, chaosAndBadDisks},
	{"resumed", settings{Rate: 200, Resumable: true, Habits: habits{Fickle: true, Unsent: true}}.seeing("disks " + resumed), machineGoesBack},
	{"chaos-and-restores", settings{Habits: habits{Fickle: true, Unsent: true}}.seeing(forgottenParts), chaosAndRestores},
	{"sql-replicas", withSQLReplicas, replicasAndServers},
	{"sql-replicas-restarts", withSQLReplicas, restarts},
	{"sql-replicas-and-bad-disks", withSQLReplicas, chaosAndBadDisks},
	{"sql-replicas-clocks", withJumpingClocks(withSQLReplicas), clocksJump},
	{"steps-groups", withBookings, growAndShrink},
	{"far-groups-5", far(settings{Acceptors: 5}), growAndShrink},
	{"agent-groups", throughAgents, growAndShrink},
	{"agent-restored-store", throughAgents.seeing(forgottenParts), storesGoBack(oldCopy)},
	{"every-disk-old-5", settings{Acceptors: 5}, everyDiskOld(0)},
	{"sql-every-disk-old", onDatabases, everyDiskOld(0)},
	{"slow-recoveries", settings{Rate: 100, Habits: habits{SlowToRecover: true}}, slowRecoveries},
	{"far-hung", far(evicting), hungHandlers},
	{"joined-schema", replicas(withJoinedCalls).seeing("tables changed"), schemaChanges},
	{"reserve-claims", withClaims, replicasAndServers},
	{"sql-steps-heedless", heedless, chaos},
	{"force-and-groups", settings{}.seeing("forced committed", "forced refused"), forceAndRetire},
}

var withClaims = settings{
	Rate:    400,
	Stores:  withReservations.Stores,
	Habits:  habits{Scarce: true, Claims: true},
	MustSee: []string{"sailings sold out", "cabins taken by a part", "cabins taken by the application"},
}

var heedless = settings{
	Rate:    200,
	Stores:  withSQLBookings.Stores,
	Habits:  habits{Bookings: true, Heedless: true},
	MustSee: []string{"bookings committed", ignoredSteps},
}

var withSQLReplicas = settings{
	Rate:     200,
	Stores:   map[string]string{"billing": "postgres", "vessel": "mariadb", "yard": "embedded"},
	Habits:   withSQLBookings.Habits,
	MustSee:  []string{"bookings committed", "keys repeated", "writes read"},
	Replicas: true,
}

// chaosAndBadDisks has the same F acceptors come back with a bad disk again and again, each time in the midst of other faults.
func chaosAndBadDisks(r *rig) {
	victims := r.shuffled(r.acceptors)[:r.mayBeOld()]
	r.amidChaos(victims, func(name string) func() {
		way := r.anyOf([]string{"old", "old", "empty"})
		r.snapshot(name)
		return func() { r.starter(way)(name) }
	})
}

// chaosAndRestores does the like to a service's store, and leaves the acceptors' disks whole.
func chaosAndRestores(r *rig) {
	r.amidChaos([]string{r.anyOf(r.services())}, func(service string) func() {
		restore := r.backUp(service, oldCopy)
		return func() {
			restore()
			r.start(service)
		}
	})
}

// amidChaos copies each victim's data, and brings it back with that copy while others are hurt. Those are then mended
// in a random order, but for F acceptors that stay away for longer than P4 allows.
func (r *rig) amidChaos(victims []string, copyOf func(name string) (comeBack func())) {
	spare := func(names []string) []string {
		return slices.DeleteFunc(r.shuffled(names), func(name string) bool { return slices.Contains(victims, name) })
	}
	for range 4 {
		var comeBack []func()
		for _, name := range victims {
			comeBack = append(comeBack, copyOf(name))
		}
		hurt := r.shuffled(slices.Concat(spare(r.acceptors), spare(r.users())[:3]))[:1+r.random.IntN(4)]
		for _, name := range hurt {
			r.sleep(0, 0.7)
			[]func(){
				func() { r.kill(name) },
				func() { r.pause(name) },
				func() { r.cut(name, everyone) },
				func() { r.cut(everyone, name) },
				func() { r.split([]string{name}, r.shuffled(r.everybody())[:5]) },
			}[r.random.IntN(5)]()
		}
		r.sleep(0.2, 1)
		away := spare(r.acceptors)[:r.mayBeDown()]
		r.kill(slices.Concat(victims, away)...)
		comeBack = append(comeBack, r.mend)
		for _, name := range slices.DeleteFunc(hurt, func(name string) bool { return slices.Contains(away, name) }) {
			comeBack = append(comeBack, func() {
				if r.processes[name].exited() {
					r.start(name)
				} else {
					r.resume(name)
				}
			})
		}
		for _, i := range r.random.Perm(len(comeBack)) {
			comeBack[i]()
			r.sleep(0, 0.5)
		}
		r.sleep(6, 7)
		r.start(away...)
		r.sleep(1, 3)
	}
}

// slowRecoveries leaves transactions whose ballots need a slow service, since F acceptors die and another restarts.
func slowRecoveries(r *rig) {
	for _, pivot := range r.shuffled(r.acceptors) {
		away, _ := r.around(pivot)
		r.jam(r.services()[1])
		r.sleep(0.2, 0.3)
		r.kill(append(away, pivot)...)
		r.unjam(r.services()[1])
		r.start(pivot)
		r.sleep(8, 9)
		r.start(away...)
		r.awaitSlack()
		r.sleep(2, 3)
	}
}
