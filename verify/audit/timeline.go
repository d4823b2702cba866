//go:build linux

package main

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"
)

const (
	goodSpell   = 5 * time.Second // P4's bound, with no allowance
	restartTime = time.Second     // from when an acceptor is launched until its peers must know of it
	forever     = time.Duration(math.MaxInt64)
)

// A fault names what is out: a node, the link from it to a peer, or its store.
type fault struct {
	kind       kind
	node, peer string
}

// An outage is one spell of a fault. Starting and ending one takes time, so it has two extents:
// a promise of progress is excused by the wider, and a promise of silence is held to the narrower.
type outage struct {
	fault
	mayStart, start, end, mayEnd time.Duration
}

type member struct {
	name            string
	joined, retired time.Duration
	firstBoot       time.Duration // which is no restart
	boots, losses   []time.Duration
	replacements    []time.Duration
}

// A timeline is what the rig did to the cluster, and so who could talk to whom at any moment.
type timeline struct {
	outages  []outage
	groups   map[int][]*member
	catchUps []time.Duration
}

func newTimeline(events []event) *timeline {
	tl := &timeline{groups: map[int][]*member{}}
	members := map[string]*member{}
	open := map[fault]int{}
	ends := map[kind]kind{up: down, mended: cut, unstuck: stuck}
	for _, e := range events {
		switch e.Kind {
		case down, cut, stuck:
			f := fault{e.Kind, e.Node, e.Peer}
			if _, ok := open[f]; !ok {
				open[f] = len(tl.outages)
				tl.outages = append(tl.outages, outage{f, e.Since, e.At, forever, forever})
			}
		case up, mended, unstuck:
			f := fault{ends[e.Kind], e.Node, e.Peer}
			if i, ok := open[f]; ok {
				tl.outages[i].end, tl.outages[i].mayEnd = e.Since, e.At
				delete(open, f)
			}
		case joined:
			members[e.Node] = &member{name: e.Node, joined: e.At, retired: forever}
			tl.groups[e.Group] = append(tl.groups[e.Group], members[e.Node])
		case retired:
			members[e.Node].retired = e.At
		case booted:
			if m := members[e.Node]; m != nil {
				m.boots, m.firstBoot = append(m.boots, e.At), cmp.Or(m.firstBoot, e.At)
			}
		case diskLost:
			members[e.Node].losses = append(members[e.Node].losses, e.At)
			if e.Text == "replaced" {
				members[e.Node].replacements = append(members[e.Node].replacements, e.At)
			}
		case caughtUp:
			tl.catchUps = append(tl.catchUps, e.At)
		}
	}
	return tl
}

// faults is the set of those that were in force at any time in some stretch.
type faults map[fault]bool

func (tl *timeline) during(from, to time.Duration) faults {
	fs := faults{}
	for _, o := range tl.outages {
		if o.mayStart < to && o.mayEnd > from {
			fs[o.fault] = true
		}
	}
	return fs
}

func (fs faults) reaches(a, b string) bool {
	return !fs[fault{down, network, ""}] && !fs[fault{down, a, ""}] &&
		!fs[fault{cut, a, b}] && !fs[fault{cut, a, everyone}] && !fs[fault{cut, everyone, b}]
}

func (fs faults) talk(a, b string) bool { return fs.reaches(a, b) && fs.reaches(b, a) }

// talkToAll reports whether a node can talk to each of the acceptors. So must its agent, and one of its
// replicas. A process that does not exist is never out.
func (fs faults) talkToAll(node string, acceptors []string) bool {
	talks := func(suffix string) bool {
		return !slices.ContainsFunc(acceptors, func(a string) bool { return !fs.talk(a, node+suffix) })
	}
	return talks("") && talks(agentSuffix) && slices.ContainsFunc(replicaSuffixes, talks)
}

// A need is what a wait depends on, besides a majority.
type need struct {
	asker     string // who waits
	services  []string
	fewest    bool          // not all the services, but only as many as the guarantees say that a quorum takes
	first     string        // if the caller gave only an id, the one service that an id names
	minted    time.Duration // a disk that is lost after this is bad, until it has caught up
	mayBeLost bool          // the caller gave only an id, and a bad disk may have been the last to know of it
	noFirst   bool          // the caller gave only an id, and the service that it names does not exist

	everyMember bool // even in a group of four or six
	wholeGroup  bool // a store has contradicted the acceptors, or needs its name saved
	unsaved     bool // nobody has been told the outcome, so after a majority's restart every service must be heard
	standIns    bool // they must be heard too by an even group's bare majority, if two of it have restarted
}

