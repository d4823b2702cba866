package embedded

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// A store without records of slots must take an Update, though it may be a shard that was restored or replaced. Such rows
// may have no other copy, so they are never hidden, and are deleted only once the store has shown that their slot was its
// own, by draining it for a move. See journal/search-of-shards.md.

// A program from before shards makes no note of an Update, and opens any store of format 3. So such a store counts as
// updated, and moves to format 4 before it is served as a shard. Until then it stays as it is, and can be rolled back.
const versionUnnoted = 3

// seededPrefix begins a key beside the store's identity, for each service that was updated while it had no slots.
const seededPrefix = "seeded/"

func (db *DB) seeded(service string) (bool, error) {
	s, err := db.committed(identityService, seededPrefix+service)
	return s.value != nil, err
}

// noteSeeded comes before the update in the log, so no crash keeps that without this.
func (db *DB) noteSeeded(ctx context.Context, service string) error {
	if noted, err := db.seeded(service); noted || err != nil {
		return err
	}
	return db.update(ctx, identityService, func(tx *Tx) error { return tx.Put(seededPrefix+service, nil) })
}

// leaveFormat3 follows the note that the service was updated.
func (db *DB) leaveFormat3(ctx context.Context, service string) error {
	err := db.update(ctx, identityService, func(tx *Tx) error { // this write gives the format a checkpoint to go with
		db.mu.Lock()
		db.format = formatVersion
		db.mu.Unlock()
		return tx.Put(seededPrefix+service, nil)
	})
	if err == nil {
		_, err = db.writeBehind()
	}
	if err != nil {
		return err
	}
	return db.check(db.tables.Flush())
}

func (db *DB) hasFormat3() bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.format == versionUnnoted
}

// checkNoneHidden fails if the store has rows that no handler would see, once each slot has this record.
func (db *DB) checkNoneHidden(initial shard.Record) error {
	for key, err := range db.Keys(identityService) {
		if err != nil {
			return err
		}
		service, seeded := strings.CutPrefix(key, seededPrefix)
		name, sharded := initial.HolderIn(service)
		if !seeded || !sharded || name == service && initial.Phase.Owned() {
			continue
		}
		for key, err := range db.Keys(service) {
			return cmp.Or(err, fmt.Errorf("%w: an Update before Start wrote the key %.60q of %q, which no handler of %s would see. "+
				"Nothing was changed: start this shard on an empty store, and make the update after Start, at the key's owner", keelwright.ErrWrongStore, key, service, name))
		}
	}
	return nil
}

// checkAccountedFor fails if a row may come from an update that its slot's owner never had.
func (tx *Tx) checkAccountedFor(key []byte) error {
	seeded, err := tx.db.seeded(tx.part.Service)
	if !seeded || err != nil {
		return err
	}
	if s, err := tx.db.committed(keptService, useKeys[tx.db.slotOf(string(key))]); len(s.value) > 0 || err != nil {
		return err
	}
	return keelwright.Decline("it has rows of another shard, such as %.30q, that an Update before Start may have changed. "+
		"They are kept, but not served. Repeat any such update at the owner, then run `shard repair --discard`", key)
}

// accountFor notes that from now on the slots have only rows that were written under the fence.
// Such a note from format 3 is empty, and promises nothing.
func (t slotTx) accountFor(ctx context.Context, slots shard.Range) error {
	return t.each(ctx, slots.Len(), func(tx *Tx, i int) error {
		return tx.putKept(useKeys[int(slots.First)+i], []byte{formatVersion})
	})
}
