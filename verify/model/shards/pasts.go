package shards

import (
	"fmt"

	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/verify/model/search"
)

// Pasts is a model of one slot and three shards, any of which may be restored to any state that it has ever had. Each
// restore may be into a new cluster, so none raises a move's count. A move is one step, and so is each order of a
// repair.
type Pasts struct {
	Moves, Restores int // at most 4 moves
	Unlinked        int // so many of the first moves are made by 3970b333, with a clock that may be wrong

	SameNames        bool // 7: a move that is made again has the same name, as by a clock that has stopped
	MoveBeforeRepair bool // 7: a slot moves though the ends of an earlier move disagree
}

const pastShards = 3

// A holding is one shard's store. Each move's source commits one part just before, which is a bit in these sets.
type holding struct {
	record         shard.Record
	rows, receipts uint8
}

type past struct {
	stores          [pastShards]holding
	backups         [pastShards][4]holding // each as it was before a move
	sources         [4]uint8
	moves, restores uint8
	restored        [pastShards]uint32 // 1 if it has been, which matters only beside unlinked moves
}

func (p *past) entries() []shard.Entry {
	entries := make([]shard.Entry, pastShards)
	for n, store := range p.stores {
		entries[n] = shard.Self{Restores: p.restored[n]}.Entry(store.record)
	}
	return entries
}

func (p *past) order(n int, o shard.Head) bool {
	next, err := shard.Self{Shard: uint16(n)}.Apply(o, p.stores[n].record)
	if p.stores[n].record = next; next.Phase == shard.Leftover { // which is then deleted
		p.stores[n].record.Phase, p.stores[n].record.Position, p.stores[n].rows = shard.Absent, 0, 0
	}
	return err == nil
}

func (p *past) orphaned(giver int) bool {
	entries := p.entries()
	_, is := shard.Orphaned(giver, func(n int) *shard.Entry { return &entries[n] })
	return is
}

// mending returns the next order of a repair, if it has any.
func (p *past) mending() (n int, _ shard.Head) {
	entries := p.entries()
	for n := range entries {
		if o := shard.Mending(entries, n); o.Op != 0 {
			return n, o
		}
	}
	return 0, shard.Head{}
}

// owner returns the one shard that has the slot, if it serves it.
func (p *past) owner() (owner int, ok bool) {
	owners := 0
	for n, store := range p.stores {
		if store.record.Phase.Owned() {
			owner, owners = n, owners+1
		}
	}
	return owner, owners == 1 && p.stores[owner].record.Phase == shard.Open
}

func (m Pasts) steps(p *past, do func(string, func(*past) bool)) {
	from, served := p.owner()
	served = served && (m.MoveBeforeRepair || !shard.IsBroken(p.entries()))
	for n := range pastShards {
		if served && n != from && int(p.moves) < m.Moves {
			do(fmt.Sprint("move it to shard ", n), func(p *past) bool { return m.move(p, from, n) })
		}
		for i := 0; i < int(p.moves) && int(p.restores) < m.Restores; i++ {
			do(fmt.Sprintf("restore shard %d to before move %d", n, i), func(p *past) bool {
				if p.stores[n] = p.backups[n][i]; p.stores[n].record.Phase.Owned() {
					p.stores[n].record.Phase = shard.Doubted
				}
				p.restores++
				p.restored[n] = uint32(min(m.Unlinked, 1))
				return true
			})
		}
		if o := shard.Mending(p.entries(), n); o.Op != 0 {
			do(fmt.Sprint("a repair mends shard ", n), func(p *past) bool { return p.order(n, o) })
		}
	}
}

func (m Pasts) move(p *past, from, to int) bool {
	part, source, target := uint8(1)<<p.moves, &p.stores[from], &p.stores[to]
	for n, store := range p.stores {
		p.backups[n][p.moves] = store
	}
	random := []uint32{100, 10, 1000, 1}[p.moves] // so that names rise and fall, and no two sums agree
	if m.SameNames {
		random = 0
	}
	p.sources[p.moves] = uint8(from)
	p.moves++
	source.rows, source.receipts = source.rows|part, source.receipts|part
	target.rows = source.rows

	previous := source.record.Generation
	o := shard.Head{Owner: uint16(to), Previous: previous, Generation: shard.Named(previous+1, random)}
	for _, next := range []struct {
		shard int
		op    shard.Op
	}{{to, shard.Receive}, {from, shard.Close}, {from, shard.Drain}, {from, shard.Give}, {to, shard.Take}} {
		if o.Op = next.op; !p.order(next.shard, o) {
			return false
		}
	}
	if int(p.moves) <= m.Unlinked {
		source.record.Link, target.record.Link = shard.Link{}, shard.Link{}
	}
	return true
}

// emptiedBit is set in a generation once a repair has named the slot as lost, which its former owners are told first.
const emptiedBit = 1 << 32

func (p *past) violation() string {
	if p.restores == 0 && p.moves <= 2 && shard.IsBroken(p.entries()) { // a third may return to a former owner
		return "a repair is asked for, though no shard was restored"
	}
	for giver, store := range p.stores {
		heir := store
		for hops := 0; hops < pastShards && !heir.record.Phase.Owned(); hops++ {
			heir = p.stores[heir.record.Owner]
		}
		if store.receipts&^heir.rows != 0 && heir.record.Generation&emptiedBit == 0 && !p.orphaned(giver) {
			return "Await confirms a part that the heir lacks"
		}
	}
	owner, served := p.owner()
	if served && shard.RemembersEveryMove(p.entries()) {
		for i, source := range p.sources[:p.moves] {
			if p.stores[owner].rows&^p.stores[source].receipts&(1<<i) != 0 {
				return "Await calls a part lost that the owner has"
			}
		}
	}
	return p.checkRepair()
}

// checkRepair runs one to its end, on a copy.
func (p past) checkRepair() string {
	for orders := 0; ; orders++ {
		n, o := p.mending()
		if o.Op == 0 {
			break
		} else if !p.order(n, o) || orders > 4*pastShards {
			return "a repair does not end"
		}
	}
	entries := p.entries()
	if owner, served := p.owner(); served && !shard.IsDisputed(entries, owner) {
		for giver := range p.stores {
			if p.orphaned(giver) {
				return "Await still asks for a repair after one"
			}
		}
	}
	return ""
}

// Explore visits every state, or stops at the first that breaks a promise.
func (m Pasts) Explore() search.Result {
	var first past
	first.stores[0].record = shard.Self{}.Initial()
	return search.BreadthFirst(first, m.steps, (*past).violation)
}
