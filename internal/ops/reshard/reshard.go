// Package reshard moves slots between a service's shards, for the command `keelwright shard`.
//
// It keeps no state of its own, and safety does not rest on it: the shards check every order against their records.
// So it may be killed at any moment and run again, even beside a copy of itself.
package reshard

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/routes"
)

const (
	// retryAfter is the pause after a failure that may pass, as when a shard is down.
	retryAfter = 250 * time.Millisecond
	// maxYield bounds the further pause of a command that another keeps getting ahead of.
	maxYield = time.Minute
)

// A Mover works on one service.
type Mover struct {
	Client  *keelwright.Client // whose name is [shard.Mover]
	Service string
	Discard bool                             // is the operator's word that rows may be deleted which have no known copy
	Report  func(format string, args ...any) // is told of progress, a line at a time

	// Step, if not nil, takes the place of [keelwright.Step], so that a test can change an order or its answer.
	Step func(ctx context.Context, service string, payload []byte) ([]byte, error)
}

// A final error is one that waiting will not mend.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

func (m *Mover) name(n int) string { return shard.Name(m.Service, n) }

// Survey asks at least so many shards for their tables, and then any that those name. It has an error for each that gives none.
func (m *Mover) Survey(ctx context.Context, shards int) (s shard.Survey, errs []error) {
	for len(s) < shards {
		from := len(s)
		s, errs = append(s, make(shard.Survey, shards-from)...), append(errs, make([]error, shards-from)...)
		var asking sync.WaitGroup
		for n := from; n < shards; n++ {
			asking.Go(func() {
				if s[n], errs[n] = (*client.Client)(m.Client).Conn().Routes.ReadTable(ctx, m.name(n)); errs[n] != nil {
					errs[n] = fmt.Errorf("%s: %w", m.name(n), errs[n])
				}
			})
		}
		asking.Wait()
		for _, t := range s[from:] {
			if t != nil {
				shards = max(shards, t.Shards())
			}
		}
	}
	return s, errs
}

// Exists reports false only if the acceptors know of no such shard.
func (m *Mover) Exists(ctx context.Context, n int) bool {
	_, err := (*client.Client)(m.Client).Conn().Routes.ReadTable(ctx, m.name(n))
	return err != routes.ErrNoShard
}

