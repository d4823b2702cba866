// Safety: a mistake in this file can give a wrong answer.

package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard"
)

// This file keeps writes from a table until it has its guard. A migration may add or rebuild one at any time.

// guardWait is long enough for an order to see that the guard is there, as it usually is.
const guardWait = time.Second

var errGuarding = errors.New("it is waiting for the transactions that use its tables, so that it can guard them")

func (s *Shard) guardRows(wait time.Duration) error {
	return s.guarding.attempt(s, func(ctx context.Context) error {
		err := s.store.GuardRows(ctx, s.name)
		if declined, is := errors.AsType[api.Declined](err); is && !errors.As(err, new(shard.NothingToGuard)) {
			s.cannotGuard.Store(&declined)
		} else {
			s.cannotGuard.Store(nil)
		}
		return err
	}, wait, errGuarding)
}

// guardNewTable returns errGuarding if it has found a table to guard. It should then be called again.
func (s *Shard) guardNewTable(ctx context.Context) error {
	store, isOpen := s.store.(shard.OpenStore)
	if !isOpen {
		return nil
	}
	table, err := store.FindUnguarded(ctx)
	if table == "" || err != nil {
		return err
	}
	failure := s.guardRows(guardWait)
	if table, err = store.FindUnguarded(ctx); table == "" || err != nil {
		return err
	} else if errors.Is(failure, api.ErrDeclined) && !errors.As(failure, new(shard.NothingToGuard)) {
		return failure
	}
	return errGuarding // the attempt may be older than the table, or have met another replica's
}

// checkGuarded comes just before work is prepared.
func (s *Shard) checkGuarded(ctx context.Context, work func() (api.Work, error)) error {
	if _, isOpen := s.store.(shard.OpenStore); !isOpen {
		return nil
	}
	open, err := work()
	if err != nil {
		return err
	}
	tx, err := slotsOf(open)
	if guarded, is := tx.(shard.Guarded); is {
		return guarded.CheckGuarded(ctx)
	}
	return err
}

// ExplainVote takes the error of a prepare. If that was for want of a guard, it has one added for the next try.
func (s *Shard) ExplainVote(err error) error {
	if s == nil || !errors.As(err, new(shard.Unguarded)) {
		return err
	}
	s.wakeKeeper()
	if why := s.cannotGuard.Load(); why != nil {
		return fmt.Errorf("the shard takes no write to a new table: %s", string(*why))
	}
	return fmt.Errorf("%w: %w", api.ErrConflict, err)
}

var errUnguarded = errors.New("the statement was not sent, since this shard cannot refuse the other shards' rows " +
	"until its tables are guarded")

// AwaitGuard comes before a statement outside any transaction, and waits until the tables are guarded. It must follow
// the admission, or a store that was given a shard's name by mistake would be left with guards that stop its writers.
func (s *Shard) AwaitGuard(ctx context.Context) error {
	if s == nil {
		return nil
	}
	for giveUp := time.After(newShardWait); ; {
		switch err := s.guardNewTable(ctx); {
		case err == nil:
			return nil
		case err != errGuarding:
			return fmt.Errorf("%w: %v", errUnguarded, err) // not wrapped, or a handler that returned it would decline
		}
		select {
		case <-ctx.Done():
			return errors.Join(errUnguarded, ctx.Err())
		case <-s.server.Stopped():
			return errors.Join(errUnguarded, s.server.Wait())
		case <-giveUp:
			return errUnguarded
		case <-time.After(10 * time.Millisecond):
		}
	}
}
