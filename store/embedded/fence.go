package embedded

import (
	"encoding/binary"

	"github.com/keelwright/keelwright"
)

// The fence remembers which parts have committed or been vetoed, so that a late prepare holds
// nothing. It is all in memory, since every Prepare consults it, and is kept by epoch, so
// that forgetting drops whole maps. The tables have a copy, which only Open reads.
type fence struct {
	floors   map[uint64]uint32 // by series
	epochs   map[keelwright.Epoch]*epochFence
	unsaved  map[keelwright.Epoch]*epochFence
	services map[string]uint32 // numbered from 1, in this process only
}

type epochFence struct {
	parts  map[fenceKey]keelwright.PartState
	chunks uint32 // how many are in the tables
	chunk  []byte // the next one
}

// A fenceKey has no pointers, so the collector does not scan millions of them.
type fenceKey struct {
	digest  [16]byte
	service uint32
}

const digestOffset = len(keelwright.ID{}) - len(fenceKey{}.digest)

func newFence() fence {
	return fence{
		floors:   map[uint64]uint32{},
		epochs:   map[keelwright.Epoch]*epochFence{},
		unsaved:  map[keelwright.Epoch]*epochFence{},
		services: map[string]uint32{},
	}
}

func (f *fence) forgot(e keelwright.Epoch) bool { return e.Number < f.floors[e.Series] }

func (f *fence) state(part keelwright.Part) keelwright.PartState {
	ef := f.epochs[part.Tx.Epoch()]
	if ef == nil {
		return unknown
	}
	return ef.parts[fenceKey{[16]byte(part.Tx[digestOffset:]), f.services[part.Service]}]
}

func (f *fence) add(part keelwright.Part, state keelwright.PartState) {
	e, digest := part.Tx.Epoch(), part.Tx[digestOffset:]
	if f.forgot(e) {
		return // the floor fences it
	}
	ef := f.epoch(e)
	ef.parts[fenceKey{[16]byte(digest), f.number(part.Service)}] = state
	if ef.chunk == nil {
		f.unsaved[e] = ef
	}
	ef.chunk = appendText(append(append(ef.chunk, digest...), byte(state)), part.Service)
}

func (f *fence) epoch(e keelwright.Epoch) *epochFence {
	ef := f.epochs[e]
	if ef == nil {
		size := 0 // an epoch is much like the one before, and growing a map costs more than filling it
		if before := f.epochs[keelwright.Epoch{Series: e.Series, Number: e.Number - 1}]; before != nil {
			size = len(before.parts)
		}
		ef = &epochFence{parts: make(map[fenceKey]keelwright.PartState, size)}
		f.epochs[e] = ef
	}
	return ef
}

func (f *fence) number(service string) uint32 {
	n := f.services[service]
	if n == 0 {
		n = uint32(len(f.services) + 1)
		f.services[service] = n
	}
	return n
}

// raise reports whether the floor rose. The new floor and the deletions go in one checkpoint,
// so no crash can leave a part behind neither.
func (f *fence) raise(floor keelwright.Epoch, cp *checkpoint) bool {
	if floor.Number <= f.floors[floor.Series] {
		return false
	}
	f.floors[floor.Series] = floor.Number
	cp.set(binary.BigEndian.AppendUint64([]byte{keyFloor}, floor.Series), binary.BigEndian.AppendUint32(nil, floor.Number))
	for e, ef := range f.epochs {
		if e.Series == floor.Series && e.Number < floor.Number {
			for n := range ef.chunks {
				cp.delete(fenceChunkKey(e, n))
			}
			delete(f.epochs, e)
			delete(f.unsaved, e)
		}
	}
	return true
}

// save gives the checkpoint the parts added since the last one.
func (f *fence) save(cp *checkpoint) {
	for e, ef := range f.unsaved {
		cp.set(fenceChunkKey(e, ef.chunks), ef.chunk)
		ef.chunks, ef.chunk = ef.chunks+1, nil
	}
	clear(f.unsaved)
}

func (f *fence) load(t tables) error {
	err := t.scan(keyFloor, func(key, value *decoder) error {
		f.floors[key.uint64()] = value.uint32()
		return nil
	})
	if err != nil {
		return err
	}
	return t.scan(keyFence, func(key, value *decoder) error {
		ef := f.epoch(key.epoch())
		ef.chunks = key.uint32() + 1
		for value.more() {
			digest, state, service := value.fixed(len(fenceKey{}.digest)), keelwright.PartState(value.byte()), value.text()
			n := f.services[string(service)] // allocates nothing, unlike the call
			if n == 0 {
				n = f.number(string(service))
			}
			ef.parts[fenceKey{[16]byte(digest), n}] = state
		}
		return nil
	})
}

func fenceChunkKey(e keelwright.Epoch, n uint32) []byte {
	return binary.BigEndian.AppendUint32(appendEpoch([]byte{keyFence}, e), n)
}
