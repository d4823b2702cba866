package embedded

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/fewmap"
)

const (
	fenceParts    = 1 << 20 // kept in memory, apart from epochs that the tables do not have in full
	epochOverhead = 1 << 10 // the parts that an epoch counts for, so that empty ones are bounded too
)

// The fence remembers which parts have committed or been vetoed, so that a late prepare holds
// nothing. The tables have all of it. Every Prepare consults it, so the epochs that were used last
// are also in memory. The others must not be: floors do not rise while an
// acceptor is away, which may be for hours.
type fence struct {
	floors  fewmap.Map[uint64, uint32] // by series
	epochs  map[keelwright.Epoch]*epochFence
	unsaved map[keelwright.Epoch]*epochFence
	highest map[uint64]uint32 // by series, the last epoch that has any part, here or in the tables
	budget  int
	room    int         // no more than what is left of that
	clock   uint64      // counts uses
	latest  *epochFence // the one in epochs that was used last, or nil
}

type epochFence struct {
	epoch    keelwright.Epoch
	parts    partSet
	saved    int           // the bytes of its entries that checkpoints have had
	reserved int           // the parts that it was made for
	complete bool          // the tables have nothing that parts lacks
	loading  chan struct{} // while the tables are being read; closed afterwards
	savedIn  uint64        // the checkpoint that carries its latest chunk
	usedAt   uint64
}

// chunk is the parts that have been added since the last checkpoint.
func (ef *epochFence) chunk() []byte { return ef.parts.entries[ef.saved:] }

const (
	digestBytes  = 24
	digestOffset = len(keelwright.ID{}) - digestBytes
)

// A partSet has no pointers for its parts, so the collector does not scan millions of them.
type partSet struct {
	entries []byte        // as the tables have them; it only grows
	offsets index[uint32] // of each part's latest entry
}

func (s *partSet) find(digest []byte, service string) (offset *uint32, hash uint64) {
	hash = maphash.Bytes(hashSeed, digest)
	return s.offsets.find(hash, func(at uint32) bool {
		d := decoder{rest: s.entries[at:]}
		theirDigest, _, theirService := d.fenceEntry()
		return bytes.Equal(theirDigest, digest) && string(theirService) == service
	}), hash
}

func (s *partSet) state(digest []byte, service string) keelwright.PartState {
	if at, _ := s.find(digest, service); at != nil {
		return keelwright.PartState(s.entries[*at+digestBytes])
	}
	return unknown
}

func (s *partSet) add(digest []byte, service string, state keelwright.PartState) {
	if at, hash := s.find(digest, service); at != nil {
		*at = uint32(len(s.entries))
	} else {
		s.offsets.add(hash, uint32(len(s.entries)))
	}
	s.entries = appendText(append(append(s.entries, digest...), byte(state)), service)
}

func (d *decoder) fenceEntry() (digest []byte, state keelwright.PartState, service []byte) {
	return d.fixed(digestBytes), keelwright.PartState(d.byte()), d.text()
}

func newFence(budget int) fence {
	return fence{
		epochs:  map[keelwright.Epoch]*epochFence{},
		unsaved: map[keelwright.Epoch]*epochFence{},
		highest: map[uint64]uint32{},
		budget:  budget,
	}
}

func (f *fence) forgot(e keelwright.Epoch) bool { return e.Number < f.floors.Get(e.Series) }

// isNew reports whether the tables cannot have any part of an epoch.
func (f *fence) isNew(e keelwright.Epoch) bool {
	highest, any := f.highest[e.Series]
	return !any || e.Number > highest
}

// state reports what the fence says of a part, unless that takes [DB.loadEpoch].
func (f *fence) state(part keelwright.Part) (state keelwright.PartState, ok bool) {
	ef := f.epoch(part.Tx.Epoch())
	state = ef.parts.state(part.Tx[digestOffset:], part.Service)
	return state, state != unknown || ef.complete
}

