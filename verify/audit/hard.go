//go:build linux

package main

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright"
)

// hardScenarios leave a bare majority that cannot know the answer by itself, for longer than P4 allows.
var hardScenarios = slices.Concat(
	everywhere("moving-disk", settings{Habits: habits{Fickle: true}}, movingDisk),
	everywhere("long-absence", settings{Retention: 5 * time.Second, MustSee: []string{"parts restored"}}, longAbsence),
	everywhere("flipped-bit", settings{}, flippedBit),
	everywhere("bad-disk-and-blackout", settings{MustSee: []string{"parts restored"}}, badDiskAndBlackout),
	everywhere("forgotten-aborts", settings{
		Habits:  habits{Fickle: true, Unsent: true},
		MustSee: []string{"cause " + keelwright.CauseTimeout.String(), "cause " + keelwright.CauseDeclined.String(), "settled unsent"},
	}, forgottenAborts),
	everywhere("unsent", settings{Habits: habits{Unsent: true}, MustSee: []string{"settled unsent"}}, unsentLookups),
	everywhere("resubmission", settings{Habits: habits{Impatient: true}, MustSee: []string{"asked again and again"}}, resubmission),
	everywhere("vandal", settings{Habits: habits{Unsent: true}, MustSee: []string{"vandal served"}}, vandalism),
)

// everywhere runs a script with three acceptors and with five, on the SQL stores, and through agents.
func everywhere(name string, s settings, script func(*rig)) []scenario {
	five, sql, agent := s, s, s
	five.Acceptors = 5
	sql.Rate, sql.Stores = onDatabases.Rate, onDatabases.Stores
	agent.Rate, agent.Agents, agent.MustSee = throughAgents.Rate, throughAgents.Agents, slices.Concat(s.MustSee, throughAgents.MustSee)
	return []scenario{{name, s, script}, {name + "-5", five, script}, {"sql-" + name, sql, script}, {"agent-" + name, agent, script}}
}

// around splits the acceptors other than one into two sets of F. The group is a bare majority without either.
func (r *rig) around(pivot string) (ignorant, knowing []string) {
	others := slices.DeleteFunc(r.shuffled(r.acceptors), func(name string) bool { return name == pivot })
	return others[:len(others)/2], others[(len(others)+1)/2:]
}

// blackOut has one bare majority decide, kills everything, and brings back the other. The only
// member that the two have in common comes back with a bad disk.
func (r *rig) blackOut(victim, way string) {
	ignorant, knowing := r.around(victim)
	r.isolate(ignorant...)
	r.sleep(1, 2)
	r.loseDisk(victim, way, func() {
		r.kill(r.everybody()...)
		r.mend()
	})
	r.start(slices.Concat(ignorant, without(r.acceptors, knowing), r.users())...)
	r.sleep(8, 9)
	r.start(knowing...)
}

// badDiskAndBlackout spoils the same disk each time, so it need not catch up in between.
func badDiskAndBlackout(r *rig) {
	victim := r.anyOf(r.acceptors)
	for _, way := range r.shuffled([]string{"old", "empty", "flipped"}) {
		r.blackOut(victim, way)
		r.sleep(2, 3)
	}
}

// flippedBit has every acceptor come back from a blackout looking well, though one has lost its last
// write. The services return only after the other acceptors that had that write have gone.
func flippedBit(r *rig) {
	victim := r.anyOf(r.acceptors)
	for range 4 {
		ignorant, knowing := r.around(victim)
		r.kill(ignorant...)
		r.loseDisk(victim, "flipped", func() { r.kill(r.everybody()...) })
		r.start(r.acceptors...)
		r.sleep(1, 10)
		r.kill(knowing...)
		r.start(r.users()...)
		r.sleep(6.5, 7)
		r.start(knowing...)
		r.sleep(1, 2)
	}
}

// movingDisk passes the bad disk from member to member, each time as soon as the documents allow.
func movingDisk(r *rig) {
	a := r.shuffled(r.acceptors)
	ways := append([]string{"empty", "empty"}, r.shuffled([]string{"old", "flipped"})...)
	for i, way := range ways {
		r.blackOut(a[i%len(a)], way)
		if i == len(ways)-1 {
			return
		}
		r.awaitSlack()
	}
}

