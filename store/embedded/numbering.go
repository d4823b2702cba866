package embedded

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// A consumer keeps its position outside the store, so after a restore no entry may have the index of one that was lost.
// But a store learns that it has been restored only some time after Open, and may have recorded entries by then.
// So when a loss is accepted, the indexes leap, and so do those of all the entries since the store was last known to lack nothing.
// Those stay in the tables under their first indexes.
type numbering struct {
	last      uint64
	gaps      []gap  // in order
	unchecked uint64 // the first index since such an Open, or 0
	unread    uint64 // the first of those that no consumer has come to from before them

	// The same Open's index for each service, since only one of them may have lost anything.
	uncheckedFor map[uint32]uint64

	// For the leap whose note comes next.
	drawn uint32
	from  uint64
}

// A gap is the indexes that a leap has passed over. The first few may have had entries, which now follow the gap.
type gap struct{ first, last, moved uint64 }

// Each rank has indexes of its own, and a leap ends anywhere in the first half of them, since two copies of a store can get the same
// rank from different clusters. The other half is enough for 50,000 entries a second for five years.
const rankShift, maxRank = 44, 1<<19 - 1<<12

// farAhead is more entries than most restores lose, and less than the distance between nearly any two leaps.
const farAhead = 1 << 24

// The notes in the log have the form of floors, which an earlier release can read.
var (
	openedSeries  = noteSeries("opened")
	checkedSeries = noteSeries("checked")
	readSeries    = noteSeries("read")
	lostSeries    = noteSeries("lost")
	movedSeries   = noteSeries("moved")
	drawnSeries   = noteSeries("drawn")
	leapSeries    = noteSeries("leap")
)

func noteSeries(name string) uint64 { return uint64(identity.NamedMark("the ledger: "+name, 0).Series) }

func serviceTag(name string) uint32 { return crc32.ChecksumIEEE([]byte("[" + name + "]")) }

// verdicts implements [service.Verdicts].
type verdicts struct{ db *DB }

func (v verdicts) LacksNothing(services []string) {
	v.db.mu.Lock()
	defer v.db.mu.Unlock()
	for _, name := range services {
		v.db.tellLedger(checkedSeries, serviceTag(name))
	}
}

func (v verdicts) LossAccepted(services []string, rank uint64, whole bool) {
	v.db.mu.Lock()
	defer v.db.mu.Unlock()
	if whole {
		v.db.tellLedger(movedSeries, 1)
	} else {
		l := &v.db.ledger
		since := func(name string) uint64 { return l.uncheckedSince(serviceTag(name)) }
		v.db.tellLedger(lostSeries, serviceTag(slices.MinFunc(services, func(a, b string) int { return cmp.Compare(since(a), since(b)) })))
	}
	v.db.tellLedger(drawnSeries, rand.Uint32())
	v.db.tellLedger(leapSeries, uint32(min(rank, maxRank)))
}

// tellLedger logs a note and carries it out. The caller holds db.mu.
func (db *DB) tellLedger(series uint64, number uint32) {
	if note := (keelwright.Epoch{Series: series, Number: number}); db.err() == nil {
		db.append(appendEpoch([]byte{recordForget}, note))
		db.ledger.take(note, db.pending)
	}
}

// take reports whether a floor is a note, and if so carries it out.
func (l *ledger) take(note keelwright.Epoch, cp *checkpoint) bool {
	switch note.Series {
	case openedSeries:
		l.unchecked = cmp.Or(l.unchecked, l.last+1)
		for tag, index := range l.uncheckedFor {
			l.uncheckedFor[tag] = cmp.Or(index, l.last+1)
		}
	case checkedSeries:
		l.unchecked, l.uncheckedFor[note.Number] = 0, 0
	case readSeries:
		l.unread = l.last + 1
	case lostSeries:
		l.from = l.uncheckedSince(note.Number)
	case movedSeries: // or a consumer would get some entries twice, though nothing was lost
		l.from = max(cmp.Or(l.unchecked, l.last+1), l.unread)
	case drawnSeries:
		l.drawn = note.Number
	case leapSeries:
		l.leap(max(uint64(note.Number)<<rankShift, l.last+1)+uint64(l.drawn)<<(rankShift-33), cp)
	default:
		return false
	}
	l.saveChecks(cp)
	return true
}

func (n *numbering) uncheckedSince(tag uint32) uint64 {
	return cmp.Or(n.uncheckedFor[tag], n.unchecked, n.last+1)
}

func (l *ledger) leap(to uint64, cp *checkpoint) {
	l.save(cp)
	g := gap{first: l.from, last: to}
	g.moved = l.last + 1 - g.first
	be := binary.BigEndian
	cp.set(be.AppendUint64([]byte{keyGap}, g.last), be.AppendUint64(be.AppendUint64(nil, g.first), g.moved))
	l.gaps, l.last = append(l.gaps, g), g.last+g.moved
	l.unchecked = 0
	for tag := range l.uncheckedFor {
		l.uncheckedFor[tag] = 0
	}
}

func (n *numbering) saveChecks(cp *checkpoint) {
	be := binary.BigEndian
	b := be.AppendUint64(be.AppendUint64(nil, n.unchecked), n.unread)
	for _, tag := range slices.Sorted(maps.Keys(n.uncheckedFor)) {
		b = be.AppendUint64(be.AppendUint32(b, tag), n.uncheckedFor[tag])
	}
	cp.set([]byte{keyUnchecked}, b)
}

func (n *numbering) load(t tables) error {
	n.uncheckedFor = map[uint32]uint64{}
	if err := t.scan([]byte{keyUnchecked}, func(_, value *decoder) error {
		for n.unchecked, n.unread = value.uint64(), value.uint64(); value.more(); {
			tag := value.uint32()
			n.uncheckedFor[tag] = value.uint64()
		}
		return nil
	}); err != nil {
		return err
	}
	return t.scan([]byte{keyGap}, func(key, value *decoder) error {
		n.gaps = append(n.gaps, gap{first: value.uint64(), last: key.uint64(), moved: value.uint64()})
		return nil
	})
}

// resume returns a consumer's position if the ledger has it, and otherwise one from which it would skip nothing.
func (n *numbering) resume(position uint64) uint64 {
	for _, g := range n.gaps {
		if position <= g.last {
			return min(position, g.first)
		}
	}
	switch {
	case position <= n.last+1:
		return position
	case position > n.last+farAhead && len(n.gaps) > 0: // another copy may have leapt further
		return n.gaps[len(n.gaps)-1].first
	}
	return cmp.Or(n.unchecked, n.last+1)
}

// shown returns the index of the entry that the tables have under another.
func (n *numbering) shown(saved uint64) uint64 {
	for _, g := range n.gaps {
		if saved >= g.first && saved < g.first+g.moved {
			return saved - g.first + g.last + 1
		}
	}
	return saved
}

// saved is the inverse of shown.
func (n *numbering) saved(shown uint64) uint64 {
	for _, g := range n.gaps {
		if shown > g.last && shown <= g.last+g.moved {
			return shown - g.last - 1 + g.first
		}
	}
	return shown
}