// due returns when P4 falls due for a wait that began at from.
func (tl *timeline) due(from time.Duration, n need) time.Duration {
	starts := append([]time.Duration{from}, tl.catchUps...)
	for _, o := range tl.outages {
		starts = append(starts, o.mayEnd)
	}
	slices.Sort(starts)
	for _, s := range starts {
		if s >= from && s != forever && tl.good(s, n) {
			return s + goodSpell
		}
	}
	return forever
}

// good reports whether, for five seconds from start, the nodes could talk to one majority. An
// outsider cannot tell which group has a transaction, so every group must have one.
func (tl *timeline) good(start time.Duration, n need) bool {
	end := start + goodSpell
	fs := tl.during(start, end)
	for _, group := range tl.groups {
		if group[0].joined < end && group[0].retired > start && !tl.hasMajority(group, fs, start, n) {
			return false
		}
		// What a group lost with most of its disks, its successor cannot know either. Once it has handed over, its disks do not matter.
		lost := slices.DeleteFunc(slices.Clone(group), func(m *member) bool {
			return tl.hasDisk(m, n.minted, start) || !slices.ContainsFunc(m.losses, func(t time.Duration) bool { return n.minted < t && t < m.retired })
		})
		if group[0].retired <= start && len(lost) > len(group)/2 {
			return false
		}
	}
	return true
}

// hasMajority counts up to F bad disks like any others, since the participants make up for them.
// They cannot if the caller does not name them, and nothing is promised of more bad disks.
// The whole group, even with its bad disks, makes up for a first service that does not exist.
// In an even group no bad disk counts, and a bare majority can do all that the whole group can.
func (tl *timeline) hasMajority(group []*member, fs faults, start time.Duration, n need) bool {
	bad := slices.DeleteFunc(slices.Clone(group), func(m *member) bool { return tl.hasDisk(m, n.minted, start) })
	even := len(group)%2 == 0
	if !even && len(bad) <= len(group)/2 && (!n.mayBeLost || n.noFirst) {
		bad = nil
	}
	majority := len(group)/2 + 1
	for set := uint(1); set < 1<<len(group); set++ {
		var names []string
		ok, restarts := bits.OnesCount(set) >= majority, 0
		for i, m := range group {
			if set&(1<<i) != 0 {
				ok = ok && !slices.Contains(bad, m) && fs.talkToAll(m.name, names)
				since := func(t time.Duration) bool { return n.minted < t+restartTime && t < start+goodSpell }
				if slices.ContainsFunc(m.boots, since) {
					restarts++
				}
				names = append(names, m.name)
			}
		}
		helps := func(m *member) bool { return !slices.Contains(names, m.name) && fs.talkToAll(m.name, names) }
		unvouched := n.standIns && len(names) == majority && restarts > 1 && !slices.ContainsFunc(group, helps)
		whole := even && !unvouched || len(names) == len(group)
		if !ok || !fs.talkToAll(n.asker, names) || (n.noFirst || n.wholeGroup) && !whole || n.everyMember && len(names) < len(group) {
			continue
		}
		present, wanted := 0, len(n.services)
		for _, service := range n.services {
			if fs.talkToAll(service, names) {
				present++
			}
		}
		if n.fewest && whole && !(n.unsaved && tl.majorityRestarted(group, n.minted, start+goodSpell)) {
			wanted = 0
		} else if n.fewest && restarts == 0 && (n.first == "" || fs.talkToAll(n.first, names)) {
			wanted = 1
		}
		if present >= wanted {
			return true
		}
	}
	return false
}

// onlyEven reports whether every group that could have had a transaction at that time has four or six members.
func (tl *timeline) onlyEven(at time.Duration) bool {
	for _, group := range tl.groups {
		if len(group)%2 == 1 && group[0].joined <= at && at < group[0].retired {
			return false
		}
	}
	return len(tl.groups) > 0
}