// forgottenAborts has a bare majority abort for a time-out, a decline or a lookup, and then forget it.
// A restarted stranger submits those transactions again, and this time every service would agree.
func forgottenAborts(r *rig) {
	victim := r.anyOf(r.acceptors)
	for round, way := range []string{"old", "old", "old", "empty"} {
		ignorant, knowing := r.around(victim)
		r.isolate(ignorant...)
		r.sleep(0.5, 1)
		r.snapshot(victim)
		r.sleep(1, 2)
		service := r.anyOf(r.services())
		if round == 1 {
			r.jam(service)
		}
		r.sleep(3.5, 4)
		if round == 2 { // the services live on, and remember more than their stores do
			r.kill(append(knowing, victim, stranger)...)
		} else {
			r.kill(r.everybody()...)
		}
		r.record.add(event{Kind: unstuck, Node: service, Since: now()})
		r.mend()
		map[string]func(string){"old": r.startOld, "empty": r.startEmpty}[way](victim)
		r.start(slices.Concat(ignorant, without(r.acceptors, knowing), r.users())...)
		r.sleep(7, 8)
		r.start(knowing...)
		r.sleep(2, 3)
	}
}

// killHolding kills a service that holds parts, most of which go on to commit.
func (r *rig) killHolding(service, partner string) (killed []string) {
	killed = []string{service}
	if slices.Contains(r.Agents, service) {
		killed = append(killed, service+agentSuffix)
	}
	r.jam(partner)
	r.sleep(0.2, 0.3)
	r.kill(killed...)
	r.unjam(partner)
	return killed
}

// longAbsence keeps F acceptors away for longer than epochs take to close and outcomes to expire.
// Services that hold parts return meanwhile: to the same majority, to one with a disk as old as the
// absence, and to one that consists of that disk and the acceptors that were away.
func longAbsence(r *rig) {
	victim, s := r.anyOf(r.acceptors), r.shuffled(r.services())
	away, present := r.around(victim)
	first := r.killHolding(s[0], s[2])
	r.sleep(0, 1)
	r.kill(away...)
	r.snapshot(victim)
	r.sleep(40, 42)
	r.start(first...)
	r.sleep(7, 8)

	second := r.killHolding(s[1], s[2])
	r.sleep(1, 2)
	r.kill(victim)
	r.startOld(victim)
	r.sleep(1, 3)
	r.start(second...)
	r.sleep(7, 8)

	third := r.killHolding(s[2], s[0])
	r.sleep(1, 2)
	r.kill(present...)
	r.start(slices.Concat(away, third)...)
	r.sleep(7, 8)
}

// unsentLookups takes F acceptors away from clients that look up ids which have reached nobody. Then
// one of the rest restarts, a service that only some of them need goes, and at last a disk is lost.
func unsentLookups(r *rig) {
	pivot := r.anyOf(r.acceptors)
	away, _ := r.around(pivot)
	r.isolate(r.clients[0]) // what it submits now is lost on the way
	r.sleep(0.3, 0.6)
	r.kill(away...)
	r.mend()
	r.sleep(9, 10)

	r.kill(pivot)
	r.start(pivot)
	r.sleep(9, 10)

	bystander := r.anyOf(r.services())
	r.kill(bystander, pivot)
	r.start(pivot)
	r.sleep(9, 10)
	r.start(bystander)
	r.sleep(1, 2)

	r.kill(pivot)
	r.startEmpty(pivot)
	r.sleep(9, 10)
}

// resubmission has clients submit over and over while votes are missing: with all well, with a
// service stuck, and with coordinators that go just before the vote is due.
func resubmission(r *rig) {
	r.sleep(7, 8)
	for _, hurt := range []func(...string){func(...string) {}, r.kill, r.pause, r.isolate} {
		service, victims := r.anyOf(r.services()), r.shuffled(r.acceptors)[:r.mayBeDown()]
		r.jam(service)
		r.sleep(2, 2.9)
		hurt(victims...)
		r.sleep(6, 7)
		r.unjam(service)
		r.mend()
		r.start(victims...)
		r.resume(victims...)
		r.sleep(3, 4)
	}
}
