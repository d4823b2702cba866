package embedded

import (
	"context"
	"errors"
	"slices"

	"github.com/keelwright/keelwright"
)

var (
	_ keelwright.WorkStore = (*DB)(nil)
	_ keelwright.Evictor   = (*DB)(nil)
)

// Prepare implements [keelwright.Store] by running the handler.
func (db *DB) Prepare(ctx context.Context, req keelwright.Request) error {
	db.mu.Lock()
	tx := db.txs.New(Tx{db: db, ctx: ctx, change: db.changes.Get()})
	done, err := db.answered(req.Part)
	db.mu.Unlock()
	if done {
		return err
	}
	if db.handler == nil {
		return errNoHandler
	}
	if err := db.awaitRoom(ctx); err != nil {
		return err
	}
	tx.part, tx.priority = req.Part, req.Priority
	if err := tx.run(recordPrepare, req.Roster, func() error { return db.handle(ctx, tx, req) }); err != nil {
		return err
	}

	db.mu.Lock()
	defer db.mu.Unlock()
	// The first check only avoided running the handler in vain. This one counts: a veto or a floor may have come
	// since.
	if done, err := db.answered(req.Part); done {
		tx.release()
		return err
	}
	db.append(tx.record)
	db.held.Set(req.Part, tx)
	tx.reusable = !tx.inCall
	return nil
}

// answered reports whether a Prepare of the part must change nothing, and what it then returns.
func (db *DB) answered(part keelwright.Part) (bool, error) {
	state, err := db.state(part)
	if state == keelwright.PartVetoed {
		return true, keelwright.ErrVetoed
	}
	return state != unknown || err != nil, err
}

// unknown is the state of a part that may yet be prepared.
const unknown keelwright.PartState = 0

// state returns what the store knows of the part, or [keelwright.ErrForgotten]. It may let go of
// db.mu for a while, but its answer is from after that.
func (db *DB) state(part keelwright.Part) (keelwright.PartState, error) {
	for {
		switch err := db.err(); {
		case err != nil:
			return unknown, err
		case db.held.Get(part) != nil:
			return keelwright.PartHeld, nil
		case db.fence.forgot(part.Tx.Epoch()):
			return unknown, keelwright.ErrForgotten
		}
		if state, ok := db.fence.state(part); ok {
			return state, nil
		}
		if err := db.loadEpoch(part.Tx.Epoch()); err != nil {
			return unknown, err
		}
	}
}

// Commit implements [keelwright.Store]. For a part that is held it never waits for the disk.
func (db *DB) Commit(_ context.Context, part keelwright.Part) error {
	return db.finish(recordCommit, part)
}

// Abort implements [keelwright.Store]. It never waits for the disk.
func (db *DB) Abort(_ context.Context, part keelwright.Part) error {
	return db.finish(recordAbort, part)
}

func (db *DB) finish(outcome byte, part keelwright.Part) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	tx := db.held.Get(part)
	if tx == nil && outcome == recordCommit {
		switch state, err := db.state(part); {
		case errors.Is(err, keelwright.ErrForgotten), state == keelwright.PartCommitted:
			return nil
		case err != nil:
			return err
		case state != keelwright.PartHeld:
			return keelwright.ErrLost
		}
		tx = db.held.Get(part) // it was prepared while state read the tables
	}
	if err := db.err(); err != nil || tx == nil {
		return err
	}
	db.scratch = appendPart(append(db.scratch[:0], outcome), part)
	db.append(db.scratch)
	db.carryOut(outcome, tx)
	return nil
}

// carryOut does what a commit or abort record says.
func (db *DB) carryOut(outcome byte, tx *Tx) {
	if outcome == recordCommit {
		db.apply(tx)
		db.fence.add(tx.part, keelwright.PartCommitted)
	}
	if tx.register != (keelwright.Register{}) {
		db.dropRegister(outcome, tx)
	}
	if tx.saved {
		db.pending.delete(appendPart([]byte{keyHeld}, tx.part))
	}
	db.held.Delete(tx.part)
	tx.release()
	if tx.reusable {
		if !tx.saved { // or a checkpoint may still be writing the record
			db.changes.Put(tx.change)
		}
		tx.change = nil
	}
}

func (db *DB) apply(tx *Tx) {
	for _, c := range tx.claims {
		if c.delta == 0 && !c.written {
			continue
		}
		s := state{c.row.count + c.delta, c.row.value}
		if c.written {
			s.value = c.value
		}
		if c.kept() {
			s.count = db.age.row.count + c.delta
		}
		db.rows.set(c.row, s)
		db.pending.note(c.row)
	}
	for _, data := range tx.entries {
		db.ledger.add(tx.part, data, db.pending)
	}
}

// Held implements [keelwright.Store].
func (db *DB) Held(context.Context) ([]keelwright.Part, error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if err := db.err(); err != nil {
		return nil, err
	}
	held := slices.Grow([]keelwright.Part(nil), db.held.Len())
	for part := range db.held.All() {
		held = append(held, part)
	}
	return held, nil
}

// Confirm implements [keelwright.Store].
func (db *DB) Confirm(_ context.Context, part keelwright.Part) error {
	db.mu.Lock()
	state, err := db.state(part)
	db.mu.Unlock()
	switch {
	case errors.Is(err, keelwright.ErrForgotten):
		return db.confirmOld(part)
	case err != nil, state == keelwright.PartCommitted:
		return err
	case state == keelwright.PartHeld:
		return keelwright.ErrConflict
	}
	return keelwright.ErrLost
}

// Forget implements [keelwright.Store].
func (db *DB) Forget(_ context.Context, floors []keelwright.Epoch) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	if err := db.err(); err != nil {
		return err
	}
	for _, floor := range floors {
		if db.raiseFloor(floor) {
			db.append(appendEpoch([]byte{recordForget}, floor))
		}
	}
	return nil
}

// append logs a record. The caller carries it out before letting go of db.mu.
func (db *DB) append(record []byte) { db.logged(db.log.Append(record), record) }

func (db *DB) logged(index uint64, record []byte) {
	if !db.checkpointSet.Swap(true) {
		db.checkpointDue.Reset(db.maintainIn())
	}
	db.pending.through = index
	db.pending.logBytes += len(record)
	db.backlog.Add(int64(len(record)))
}
