//go:build linux

package main

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

const (
	goodSpell = 5 * time.Second // P4's bound, with no allowance
	forever   = time.Duration(math.MaxInt64)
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
	losses          []time.Duration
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
		case diskLost:
			members[e.Node].losses = append(members[e.Node].losses, e.At)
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

// due returns when P4 falls due for a wait that began at from, in a transaction minted at the
// given time that needs the given nodes.
func (tl *timeline) due(from, minted time.Duration, nodes []string) time.Duration {
	starts := append([]time.Duration{from}, tl.catchUps...)
	for _, o := range tl.outages {
		starts = append(starts, o.mayEnd)
	}
	slices.Sort(starts)
	for _, s := range starts {
		if s >= from && s != forever && tl.good(s, minted, nodes) {
			return s + goodSpell
		}
	}
	return forever
}

// good reports whether, for five seconds from start, the nodes could talk to one majority. An
// outsider cannot tell which group has a transaction, so every group must have one.
func (tl *timeline) good(start, minted time.Duration, nodes []string) bool {
	end := start + goodSpell
	fs := tl.during(start, end)
	for _, group := range tl.groups {
		if group[0].joined < end && group[0].retired > start && !tl.hasMajority(group, fs, start, minted, nodes) {
			return false
		}
	}
	return true
}

func (tl *timeline) hasMajority(group []*member, fs faults, start, minted time.Duration, nodes []string) bool {
	majority := len(group)/2 + 1
	for set := uint(1); set < 1<<len(group); set++ {
		ok := bits.OnesCount(set) >= majority
		var others []string
		for _, n := range nodes {
			others = append(others, n, n+agentSuffix) // an agent that does not exist is never out
		}
		for i, m := range group {
			if set&(1<<i) == 0 {
				continue
			}
			ok = ok && tl.hasDisk(m, minted, start) &&
				!slices.ContainsFunc(others, func(n string) bool { return !fs.talk(m.name, n) })
			others = append(others, m.name)
		}
		if ok {
			return true
		}
	}
	return false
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
