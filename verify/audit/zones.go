//go:build linux

package main

import (
	"slices"
	"time"
)

var fickle = settings{Habits: habits{Fickle: true, Unsent: true}}

// evenScenarios have groups of four and six, in zones.
var evenScenarios = slices.Concat(
	inBothSizes("zone-lost", settings{Habits: habits{Unsent: true}}, zonesFail),
	inBothSizes("zone-disks", fickle, zonesLoseDisks),
	inBothSizes("bad-disk-and-blackout", settings{}.seeing("parts restored"), badDiskAndBlackout),
	inBothSizes("forgotten-aborts", fickle.seeing("settled unsent"), forgottenAborts),
	inBothSizes("chaos-and-bad-disks", fickle, chaosAndBadDisks),
	inBothSizes("resumed", settings{Rate: 200, Resumable: true, Habits: fickle.Habits}.seeing("disks "+resumed), machineGoesBack),
	inBothSizes("replaced", settings{}, replacedReturns),
	inBothSizes("restored-store", settings{}.seeing(forgottenParts), storesGoBack(oldCopy)),
	[]scenario{
		{"three-to-six", settings{Zones: 3}, threeToSix},
		{"zone-restarts-6", inZones(6, fickle), zoneRestartsBesideADeadOne},
		{"old-and-empty-6", inZones(6, fickle), oldBesideEmpty},
		{"long-absence-6", inZones(6, settings{Retention: 5 * time.Second}.seeing("parts restored")), longAbsence},
		{"unsent-6", inZones(6, settings{Habits: habits{Unsent: true}}.seeing("settled unsent")), unsentLookups},
		{"far-zone-lost-6", inZones(6, far(fickle)), zonesFail},
		{"sql-zone-lost-6", inZones(6, withSQLReplicas), zonesFail},
		{"steps-last-commits-lost-6", inZones(6, retryingKeys(withBookings)), lastCommitsLost},
	},
)

func inBothSizes(name string, s settings, script func(*rig)) []scenario {
	return []scenario{{name + "-4", inZones(4, s), script}, {name + "-6", inZones(6, s), script}}
}

// inZones gives a group the fewest zones with which it survives the loss of one.
func inZones(acceptors int, s settings) settings {
	s.Acceptors = acceptors
	s.Zones = acceptors / s.mayBeDown()
	return s
}

func (s settings) mayBeDown() int { return (s.Acceptors - 1) / 2 }

// mayBeOld is how many disks may be silently old at once.
func (s settings) mayBeOld() int {
	if s.Acceptors%2 == 0 {
		return 1
	}
	return s.mayBeDown()
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

// inZone deals each kind of node to the zones in turn, as places does, and returns one zone's share.
func (r *rig) inZone(zone int, kinds ...[]string) (names []string) {
	for _, kind := range kinds {
		for i := zone; i < len(kind); i += r.Zones {
			names = append(names, kind[i])
		}
	}
	return names
}

// zonesFail kills, cuts off and pauses a zone with its acceptors, services and clients, for twice as long as a lock may wait.
func zonesFail(r *rig) {
	cutOff := func(zone ...string) { r.split(zone, without(r.everybody(), zone)) }
	zones := r.random.Perm(r.Zones)
	for i, hurt := range []func(...string){r.kill, cutOff, r.pause} {
		zone := r.inZone(zones[i], r.acceptors, r.serviceProcesses(), r.clients)
		hurt(zone...)
		r.sleep(10, 11)
		r.mend()
		r.start(zone...)
		r.resume(zone...)
		r.awaitSlack()
		r.sleep(3, 4)
	}
}

// zoneRestartsBesideADeadOne leaves a bare majority that cannot vouch for what was under way, so the services stand in.
// The second time some of those are dead too.
func zoneRestartsBesideADeadOne(r *rig) {
	for _, services := range [][]string{nil, r.serviceProcesses()} {
		zones := r.random.Perm(r.Zones)
		dead, restarted := r.inZone(zones[0], r.acceptors, services), r.inZone(zones[1], r.acceptors)
		r.kill(slices.Concat(dead, restarted)...)
		r.start(restarted...)
		r.sleep(8, 9)
		r.start(dead...)
		r.awaitSlack()
		r.sleep(2, 3)
	}
}

// zonesLoseDisks has one zone after another lose all its acceptors' data, by new machines, empty disks and damage. As
// soon as status allows, the next zone dies with its services, so that those disks are needed.
func zonesLoseDisks(r *rig) {
	zones := r.random.Perm(r.Zones)
	for i, ways := range [][]func(string){{r.replace, r.replace}, {r.startEmpty, r.startEmpty}, {r.startDamaged, r.startEmpty}, nil} {
		zone := zones[i%r.Zones]
		r.kill(r.inZone(zone, r.acceptors, r.serviceProcesses())...)
		r.sleep(7, 8)
		if ways == nil {
			return
		}
		r.start(r.serviceProcesses()...)
		for j, name := range r.inZone(zone, r.acceptors) {
			ways[j](name)
		}
		r.awaitSlack()
	}
}

// oldBesideEmpty has four of six decide, and kills everything. The other two come back with two of the four, of which one has
// an old disk and one an empty one. That majority knows nothing of the decisions, and may not contradict them.
func oldBesideEmpty(r *rig) {
	for range 3 {
		a := r.shuffled(r.acceptors)
		r.isolate(a[:2]...)
		r.sleep(1, 2)
		r.loseDisk(a[2], "old", func() {
			r.kill(r.everybody()...)
			r.mend()
		})
		r.startEmpty(a[3])
		r.start(slices.Concat(a[:2], r.users())...)
		r.sleep(8, 9)
		r.start(a...)
		r.awaitSlack()
		r.sleep(5, 6)
	}
}

// threeToSix moves a running cluster to six acceptors, with crashes on the way, and then loses each zone.
func threeToSix(r *rig) {
	r.Acceptors = 6
	growAndShrink(r)
	r.start(r.acceptors...)
	r.awaitSlack()
	zonesFail(r)
}
