// Safety: a mistake in this file can give a wrong answer.

package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard"
)

// This file has the changes that a shard makes to its records without an order.

const (
	// keepInterval is how often a shard reads its records, and how long it waits to change one.
	keepInterval = 2 * time.Second
	// abandonedAfter is how long a move may stand still before its source reopens the slots. It outlasts any transaction of a move.
	abandonedAfter = 10 * time.Second
)

// A slotKeeper remembers what one round of KeepSlots leaves for the next.
type slotKeeper struct {
	*Shard
	warned      string // the latest warning
	serves      bool   // it has slots, and none is in doubt. Any other shard is not ready until it refuses every write
	closedSince map[shard.Record]time.Time
}

// KeepSlots runs until its context ends. It never stops looking, since a restored part that commits late can open a slot in an old tenure.
func (s *Shard) KeepSlots(ctx context.Context) {
	for k := (slotKeeper{Shard: s}); ; {
		select {
		case <-ctx.Done():
			return
		case <-k.risen:
		case <-time.After(keepInterval):
		}
		if k.tenure.Load() == 0 {
			if k.isNew {
				_ = k.guardRows(guardWait) // for a table that has been made since. The first round reports a failure
			}
			continue
		}
		err := s.server.Guard(func() error { return k.round(ctx) })
		if err == nil {
			k.warned = ""
		} else if ctx.Err() == nil && err.Error() != k.warned {
			k.warned = err.Error()
			s.logger.Warn("the shard could not update its slots, or guard their rows; trying again", "err", err)
		}
		if (err == nil || k.serves || errors.As(err, new(shard.NothingToGuard))) && !k.kept.Swap(true) {
			s.server.Wake() // in which it may say that it is ready
		}
	}
}

// IsKept reports whether the participant may say that it is ready, and so that other writers may use a restored store.
func (s *Shard) IsKept() bool { return s == nil || s.kept.Load() }

// newShardWait is how long a statement waits for a new shard's guard.
const newShardWait = 10 * time.Second

// GuardIfNew comes before the participant starts, so that the program's other connections cannot write to a new shard. It passes over a store that has
// been used: if that was given a shard's name by mistake, and is refused, it must not be left with guards that stop all its writers.
func (s *Shard) GuardIfNew(ctx context.Context) (err error) {
	if s == nil || s.initial.Shard == 0 {
		return nil
	}
	store, isOpen := s.store.(shard.OpenStore)
	if !isOpen {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, newShardWait)
	defer cancel()
	if s.isSurelyOld(ctx, store) {
		return nil
	}
	attempt := func() error {
		if had, err := s.hasHadSlot(ctx); had || err != nil {
			return err
		}
		if !s.isNew { // a replica may since have asked for the identity
			if unused, err := store.IsUnused(ctx); !unused || err != nil {
				return err
			}
			s.isNew = true
		}
		// The first look leaves a store that was given by mistake unchanged. The second follows the last
		// unguarded write.
		if err := checkNoRows(ctx, store); err != nil {
			return err
		} else if err := s.store.InitSlots(ctx, s.name, s.initial.Initial().Encode()); err != nil {
			return err
		} else if err := s.store.GuardRows(ctx, s.name); err != nil && !errors.As(err, new(shard.NothingToGuard)) {
			return err
		}
		return checkNoRows(ctx, store)
	}
	for range newShardAttempts {
		if err = attempt(); err == nil || errors.Is(err, api.ErrWrongStore) {
			return err
		}
	}
	return fmt.Errorf("the shard was not started, since it may be new, and could not refuse the other shards' rows: %v", err)
}

// checkNoRows fails for a row that was written before the shard's first start, and that no caller would ever find.
func checkNoRows(ctx context.Context, store shard.OpenStore) error {
	row, err := store.FindRow(ctx)
	if row == "" {
		return err
	}
	return fmt.Errorf("%w: a new shard starts only on empty tables, and this one has %s. "+
		"Write any such row that you need at its key's owner, and truncate the table", api.ErrWrongStore, row)
}

// isSurelyOld does not wait long for the slots, since maintenance of their table may be waiting for a part that this shard holds.
func (s *Shard) isSurelyOld(ctx context.Context, store shard.OpenStore) bool {
	soon, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if had, err := s.hasHadSlot(soon); err == nil {
		return had
	}
	unused, err := store.IsUnused(ctx)
	return !unused && err == nil
}

// newShardAttempts allows for replicas that add the same guard together.
const newShardAttempts = 5

// hasHadSlot implies that the tables have been guarded, since no slot moves to a shard that is not.
func (s *Shard) hasHadSlot(ctx context.Context) (bool, error) {
	records, err := s.store.ReadSlots(ctx)
	return slices.ContainsFunc(records, func(record []byte) bool {
		r, _ := shard.DecodeRecord(record)
		return r.Generation > 0
	}), err
}

func (k *slotKeeper) round(ctx context.Context) error {
	tenure, closed, servesAll := k.tenure.Load(), map[shard.Record]time.Time{}, true
	inDoubt, ownsAny := false, false
	err := k.rewrite(ctx, func(r shard.Record) (shard.Phase, bool) {
		// A later tenure means that this process is the one which is behind.
		restored := r.Phase.Owned() && r.Tenure < tenure
		inDoubt = inDoubt || restored || r.Phase == shard.Doubted
		ownsAny = ownsAny || r.Phase.Owned()
		servesAll = servesAll && r.Phase == shard.Open && !restored
		if restored || r.Phase != shard.Closed && r.Phase != shard.Drained {
			return shard.Doubted, restored
		}
		// This is the order Reopen, which is safe at any time: a prepared switch holds the record locked, and then changes it.
		if closed[r] = k.closedSince[r]; closed[r].IsZero() {
			closed[r] = time.Now()
		}
		return shard.Open, time.Since(closed[r]) >= abandonedAfter
	})
	k.inDoubt.Store(inDoubt) // before the wait for the guard, so that operators see it meanwhile
	k.serves = ownsAny && !inDoubt
	// Until a slot has moved or is in doubt there is nothing to refuse, and a guard may make the service's work wait.
	if k.closedSince = closed; servesAll {
		return err
	}
	// A migration may add or rebuild a table at any time. The store gives up long before this wait ends.
	return errors.Join(err, k.renewStamp(ctx), k.guardRows(time.Minute))
}

// rewrite gives records other phases, outside any transaction. One that has changed since it was read is left alone.
func (s *Shard) rewrite(ctx context.Context, phaseFor func(shard.Record) (_ shard.Phase, wanted bool)) error {
	records, failed := s.store.ReadSlots(ctx)
	for first, end := 0, 0; first < len(records); first = end {
		for end < len(records) && bytes.Equal(records[first], records[end]) {
			end++
		}
		r, err := s.decode(records[first])
		if err != nil {
			return err
		}
		if phase, wanted := phaseFor(r); wanted && phase != r.Phase {
			r.Phase = phase
			ctx, cancel := context.WithTimeout(ctx, keepInterval)
			failed = errors.Join(failed, s.store.SwapSlots(ctx, shard.Range{First: shard.Slot(first + 1), Last: shard.Slot(end)}, records[first], r.Encode()))
			cancel()
		}
	}
	return failed
}
