package protocol

import (
	"cmp"
	"fmt"
	"slices"
)

// A cluster grows by groups, of any sizes. Paxos stays inside a group, and an id says which
// group that is, so all that groups share is the list of them. Every fact in it only moves
// forward, so copies are merged and nothing has to be agreed. An old copy costs time and never an
// answer: an acceptor speaks only of epochs that it has voted in or has the list of.

// A GroupID numbers a group. A younger group has a higher number, and none is ever reused.
type GroupID uint16

// MaxGroups is how many groups a cluster can have in its lifetime.
const MaxGroups = 1 << 12

// An AcceptorID is a member of a group: 16 times the group, plus the member.
type AcceptorID uint16

// Acceptor names one of the group's members.
func (g GroupID) Acceptor(m Member) AcceptorID { return AcceptorID(g)<<4 | AcceptorID(m) }

// Group is the group that the acceptor belongs to.
func (id AcceptorID) Group() GroupID { return GroupID(id >> 4) }

// Member is the acceptor's number in its group.
func (id AcceptorID) Member() Member { return Member(id & 15) }

// A Stage is how far a group is in its life.
type Stage uint8

// The stages, in order.
const (
	Joining  Stage = iota // services connect to it, but it mints nothing yet
	Active                // it takes new transactions
	Retiring              // it finishes its transactions, and hands its lists to its successor
	Retired               // its successor answers for it
)

var stageNames = []string{"joining", "active", "retiring", "retired"}

func (s Stage) String() string { return stageNames[s] }

// MarshalText implements [encoding.TextMarshaler].
func (s Stage) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Stage) UnmarshalText(text []byte) error {
	i := slices.Index(stageNames, string(text))
	if i < 0 {
		return fmt.Errorf("a group cannot be %q", text)
	}
	*s = Stage(i)
	return nil
}

// A Host is the machine that plays a member.
type Host struct {
	Address    string
	Zone       string
	Generation uint64 // a replacement has a higher one, in its certificate too
}

// A Group is one entry of a [Layout].
type Group struct {
	ID        GroupID
	Token     uint64 // drawn at random, to tell apart two groups founded at once under one number
	Stage     Stage
	Successor GroupID // from Retiring on; always younger, so successors form no cycle and one group stays
	Hosts     []Host  // by member
}

// A Layout is what is known of the groups. It is never changed in place.
type Layout struct{ Groups []Group } // by ID

func (l Layout) search(id GroupID) (int, bool) {
	return slices.BinarySearchFunc(l.Groups, id, func(g Group, id GroupID) int { return cmp.Compare(g.ID, id) })
}

// Group looks a group up.
func (l Layout) Group(id GroupID) (Group, bool) {
	if i, ok := l.search(id); ok {
		return l.Groups[i], true
	}
	return Group{}, false
}

// Size is how many members a group has, or 0 if it is not listed.
func (l Layout) Size(id GroupID) int {
	g, _ := l.Group(id)
	return len(g.Hosts)
}

// GivesNames is true of the oldest active group alone. Otherwise two groups could each give a name to a different
// store. A group that is still joining may not even have heard of the names that are taken.
func (l Layout) GivesNames(id GroupID) bool {
	i := slices.IndexFunc(l.Groups, func(g Group) bool { return g.Stage == Active })
	return len(l.Groups) == 0 || i >= 0 && l.Groups[i].ID == id
}

// Retired reports whether a group is known to have retired.
func (l Layout) Retired(id GroupID) bool {
	g, _ := l.Group(id)
	return g.Stage == Retired
}

// Replaced reports whether another machine has taken an acceptor's place. The old one has missed all that
// its replacement did, so wherever it is let in it is one more bad disk.
func (l Layout) Replaced(who Identity) bool {
	g, ok := l.Group(who.Group)
	return ok && int(who.Member) < len(g.Hosts) && who.Generation < g.Hosts[who.Member].Generation
}

// Successor follows the chain of successors from a group to the first that has not reached a stage.
func (l Layout) Successor(id GroupID, stage Stage) GroupID {
	for g, ok := l.Group(id); ok && g.Stage >= stage; g, ok = l.Group(id) {
		id = g.Successor
	}
	return id
}

// Valid reports whether the group could be part of a cluster.
func (g Group) Valid() bool {
	return g.ID < MaxGroups && g.Successor < MaxGroups && len(g.Hosts) > 0 && len(g.Hosts) <= MaxMembers && g.Stage <= Retired &&
		(g.Stage < Retiring && g.Successor == 0 || g.Stage >= Retiring && g.Successor > g.ID)
}

// Merge returns all that two layouts know between them, and whether l knew less.
func (l Layout) Merge(other Layout) (_ Layout, changed bool) {
	groups := slices.Clone(l.Groups)
	for _, theirs := range other.Groups {
		switch i, known := (Layout{groups}).search(theirs.ID); {
		case !theirs.Valid():
		case !known:
			groups, changed = slices.Insert(groups, i, theirs), true
		default:
			changed = groups[i].learn(theirs) || changed
		}
	}
	if !changed {
		return l, false
	}
	return Layout{groups}, true
}

func (g *Group) learn(theirs Group) (changed bool) {
	if theirs.Token != g.Token || len(theirs.Hosts) != len(g.Hosts) {
		// We hold to the first claim on a number. Only one can gather the majorities that make
		// it active, and then the other gives way.
		if changed = g.Stage == Joining && theirs.Stage > Joining; changed {
			*g = theirs
		}
		return changed
	}
	if cmp.Or(cmp.Compare(theirs.Stage, g.Stage), cmp.Compare(theirs.Successor, g.Successor)) > 0 {
		g.Stage, g.Successor, changed = theirs.Stage, theirs.Successor, true
	}
	for m, host := range theirs.Hosts {
		if host.Generation > g.Hosts[m].Generation {
			g.Hosts = slices.Clone(g.Hosts)
			g.Hosts[m], changed = host, true
		}
	}
	return changed
}

func (Layout) message() {}
