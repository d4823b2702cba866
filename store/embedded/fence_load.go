package embedded

import (
	"maps"

	"github.com/keelwright/keelwright"
)

// loadEpoch reads an epoch's fence from the tables, or waits for another call that is doing so. It
// lets go of db.mu meanwhile, so the caller must look at everything again. A new epoch comes this
// way too, which costs one search that finds nothing.
func (db *DB) loadEpoch(e keelwright.Epoch) error {
	f := &db.fence
	ef := f.epoch(e)
	if loading := ef.loading; loading != nil {
		db.mu.Unlock()
		<-loading
		db.mu.Lock()
		return nil
	}
	reserve := 0 // an epoch is much like the one before, and growing a map costs more than filling it
	if before := f.epochs[keelwright.Epoch{Series: e.Series, Number: e.Number - 1}]; before != nil {
		reserve = len(before.parts)
	}
	ef.loading = make(chan struct{})
	db.mu.Unlock()
	parts, err := db.readEpoch(e, reserve)
	db.mu.Lock()
	close(ef.loading)
	if ef.loading = nil; err != nil {
		return db.check(err)
	}
	maps.Copy(parts, ef.parts) // those that the tables may not have had yet
	ef.parts, ef.reserved, ef.complete = parts, reserve, true
	f.evict(ef, db.rows.written)
	return nil
}

// readEpoch runs without db.mu.
func (db *DB) readEpoch(e keelwright.Epoch, reserve int) (map[fenceKey]keelwright.PartState, error) {
	parts, numbers := make(map[fenceKey]keelwright.PartState, reserve), map[string]uint32{}
	return parts, db.tables.scanFence(e, func(digest, service []byte, state keelwright.PartState) {
		n := numbers[string(service)]
		if n == 0 {
			db.mu.Lock()
			n = db.fence.number(string(service))
			db.mu.Unlock()
			numbers[string(service)] = n
		}
		parts[fenceKey{[24]byte(digest), n}] = state
	})
}

func (t tables) scanFence(e keelwright.Epoch, each func(digest, service []byte, state keelwright.PartState)) error {
	return t.scan(fencePrefix(e), func(key, value *decoder) error {
		key.uint64() // it only keeps the chunks apart
		for value.more() {
			digest, state, service := value.fixed(len(fenceKey{}.digest)), keelwright.PartState(value.byte()), value.text()
			each(digest, service, state)
		}
		return nil
	})
}
