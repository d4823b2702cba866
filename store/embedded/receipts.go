package embedded

import (
	"bytes"
	"encoding/binary"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
)

// A floor says nothing of whether a part below it was applied or lost. So the tables keep that much of the fence
// for the retention, by the age of kept.go. Only Confirm reads it, and never into memory.

// raiseFloor reports whether the floor rose, and notes when.
func (db *DB) raiseFloor(floor keelwright.Epoch) bool {
	if !db.fence.raise(floor, db.pending) {
		return false
	}
	db.pending.set(raisedKey(db.age.row.count, floor.Series), binary.BigEndian.AppendUint32(nil, floor.Number))
	return true
}

func raisedKey(age int64, series uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{keyRaised}, uint64(age)), series)
}

// dropOldFence drops what the floors had passed by some age.
func (db *DB) dropOldFence(before int64) error {
	return db.check(db.tables.scan([]byte{keyRaised}, func(key, value *decoder) error {
		age, floor := int64(key.uint64()), keelwright.Epoch{Series: key.uint64(), Number: value.uint32()}
		if age <= before {
			db.mu.Lock()
			defer db.mu.Unlock()
			db.pending.deleteRange(fencePrefix(keelwright.Epoch{Series: floor.Series}), fencePrefix(floor))
			db.pending.delete(raisedKey(age, floor.Series))
		}
		return nil
	}))
}

// confirmOld is Confirm for a part that is below the floor, and not held. It runs without db.mu.
func (db *DB) confirmOld(part keelwright.Part) error {
	if protocol.SeriesID(part.Tx.Epoch().Series).IsMark() { // which is asked about every second, and has no parts
		return keelwright.ErrForgotten
	}
	found, err := db.findCommit(part)
	if !found && err == nil { // the tables may be behind
		if _, err = db.writeBehind(); err == nil {
			found, err = db.findCommit(part)
		}
	}
	if !found && err == nil {
		return keelwright.ErrForgotten
	}
	return err
}

func (db *DB) findCommit(part keelwright.Part) (found bool, err error) {
	err = db.tables.scanFence(part.Tx.Epoch(), func(digest, service []byte, state keelwright.PartState) {
		found = found || state == keelwright.PartCommitted && bytes.Equal(digest, part.Tx[digestOffset:]) && string(service) == part.Service
	})
	return found, db.check(err)
}
