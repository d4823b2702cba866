package embedded

const (
	maxSpareRooms      = 1024
	maxKeptRecordBytes = 1 << 10
)

// A room is the memory that a usual part needs besides its [Tx]: one claim, one entry and its record. It is used again, since
// with a small heap the collector runs every thousand parts. The Tx is not, so a handler that has kept one gets an error.
type room struct {
	claim   claim
	claims  [1]*claim
	entries [1][]byte
	record  []byte
}

// takeRoom gives the Tx a room, and returns its first claim. It runs under db.mu.
func (tx *Tx) takeRoom() *claim {
	if db, last := tx.db, len(tx.db.spareRooms)-1; last >= 0 {
		tx.room, db.spareRooms = db.spareRooms[last], db.spareRooms[:last]
	} else {
		tx.room = new(room)
	}
	if tx.claims = tx.room.claims[:0]; tx.entries == nil {
		tx.entries = tx.room.entries[:0]
	}
	return &tx.room.claim
}

// leaveRoom follows a part's outcome. It runs under db.mu.
func (tx *Tx) leaveRoom() {
	// A checkpoint may still have the record of a part that it saved.
	if db := tx.db; tx.room != nil && !tx.saved && !tx.inCall && cap(tx.record) <= maxKeptRecordBytes && len(db.spareRooms) < maxSpareRooms {
		*tx.room = room{record: tx.record[:0]}
		db.spareRooms = append(db.spareRooms, tx.room)
		tx.room, tx.entries, tx.record = nil, nil, []byte{}
	}
}
