package reserve

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Prepare implements [keelwright.Store]. It runs the handler, and then waits for a batch.
func (s *Store) Prepare(ctx context.Context, req keelwright.Request) error {
	hold := &Hold{program: s.program, service: req.Service}
	refusal := s.handler(ctx, hold, req)
	if refusal == nil {
		refusal = hold.err
	}
	// Even a refusal has to ask, since the part may be held or committed from an earlier attempt.
	o := &op{kind: lookOp, part: req.Part}
	if refusal == nil {
		o.kind, o.roster, o.effects = prepareOp, req.Roster, hold.encode()
	}
	got, err := s.batcher.do(ctx, o)
	switch {
	case err != nil:
		return err
	case got.Is == isHeld, got.Is == isCommitted:
		return nil
	case got.Is == isAbsent:
		return refusal
	}
	return got.err()
}

// Commit implements [keelwright.Store].
func (s *Store) Commit(ctx context.Context, part keelwright.Part) error {
	got, err := s.batcher.do(ctx, &op{kind: commitOp, part: part})
	switch {
	case err != nil:
		return err
	case got.Is == isCommitted, got.Is == isForgotten:
		return nil
	case got.Is == isAbsent, got.Is == isVetoed:
		return keelwright.ErrLost
	}
	return got.err()
}

// Abort implements [keelwright.Store]. It vetoes the part that it discards.
func (s *Store) Abort(ctx context.Context, part keelwright.Part) error {
	got, err := s.batcher.do(ctx, &op{kind: abortOp, part: part})
	if err != nil {
		return err
	}
	return got.err()
}

// Recover implements [keelwright.Store].
func (s *Store) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	if !validText(raise.Promised) || !validText(raise.Accepted) {
		return keelwright.Record{}, errors.New("reserve: a register must be text")
	}
	got, err := s.batcher.do(ctx, &op{kind: recoverOp, part: part, raise: raise})
	switch {
	case err != nil:
		return keelwright.Record{}, err
	case got.Is == isHeld:
		return keelwright.Record{State: keelwright.PartHeld, Roster: got.Roster, Register: keelwright.Register{Promised: got.Promised, Accepted: got.Accepted}}, nil
	case got.Is == isCommitted:
		return keelwright.Record{State: keelwright.PartCommitted}, nil
	case got.Is == isVetoed:
		return keelwright.Record{State: keelwright.PartVetoed}, nil
	case got.Is == isForgotten:
		return keelwright.Record{}, keelwright.ErrForgotten
	}
	return keelwright.Record{}, fmt.Errorf("reserve: the part is %q after it was recovered", got.Is)
}

// Held implements [keelwright.Store]. It lists the parts of every replica.
func (s *Store) Held(ctx context.Context) ([]keelwright.Part, error) {
	got, err := s.batcher.do(ctx, &op{kind: listOp})
	var held []keelwright.Part
	for _, key := range got.Parts {
		held = append(held, sqlstore.Part(key))
	}
	return held, err
}

// Forget implements [keelwright.Store].
func (s *Store) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	if _, err := s.batcher.do(ctx, &op{kind: forgetOp, floors: floors}); err != nil {
		return err
	}
	s.janitor.noteFloors(floors)
	return nil
}
