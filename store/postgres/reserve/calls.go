package reserve

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Prepare implements [keelwright.Store]. It runs the handler, and then waits for a batch.
func (s *Store) Prepare(ctx context.Context, req keelwright.Request) error {
	return s.do(s.plan(ctx, req))
}

// StartPrepare implements [keelwright.AsyncStore].
func (s *Store) StartPrepare(ctx context.Context, req keelwright.Request, done func(error)) {
	o := s.plan(ctx, req)
	o.done = done
	s.batcher.start(o)
}

// plan runs the handler. Even a refusal has to ask the server, since the part may be held or committed from an earlier attempt.
func (s *Store) plan(ctx context.Context, req keelwright.Request) *op {
	hold, err := s.handle(ctx, req)
	if err != nil {
		return &op{ctx: ctx, kind: refuseOp, part: req.Part, refusal: err}
	}
	return &op{ctx: ctx, kind: prepareOp, part: req.Part, reservation: hold.encode(req.Roster)}
}

func (s *Store) handle(ctx context.Context, req keelwright.Request) (*Hold, error) {
	if s.program.refusal != nil {
		return nil, s.program.refusal
	}
	hold := newHold(s.program, req.Service)
	if err := s.handler(ctx, hold, req); err != nil {
		return nil, err
	}
	return hold, hold.err
}

// Commit implements [keelwright.Store].
func (s *Store) Commit(ctx context.Context, part keelwright.Part) error {
	return s.do(&op{ctx: ctx, kind: commitOp, part: part})
}

// StartCommit implements [keelwright.AsyncStore].
func (s *Store) StartCommit(ctx context.Context, part keelwright.Part, done func(error)) {
	s.batcher.start(&op{ctx: ctx, kind: commitOp, part: part, done: done})
}

// Abort implements [keelwright.Store]. It vetoes the part that it discards.
func (s *Store) Abort(ctx context.Context, part keelwright.Part) error {
	return s.do(&op{ctx: ctx, kind: abortOp, part: part})
}

// StartAbort implements [keelwright.AsyncStore].
func (s *Store) StartAbort(ctx context.Context, part keelwright.Part, done func(error)) {
	s.batcher.start(&op{ctx: ctx, kind: abortOp, part: part, done: done})
}

// Recover implements [keelwright.Store].
func (s *Store) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (keelwright.Record, error) {
	if !validText(raise.Promised) || !validText(raise.Accepted) {
		return keelwright.Record{}, errors.New("reserve: a register must be text")
	}
	o := &op{ctx: ctx, kind: recoverOp, part: part, raise: raise}
	if err := s.do(o); err != nil {
		return keelwright.Record{}, err
	}
	switch o.answer.Is {
	case isHeld:
		register, roster := splitDetails(o.reservation.details)
		return keelwright.Record{State: keelwright.PartHeld, Roster: slices.Clone(roster), Register: register}, nil
	case isCommitted:
		return keelwright.Record{State: keelwright.PartCommitted}, nil
	}
	return keelwright.Record{State: keelwright.PartVetoed}, nil
}

// do waits for an op. If its context ends first, it may or may not take effect.
func (s *Store) do(o *op) error { return await(o.ctx, s.begin(o)) }

func (s *Store) begin(o *op) <-chan error {
	result := make(chan error, 1)
	o.done = func(err error) { result <- err }
	s.batcher.start(o)
	return result
}

func await(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Held implements [keelwright.Store]. It lists the parts of every replica.
func (s *Store) Held(ctx context.Context) ([]keelwright.Part, error) {
	o := &op{ctx: ctx, kind: listOp}
	if err := s.do(o); err != nil {
		return nil, err
	}
	return o.held, nil
}

// Confirm implements [keelwright.Store]. A vote of no only looks at its part, and so serves for this too.
func (s *Store) Confirm(ctx context.Context, part keelwright.Part) error {
	o := &op{ctx: ctx, kind: refuseOp, part: part, refusal: keelwright.ErrLost}
	switch err := s.do(o); {
	case errors.Is(err, keelwright.ErrVetoed):
		return keelwright.ErrLost
	case errors.Is(err, keelwright.ErrForgotten):
		return sqlstore.ConfirmByReceipt(s.findCommit(ctx, part))
	case err != nil:
		return err
	case o.answer.Is == isHeld:
		return keelwright.ErrConflict
	}
	return nil
}

// findCommit looks for a part that the mirror has forgotten. One snapshot has either its receipt or its row of the log.
func (s *Store) findCommit(ctx context.Context, part keelwright.Part) (found bool, err error) {
	receipt, first, last := sqlstore.Receipt(part)
	err = s.history.QueryRowContext(ctx, fmt.Sprintf(`SELECT EXISTS (SELECT FROM %[1]s.keelwright_claim WHERE %[2]s)
		OR EXISTS (SELECT FROM %[1]s.keelwright_log WHERE $4::bytea = ANY (committed))`, s.program.schema, sqlstore.HasReceipt),
		receipt, first, last, sqlstore.Key(part)).Scan(&found)
	return found, err
}

// Forget implements [keelwright.Store].
func (s *Store) Forget(ctx context.Context, floors []keelwright.Epoch) error {
	if err := s.do(&op{ctx: ctx, kind: forgetOp, floors: slices.Clone(floors)}); err != nil {
		return err
	}
	s.janitor.summon()
	return nil
}
