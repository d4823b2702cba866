package embedded

import (
	"github.com/keelwright/keelwright"
)

// loadEpoch reads an epoch's fence from the tables, or waits for another call that is doing so. It
// lets go of db.mu meanwhile, so the caller must look at everything again. A new epoch comes this
// way too, but needs no search: a busy cluster begins fifteen a second, and all its services meet each at the same moment.
func (db *DB) loadEpoch(e keelwright.Epoch) (err error) {
	f := &db.fence
	ef := f.epoch(e)
	if loading := ef.loading; loading != nil {
		db.mu.Unlock()
		<-loading
		db.mu.Lock()
		return nil
	}
	var before partSet // an epoch is much like the one before, and growing a set costs more than filling it
	if ef := f.epochs[keelwright.Epoch{Series: e.Series, Number: e.Number - 1}]; ef != nil {
		before = ef.parts
	}
	ef.loading = make(chan struct{})
	isNew := f.isNew(e)
	db.mu.Unlock()
	parts := partSet{entries: make([]byte, 0, len(before.entries)*5/4)}
	parts.offsets.reserve(before.offsets.count)
	if !isNew {
		add := func(digest, service []byte, state keelwright.PartState) { parts.add(digest, string(service), state) }
		err = db.tables.scanFence(e, add)
	}
	db.mu.Lock()
	close(ef.loading)
	if ef.loading = nil; err != nil {
		return db.check(err)
	}
	for d := (decoder{rest: ef.parts.entries}); d.more(); { // those that the tables may not have had yet
		digest, state, service := d.fenceEntry()
		parts.add(digest, string(service), state)
	}
	ef.saved = len(parts.entries) - len(ef.chunk())
	ef.parts, ef.reserved, ef.complete = parts, before.offsets.count, true
	f.evict(ef, db.rows.written)
	return nil
}

func (t tables) scanFence(e keelwright.Epoch, each func(digest, service []byte, state keelwright.PartState)) error {
	return t.scan(fencePrefix(e), func(key, value *decoder) error {
		key.uint64() // it only keeps the chunks apart
		for value.more() {
			digest, state, service := value.fenceEntry()
			each(digest, service, state)
		}
		return nil
	})
}
