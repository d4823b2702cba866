package marks

import (
	"cmp"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
	"github.com/keelwright/keelwright/verify/model/search"
)

// Names is a model of two stores that claim one name. It leaves out the offers, so either may claim at any time. A
// store has a majority save its name, and then posts that it serves, which lets it finish parts. A wide quorum's
// answers to that let it begin them. It can act only while a majority names it.
//
// A bad disk may forget at any moment. It is good again once all the members are in touch, and then another's turn
// comes. A store may count what a member has since forgotten, but their session has ended by the time that this has
// caught up.
type Names struct {
	Size int

	BeginOnAMajority bool // as if no disk could forget
	NewDisksVouch    bool // also in an even group
}

type health uint8

const (
	good health = iota
	silentlyOld
	newDisk
)

type namer struct {
	store    protocol.StoreID // 1 or 2, or Disputed, if it is bound
	bound    bool
	health   health
	answered [2]bool // each store, in its present round
}

type named struct {
	members       [6]namer // in a canonical order, since they are all alike
	posted, named [2]bool
	began         bool // store 0 has. The stores are alike too
}

func (m *namer) learn(store protocol.StoreID) {
	news := protocol.Binding{Store: store, Confirmed: true}
	if m.bound {
		news = identity.MergeBinding(protocol.Binding{Store: m.store, Confirmed: true}, news)
	}
	m.store, m.bound = news.Store, true
}

func (m namer) rank() int {
	rank := int(m.store)*3 + int(m.health)
	for _, bit := range [...]bool{m.bound, m.answered[0], m.answered[1]} {
		if rank *= 2; bit {
			rank++
		}
	}
	return rank
}

func (r Names) count(s *named, is func(namer) bool) (n int) {
	for _, m := range s.members[:r.Size] {
		if is(m) {
			n++
		}
	}
	return n
}

func (r Names) mayFinish(s *named, store int) bool {
	naming := r.count(s, func(m namer) bool { return m.store == protocol.StoreID(store+1) })
	return s.posted[store] && naming >= quorum.Majority(r.Size)
}

func (r Names) mayBegin(s *named, store int) bool { return r.mayFinish(s, store) && s.named[store] }

// Check explores every state.
func (r Names) Check() search.Result {
	began := false
	result := search.BreadthFirst(named{}, r.steps, func(s *named) string {
		began = began || s.began
		switch {
		case s.began && r.mayBegin(s, 1):
			return "two stores begin work"
		case s.began && r.mayFinish(s, 1) && !quorum.Even(r.Size): // only there does an outcome rest on a veto
			return "a store can veto the work of another"
		}
		return ""
	})
	if !began {
		result.Violation = "no store ever begins work"
	}
	return result
}

func (r Names) steps(_ *named, offer func(string, func(*named) bool)) {
	step := func(label string, change func(*named) bool) {
		offer(label, func(n *named) bool {
			happens := change(n)
			slices.SortFunc(n.members[:r.Size], func(a, b namer) int { return cmp.Compare(a.rank(), b.rank()) })
			return happens
		})
	}
	step("the first store begins work", func(n *named) bool {
		n.began = true
		return r.mayBegin(n, 0)
	})
	for i := range r.Size {
		step("a member answers the first store", func(n *named) bool { return r.answer(n, &n.members[i], 0) })
		step("a member answers the second store", func(n *named) bool { return r.answer(n, &n.members[i], 1) })
		step("a disk goes back", func(n *named) bool { return r.forget(n, &n.members[i], silentlyOld) })
		if quorum.Even(r.Size) { // an odd group makes no difference between the two
			step("a disk is emptied", func(n *named) bool { return r.forget(n, &n.members[i], newDisk) })
		}
		step("a bad disk catches up", func(n *named) bool { return r.catchUp(n, &n.members[i]) })
	}
}

func (r Names) answer(n *named, m *namer, store int) bool {
	id := protocol.StoreID(store + 1)
	if m.learn(id); m.store != id || n.named[store] {
		return true
	}
	if !n.posted[store] || r.NewDisksVouch || identity.VouchesForNames(r.Size, m.health == newDisk) {
		m.answered[store] = true
	}
	needed := quorum.WideSize(r.Size)
	if !n.posted[store] || r.BeginOnAMajority {
		needed = quorum.Majority(r.Size)
	}
	if r.count(n, func(m namer) bool { return m.answered[store] }) < needed {
		return true
	}
	n.named[store], n.posted[store] = n.posted[store], true
	for i := range n.members {
		n.members[i].answered[store] = false
	}
	return true
}

// forget allows an even group as many new disks as leave half of it good.
func (r Names) forget(n *named, m *namer, how health) bool {
	if m.health != good && m.health != how {
		return false
	}
	m.store, m.bound, m.health = 0, false, how
	old := r.count(n, func(m namer) bool { return m.health == silentlyOld })
	return old <= quorum.Forgetful(r.Size) && r.count(n, func(m namer) bool { return m.health != good }) <= r.Size/2
}

func (r Names) catchUp(n *named, m *namer) bool {
	if m.health == good {
		return false
	}
	for _, peer := range n.members {
		if peer.bound {
			m.learn(peer.store)
		}
	}
	m.health, m.answered = good, [2]bool{}
	return true
}
