package embedded

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/fewmap"
)

const (
	fenceParts    = 1 << 20 // kept in memory, apart from epochs that the tables do not have in full
	epochOverhead = 1 << 10 // the parts that an epoch counts for, so that empty ones are bounded too
)

// The fence remembers which parts have committed or been vetoed, so that a late prepare holds
// nothing. The tables have all of it. Every Prepare consults it, so the epochs that were used last
// are also in memory, each as one map. The others must not be: floors do not rise while an
// acceptor is away, which may be for hours.
type fence struct {
	floors   fewmap.Map[uint64, uint32] // by series
	epochs   map[keelwright.Epoch]*epochFence
	unsaved  map[keelwright.Epoch]*epochFence
	services fewmap.Map[string, uint32] // numbered from 1, in this process only
	budget   int
	clock    uint64      // counts uses
	latest   *epochFence // the one in epochs that was used last, or nil
}

type epochFence struct {
	epoch    keelwright.Epoch
	parts    map[fenceKey]keelwright.PartState
	reserved int           // the parts that the map was made for
	complete bool          // the tables have nothing that parts lacks
	loading  chan struct{} // while the tables are being read; closed afterwards
	chunk    []byte        // the parts added since the last checkpoint
	savedIn  uint64        // the checkpoint that carries its latest chunk
	usedAt   uint64
}

// A fenceKey has no pointers, so the collector does not scan millions of them.
type fenceKey struct {
	digest  [24]byte
	service uint32
}

const digestOffset = len(keelwright.ID{}) - len(fenceKey{}.digest)

func newFence(budget int) fence {
	return fence{
		epochs:  map[keelwright.Epoch]*epochFence{},
		unsaved: map[keelwright.Epoch]*epochFence{},
		budget:  budget,
	}
}

func (f *fence) forgot(e keelwright.Epoch) bool { return e.Number < f.floors.Get(e.Series) }

// state reports what the fence says of a part, unless that takes [DB.loadEpoch].
func (f *fence) state(part keelwright.Part) (state keelwright.PartState, ok bool) {
	ef := f.epoch(part.Tx.Epoch())
	state = ef.parts[fenceKey{[24]byte(part.Tx[digestOffset:]), f.services.Get(part.Service)}]
	return state, state != unknown || ef.complete
}

// add needs nothing from the tables, so an outcome never waits for them.
func (f *fence) add(part keelwright.Part, state keelwright.PartState) {
	e, digest := part.Tx.Epoch(), part.Tx[digestOffset:]
	var ef *epochFence
	if !f.forgot(e) {
		ef = f.epoch(e)
		ef.parts[fenceKey{[24]byte(digest), f.number(part.Service)}] = state
	} else if ef = f.unsaved[e]; ef == nil { // the floor fences it, so only the tables need it
		ef = &epochFence{}
	}
	if ef.chunk == nil {
		f.unsaved[e] = ef
	}
	ef.chunk = appendText(append(append(ef.chunk, digest...), byte(state)), part.Service)
}

func (f *fence) epoch(e keelwright.Epoch) *epochFence {
	ef := f.latest
	if ef == nil || ef.epoch != e {
		ef = f.epochs[e]
	}
	if ef == nil {
		ef = &epochFence{epoch: e, parts: map[fenceKey]keelwright.PartState{}}
		f.epochs[e] = ef
	}
	f.clock++
	f.latest, ef.usedAt = ef, f.clock
	return ef
}

func (f *fence) drop(e keelwright.Epoch) {
	delete(f.epochs, e)
	f.latest = nil
}

func (f *fence) number(service string) uint32 {
	n := f.services.Get(service)
	if n == 0 {
		n = uint32(f.services.Len() + 1)
		f.services.Set(service, n)
	}
	return n
}

// evict drops the epochs that were used longest ago until the rest fit the budget. It keeps the one in use,
// and any with changes that reads of the tables cannot see yet.
func (f *fence) evict(inUse *epochFence, written uint64) {
	excess := -f.budget
	for _, ef := range f.epochs {
		excess += ef.size()
	}
	if excess <= 0 {
		return
	}
	byUse := func(a, b keelwright.Epoch) int { return cmp.Compare(f.epochs[a].usedAt, f.epochs[b].usedAt) }
	for _, e := range slices.SortedFunc(maps.Keys(f.epochs), byUse) {
		if ef := f.epochs[e]; excess > 0 && ef != inUse && ef.loading == nil && ef.chunk == nil && ef.savedIn <= written {
			excess -= ef.size()
			f.drop(e)
		}
	}
}

func (ef *epochFence) size() int { return epochOverhead + max(len(ef.parts), ef.reserved) }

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
		cp.set(binary.BigEndian.AppendUint64(fencePrefix(e), cp.through), ef.chunk)
		ef.chunk, ef.savedIn = nil, cp.number
	}
	clear(f.unsaved)
}

func (f *fence) loadFloors(t tables) error {
	return t.scan([]byte{keyFloor}, func(key, value *decoder) error {
		f.floors.Set(key.uint64(), value.uint32())
		return nil
	})
}

func fencePrefix(e keelwright.Epoch) []byte { return appendEpoch([]byte{keyFence}, e) }