// add needs nothing from the tables, so an outcome never waits for them.
func (f *fence) add(part keelwright.Part, state keelwright.PartState) {
	e, digest := part.Tx.Epoch(), part.Tx[digestOffset:]
	var ef *epochFence
	if !f.forgot(e) {
		ef = f.epoch(e)
	} else if ef = f.unsaved[e]; ef == nil { // the floor fences it, so only the tables need it
		ef = &epochFence{}
	}
	if len(ef.chunk()) == 0 {
		f.unsaved[e], f.highest[e.Series] = ef, max(f.highest[e.Series], e.Number)
	}
	f.room--
	ef.parts.add(digest, part.Service, state)
}

func (f *fence) epoch(e keelwright.Epoch) *epochFence {
	ef := f.latest
	if ef == nil || ef.epoch != e {
		ef = f.epochs[e]
	}
	if ef == nil {
		ef = &epochFence{epoch: e}
		f.epochs[e] = ef
		f.room -= epochOverhead
	}
	f.clock++
	f.latest, ef.usedAt = ef, f.clock
	return ef
}

func (f *fence) drop(e keelwright.Epoch) {
	delete(f.epochs, e)
	f.latest = nil
}

// evict drops the epochs that were used longest ago until the rest fit the budget. It keeps the one in use,
// and any with changes that reads of the tables cannot see yet.
func (f *fence) evict(inUse *epochFence, written uint64) {
	if f.room -= inUse.size(); f.room >= 0 { // to count hundreds of epochs for each new one would cost more than its parts
		return
	}
	excess := -f.budget
	for _, ef := range f.epochs {
		excess += ef.size()
	}
	if f.room = -excess; excess <= 0 {
		return
	}
	byUse := func(a, b keelwright.Epoch) int { return cmp.Compare(f.epochs[a].usedAt, f.epochs[b].usedAt) }
	for _, e := range slices.SortedFunc(maps.Keys(f.epochs), byUse) {
		if ef := f.epochs[e]; excess > 0 && ef != inUse && ef.loading == nil && len(ef.chunk()) == 0 && ef.savedIn <= written {
			excess -= ef.size()
			f.drop(e)
		}
	}
}

func (ef *epochFence) size() int { return epochOverhead + max(ef.parts.offsets.count, ef.reserved) }

// raise reports whether the floor rose. The tables keep what is below it for a while; see receipts.go.
func (f *fence) raise(floor keelwright.Epoch, cp *checkpoint) bool {
	if floor.Number <= f.floors.Get(floor.Series) {
		return false
	}
	f.floors.Set(floor.Series, floor.Number)
	cp.set(binary.BigEndian.AppendUint64([]byte{keyFloor}, floor.Series), binary.BigEndian.AppendUint32(nil, floor.Number))
	for e := range f.epochs {
		if f.forgot(e) {
			f.drop(e)
		}
	}
	return true
}

// save gives the checkpoint the parts added since the last one.
func (f *fence) save(cp *checkpoint) {
	for e, ef := range f.unsaved {
		cp.set(binary.BigEndian.AppendUint64(fencePrefix(e), cp.through), ef.chunk())
		ef.saved, ef.savedIn = len(ef.parts.entries), cp.number
	}
	clear(f.unsaved)
}

func (f *fence) loadFloors(t tables) error {
	return t.scan([]byte{keyFloor}, func(key, value *decoder) error {
		f.floors.Set(key.uint64(), value.uint32())
		return nil
	})
}

// loadHighest goes backwards through the tables' fence, with one search for each series.
func (f *fence) loadHighest(t tables) error {
	return t.iterate([]byte{keyFence}, func(it *pebble.Iterator) error {
		for found := it.Last(); found; {
			key := decoder{rest: it.Key()[1:]}
			e := key.epoch()
			key.uint64()
			if err := key.end(); err != nil {
				return err
			}
			f.highest[e.Series] = e.Number
			found = it.SeekLT(fencePrefix(keelwright.Epoch{Series: e.Series}))
		}
		return nil
	})
}

func fencePrefix(e keelwright.Epoch) []byte { return appendEpoch([]byte{keyFence}, e) }