// persist gives step one survey after another, until it is done.
func (m *Mover) persist(ctx context.Context, shards int, step func(shard.Survey) (done bool, _ error)) error {
	yield := retryAfter
	for said := ""; ctx.Err() == nil; {
		s, errs := m.Survey(ctx, shards)
		if n := slices.IndexFunc(s, func(t *shard.Table) bool { return t != nil && !t.Linked }); n >= 0 {
			return fmt.Errorf("%s runs an earlier release: upgrade every replica of every shard, and run this again",
				m.name(n))
		}
		done, err := false, errors.Join(errs...)
		if err == nil {
			done, err = step(s)
		} else if task, has := s.Reopening(); has && said == "" && m.carryOut(ctx, task) == nil {
			continue // a shard that is down must not keep another's slots closed
		}
		if done || errors.As(err, new(final)) || errors.Is(err, routes.ErrNotSharded) {
			return err
		} else if err == nil || ctx.Err() != nil {
			continue
		}
		if err.Error() != said {
			said = err.Error()
			m.Report("waiting: %s", said)
		}
		if sleep(ctx, retryAfter); overtaken(err) { // each command clears the other's move away, until one waits for longer than a move takes
			yield = min(2*yield, maxYield)
			sleep(ctx, rand.N(yield))
		}
	}
	return fmt.Errorf("stopped before the end; run the command again to go on: %w", ctx.Err())
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// Spread moves slots until each of at least so many shards has an equal share.
func (m *Mover) Spread(ctx context.Context, shards int) error {
	var refusal error
	err := m.spread(ctx, shards, func(move shard.Move) (closed, copying time.Duration, err error) {
		if closed, copying, err = m.move(ctx, move); errors.As(err, new(final)) {
			refusal = err
		}
		return closed, copying, err
	})
	if refusal != nil { // a second round clears its copy away, which would keep the service from being paused
		ctx, cancel := context.WithTimeout(ctx, 2*transactionLimit)
		defer cancel()
		if left := m.spread(ctx, shards, func(shard.Move) (_, _ time.Duration, _ error) { return 0, 0, refusal }); left != nil && left != refusal {
			m.Report("the unfinished copy is left until the next move or repair: %v", left)
		}
	}
	return err
}

func (m *Mover) spread(ctx context.Context, shards int, carry func(shard.Move) (closed, copying time.Duration, _ error)) error {
	batch, random := 1, rand.Uint32() // one number for all its moves keeps the shards' tables short
	return m.persist(ctx, shards, func(s shard.Survey) (bool, error) {
		if task, has := s.Emptied(); has {
			return false, m.tellEmptied(ctx, s, task)
		} else if task, has := s.Reopening(); has {
			return false, m.carryOut(ctx, task)
		}
		open := 0
		for n, t := range s {
			if t.Count(func(e shard.Entry) bool { return e.Doubt }) > 0 {
				return false, final{fmt.Errorf("%s: %w", m.name(n), shard.ErrDoubt)}
			}
			open += t.Count(func(e shard.Entry) bool { return e.Phase == shard.Open })
		}
		if open != shard.Slots {
			return false, fmt.Errorf("%d of %d slots are open; if a shard has been restored, run `keelwright shard repair`", open, shard.Slots)
		}
		if slot := s.Broken(); slot != shard.None {
			return false, fmt.Errorf("the shards disagree on how slot %d was moved: run `keelwright shard repair`", slot)
		}
		if task, has := s.Tidy(); has { // only now, since a leftover may be all that remains of a slot without an owner
			return false, m.carryOut(ctx, task)
		}
		move, left := s.Balance(batch)
		if left == 0 {
			m.Report("%s has %d shards, with an equal share each", m.Service, len(s))
			return true, nil
		}
		move.Generation = shard.Named(move.Generation, random)
		closed, copying, err := carry(move)
		if err != nil {
			batch = max(batch/2, 1) // its pages may have been too much for the store
			return false, err
		}
		m.Report("moved %v from %s to %s, closed for %v; %d to go", move.Range, m.name(move.From), m.name(move.To), closed.Round(time.Millisecond), left-move.Len())
		batch = nextBatch(batch, closed, copying)
		return false, nil
	})
}

// Repair gives every slot to its latest owner, after some of a service's shards have been restored. It must be told
// of them all, since a restored shard may have forgotten those that it gave its slots to.
func (m *Mover) Repair(ctx context.Context, shards int) error {
	var earlier shard.Survey
	warned := map[int]uint64{} // the tenure in which each restored shard was
	return m.persist(ctx, shards, func(s shard.Survey) (bool, error) {
		if earlier == nil && m.Exists(ctx, len(s)) {
			return false, final{fmt.Errorf("%s exists too, or the cluster cannot say. Nothing was changed: give the number of all the shards", m.name(len(s)))}
		}
		tenures := earlier
		if earlier = s; len(tenures) != len(s) {
			return false, nil
		}
		task, has := s.Mend()
		if emptied, untold := s.Emptied(); untold {
			return false, m.tellEmptied(ctx, s, emptied)
		} else if sparing, due := s.Sparing(); due {
			return false, m.keep(ctx, sparing.Shard, sparing.Head)
		} else if has && task.Op == shard.Disown {
			return false, m.endCopy(ctx, s, task)
		} else if !has {
			if d := s.Dispute(); d != tenures.Dispute() {
				return false, nil
			} else if d.Slot.Valid() {
				return false, final{fmt.Errorf("%[1]s serves slot %[2]d, but a restored shard says that it belongs to %[3]s, so each may have commits that the other lacks. "+
					"Such slots were left as they are. To keep the rows of %[1]s, put back the store that the last restore replaced. "+
					"To give them up, start %[1]s in a new generation, as docs/guides/restoring.md says of a store that is not refused. Then run this again", m.name(d.Server), d.Slot, m.name(d.Latest))}
			}
			if task, has = s.Tidy(); !has {
				for _, reminder := range s.Reminders() {
					if err := m.keep(ctx, reminder.Shard, reminder.Head); err != nil {
						return false, err
					}
				}
				m.Report("every slot of %s has one owner", m.Service)
				return true, nil
			}
		}
		if t := s[task.Shard]; task.Op == shard.Settle && warned[task.Shard] != t.Tenure && t.Any(task.Range, func(e shard.Entry) bool { return e.Doubt }) {
			// Until its doubt ends, that keeps it from confirming anything.
			if warning, needed := s.Warning(task.Shard); needed {
				if err := m.keep(ctx, task.Shard, warning.Head); err != nil {
					return false, err
				}
			}
			warned[task.Shard] = t.Tenure
		}
		task.Tenure, task.More = tenures[task.Shard].Tenure, task.Op == shard.Settle && shard.MayHideALoss(task.Generation)
		missed := func(e shard.Entry) bool { return e.Generation != task.Generation }
		if task.Op == shard.Settle && int(task.Owner) == task.Shard && s[task.Shard].Any(task.Range, missed) {
			return false, m.empty(ctx, s, task)
		}
		if err := m.carryOut(ctx, task); err != nil || task.Op != shard.Settle {
			return false, err
		}
		switch name := m.name(task.Shard); {
		case int(task.Owner) != task.Shard:
			m.Report("%s had given %v to %s", name, task.Range, m.name(int(task.Owner)))
		case s[task.Shard].Entries[task.First].Generation == task.Generation:
			m.Report("%s serves %v again", name, task.Range)
		}
		return false, nil
	})
}

// empty opens slots without their rows. Their former owners hear of it first, since until then
// only the slots' want of an owner keeps their receipts from confirming the rows.
func (m *Mover) empty(ctx context.Context, s shard.Survey, task shard.Task) error {
	if err := m.tellFormerOwners(ctx, s, task.Range, task.Shard); err != nil {
		return err
	}
	return m.carryOut(ctx, task)
}

// keep tells a shard that another has lost some slots.
func (m *Mover) keep(ctx context.Context, n int, head shard.Head) error {
	_, err := m.commit(ctx, n, shard.Keep, head, nil)
	return err
}

// tellEmptied names slots that were opened without their rows. Their records say so until it has, so no failure hides them.
func (m *Mover) tellEmptied(ctx context.Context, s shard.Survey, task shard.Task) error {
	m.Report("DATA LOST: %s got %v by a move that it has no record of, as when its backup is older, "+
		"and now serves them without some or all of their rows and keys", m.name(task.Shard), task.Range)
	if err := m.tellFormerOwners(ctx, s, task.Range, task.Shard); err != nil {
		return err
	}
	return m.carryOut(ctx, task)
}

func (m *Mover) tellFormerOwners(ctx context.Context, s shard.Survey, slots shard.Range, owner int) error {
	for n, t := range s {
		if n != owner && t.Any(slots, func(e shard.Entry) bool {
			return e.Phase == shard.Leftover || e.Phase == shard.Absent && e.Generation > 0
		}) {
			if err := m.keep(ctx, n, shard.Head{Range: slots, Move: shard.Emptied}); err != nil {
				return err
			}
		}
	}
	return nil
}

// endCopy disowns a copy that was under way, and leaves its rows until every slot has an owner. If its source has been
// restored, the copy may have rows that the source has lost.
func (m *Mover) endCopy(ctx context.Context, s shard.Survey, task shard.Task) error {
	if slices.ContainsFunc(s, func(t *shard.Table) bool { return t.Any(task.Range, func(e shard.Entry) bool { return e.Doubt }) }) {
		task.Op = shard.Keep
	}
	_, err := m.commit(ctx, task.Shard, task.Op, task.Head, nil)
	return err
}
