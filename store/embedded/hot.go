package embedded

import (
	"github.com/keelwright/keelwright/internal/spare"
)

// memory lists what the prepares, outcomes and syncs of a DB use.
type memory struct{ *DB }

// ListHot implements [spare.HotLister].
func (db memory) ListHot(s *spare.HotSet) {
	if !db.mu.TryLock() {
		return
	}
	defer db.mu.Unlock()
	spare.HotFields(s, db.DB, &db.held)
	db.held.ListHot(s)
	db.handling.ListHot(s)
	spare.HotFields(s, &db.fence, &db.changes)
	spare.Hot(s, &keptPrefix)
	s.AddBoxed(db.life)
	spare.HotFunc(s, db.handler)
	db.txs.ListHot(s)
	if db.held.Len() <= 2*spare.Few { // later parts will use the same memory
		for _, tx := range db.held.All() {
			spare.Hot(s, tx.change)
		}
	}
	db.changes.ListHot(s)
	if ef := db.fence.latest; ef != nil {
		spare.Hot(s, ef)
		spare.HotEnd(s, ef.parts.entries)
		spare.HotStart(s, ef.parts.offsets.slots)
	}
	spare.Hot(s, db.rowFilter)
	spare.HotStart(s, db.rowFilter.levels)
	spare.HotStart(s, db.rows.scratch)
	spare.HotEnd(s, db.rows.ring)
	spare.HotStart(s, db.scratch)
	spare.Hot(s, db.pending)
	spare.HotEnd(s, db.pending.rows)
	spare.HotEnd(s, db.ledger.chunk)
	db.log.ListHot(s)
}
