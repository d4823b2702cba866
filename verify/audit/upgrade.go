//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

var upgradeScenarios = []scenario{
	{"upgrade-and-back", upgraded(settings{}), upgradeAndBack},
	{"upgrade-5", upgraded(settings{Acceptors: 5}), upgrade},
	{"upgrade-6", upgraded(inZones(6, settings{})), upgradeAmidZoneFaults},
	{"upgrade", upgraded(settings{Rate: 200, Stores: withBookings.Stores, Habits: withBookings.Habits, MustSee: withBookings.MustSee}), upgrade},
	{"sql-upgrade", upgraded(withSQLBookings), upgrade},
	{"reserve-upgrade", upgraded(withReservations), upgrade},
	{"agent-upgrade", upgraded(throughAgents), upgrade},
}

func upgraded(s settings) settings {
	s.StartsEarlier = true
	return s
}

// upgrade takes every process from the earlier build to this one.
func upgrade(r *rig) { r.changeBuilds(true) }

// upgradeAmidZoneFaults first upgrades one acceptor of each zone, and has zones fail while both builds run.
func upgradeAmidZoneFaults(r *rig) {
	for _, name := range r.acceptors[:r.Zones] {
		r.stop(name)
		r.current[name] = true
		r.start(name)
		r.awaitSlack()
	}
	zoneRestartsBesideADeadOne(r)
	for _, name := range without(r.everybody(), r.acceptors[:r.Zones]) {
		r.stop(name)
		r.current[name] = true
		r.start(name)
		r.awaitSlack()
	}
	r.checkVersions()
}

// upgradeAndBack then returns to the earlier build, which has to read what this one wrote.
func upgradeAndBack(r *rig) {
	r.changeBuilds(true)
	r.changeBuilds(false)
}

// changeBuilds restarts the processes one at a time, in any order, as the guide to upgrading says. The second
// acceptor and one service crash instead of stopping, so that one build has to recover the other's work.
func (r *rig) changeBuilds(toCurrent bool) {
	order := r.shuffled(r.everybody())
	acceptors := slices.DeleteFunc(slices.Clone(order), func(name string) bool { return !slices.Contains(r.acceptors, name) })
	crashing := []string{acceptors[1], r.anyOf(r.serviceProcesses())}
	for _, name := range order {
		if slices.Contains(crashing, name) {
			r.kill(name)
			r.sleep(0.5, 1)
		} else {
			r.stop(name)
		}
		r.current[name] = toCurrent
		r.start(name)
		if slices.Contains(acceptors, name) {
			r.awaitSlack()
			r.checkVersions()
		}
		r.sleep(1, 1.5)
	}
}

// checkVersions abandons the run unless status shows this build's version for just the acceptors that should have it.
func (r *rig) checkVersions() {
	var own struct{ Version string }
	out, err := r.run("version", "--json")
	if err != nil || json.Unmarshal(out, &own) != nil {
		panic(abandon{fmt.Errorf("version printed %q: %v", out, err)})
	}
	want := 0
	for _, name := range r.acceptors {
		if r.current[name] {
			want++
		}
	}
	r.await(fmt.Sprintf("status to show %d acceptors at version %s", want, own.Version), func() bool {
		shown := 0
		return r.everyAcceptor(func(v view) bool {
			if v.Version == own.Version {
				shown++
			}
			return true
		}) && shown == want
	})
}

// programs returns the keelwright and the audit that a node is to run.
func (r *rig) programs(node string) (keelwright, audit string) {
	if r.StartsEarlier && !r.current[node] {
		return filepath.Join(r.Earlier, "keelwright"), filepath.Join(r.Earlier, "audit")
	}
	if r.JumpingClocks {
		return filepath.Join(r.WithClocks, "keelwright"), filepath.Join(r.WithClocks, "audit")
	}
	self, err := os.Executable()
	must(err)
	return r.binary, self
}