// majorityRestarted reports whether most of a group restarted in the stretch, before it had caught up with the first restart.
// One that was launched just before the stretch may have taken effect on either side of its start.
func (tl *timeline) majorityRestarted(group []*member, from, to time.Duration) bool {
	return slices.ContainsFunc([]time.Duration{from - restartTime, from}, func(from time.Duration) bool {
		var restarts []time.Duration // each member's first
		for _, m := range group {
			if i := slices.IndexFunc(m.boots, func(t time.Duration) bool { return t != m.firstBoot && from < t && t < to }); i >= 0 {
				restarts = append(restarts, m.boots[i])
			}
		}
		slices.Sort(restarts)
		return len(restarts) > len(group)/2 && !tl.caughtUpBetween(group, restarts[0], restarts[len(group)/2])
	})
}

// caughtUpBetween reports whether a group caught up with a restart. Either status said so, or nobody had been away for
// long or lost a disk, and all the members then had the five seconds that the guarantees ask for.
func (tl *timeline) caughtUpBetween(group []*member, restart, to time.Duration) bool {
	if anyBetween(tl.catchUps, restart, to) {
		return true
	}
	return !slices.ContainsFunc(group, func(m *member) bool {
		return !tl.hasDisk(m, 0, to) || slices.ContainsFunc(tl.outages, func(o outage) bool {
			return (o.node == m.name || o.peer == m.name) && o.mayStart < to-goodSpell && o.mayEnd > restart-goodSpell && o.mayEnd-o.mayStart > goodSpell
		})
	}) && tl.due(restart+restartTime, need{minted: restart, everyMember: true}) < to
}

// hasDisk reports whether the member has kept its disk since a given time, or caught up.
func (tl *timeline) hasDisk(m *member, since, at time.Duration) bool {
	for _, lost := range m.losses {
		if since < lost && lost < at+goodSpell &&
			!slices.ContainsFunc(tl.catchUps, func(t time.Duration) bool { return lost < t && t <= at }) {
			return false
		}
	}
	return true
}

// lastLoss returns when a disk was last lost before the given time, or zero.
func (tl *timeline) lastLoss(before time.Duration) (last time.Duration) {
	for _, group := range tl.groups {
		for _, m := range group {
			for _, lost := range m.losses {
				if lost < before {
					last = max(last, lost)
				}
			}
		}
	}
	return last
}

// majorityLost reports whether any group lost a majority of its disks in the stretch, and has not
// caught up since. Disks that are lost one at a time do not add up.
func (tl *timeline) majorityLost(from, to time.Duration) bool {
	for _, t := range tl.catchUps {
		if t < to {
			from = max(from, t)
		}
	}
	return tl.anyMajority(func(m *member) bool {
		return slices.ContainsFunc(m.losses, func(t time.Duration) bool { return from < t && t < to })
	})
}

// everyDiskLost reports whether any group lost all its disks in the stretch, with no catching up between.
func (tl *timeline) everyDiskLost(from, to time.Duration) bool {
	for _, group := range tl.groups {
		if !slices.ContainsFunc(group, func(m *member) bool {
			// hasDisk also looks five seconds ahead, and a loss that is still to come excuses nothing.
			return tl.hasDisk(m, from, to) || !slices.ContainsFunc(m.losses, func(t time.Duration) bool { return from < t && t < to })
		}) {
			return true
		}
	}
	return false
}

// couldSave reports whether any group had a majority that was, at some time in the stretch,
// neither stopped nor cut off from everyone.
func (tl *timeline) couldSave(from, to time.Duration) bool {
	silent := map[string]bool{}
	for _, o := range tl.outages {
		switch {
		case o.start > from || o.end < to:
		case o.kind == down || o.peer == everyone:
			silent[o.node] = true
		case o.node == everyone:
			silent[o.peer] = true
		}
	}
	return tl.anyMajority(func(m *member) bool { return !silent[m.name] })
}

func (tl *timeline) anyMajority(is func(*member) bool) bool {
	for _, group := range tl.groups {
		n := 0
		for _, m := range group {
			if is(m) {
				n++
			}
		}
		if n > len(group)/2 {
			return true
		}
	}
	return false
}
