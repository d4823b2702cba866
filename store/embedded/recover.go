package embedded

import (
	"bytes"
	"context"
	"errors"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
)

// Recover implements [keelwright.Store]. It never waits for a Prepare: one that is running
// finds the veto when its handler returns.
func (db *DB) Recover(_ context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	state, err := db.state(part)
	switch {
	case err != nil:
		return keelwright.Record{}, err
	case state == keelwright.PartHeld:
		tx := db.held.Get(part)
		if raised := tx.register.Raise(raise); raised != tx.register {
			db.append(appendRegister(appendPart([]byte{recordRegister}, part), raised))
			db.setRegister(tx, raised)
		}
		return keelwright.Record{State: state, Roster: bytes.Clone(tx.roster()), Register: tx.register}, nil
	case state == unknown:
		db.scratch = appendPart(append(db.scratch[:0], recordVeto), part)
		db.append(db.scratch)
		db.fence.add(part, keelwright.PartVetoed)
		state = keelwright.PartVetoed
	}
	return keelwright.Record{State: state}, nil
}

// vetoes implements [service.Vetoes]. The next mark syncs it.
func (db *DB) vetoes(ctx context.Context, tx [protocol.IDBytes]byte, service string, add bool) (bool, error) {
	part := keelwright.Part{Tx: tx, Service: service}
	if add {
		r, err := db.Recover(ctx, part, keelwright.Register{})
		return r.State == keelwright.PartVetoed, err
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	state, err := db.state(part)
	if errors.Is(err, keelwright.ErrForgotten) {
		return false, nil
	}
	return state == keelwright.PartVetoed, err
}

func (db *DB) setRegister(tx *Tx, r keelwright.Register) {
	tx.register = r
	db.pending.set(appendPart([]byte{keyRegister}, tx.part), appendRegister(nil, r))
}

// dropRegister ends the register of a part that has been decided. If an aborted part were prepared
// again it would need its register, so it is vetoed instead, as any later Recover would do.
func (db *DB) dropRegister(outcome byte, tx *Tx) {
	db.pending.delete(appendPart([]byte{keyRegister}, tx.part))
	if outcome == recordAbort {
		db.fence.add(tx.part, keelwright.PartVetoed)
	}
}
