package reshard

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/shard/routes"
)

const (
	// drainLimit is how long slots stay closed for work that does not end, before they are reopened for a while.
	drainLimit = time.Second
	// A page of smallPageBytes costs about as much as an empty one.
	smallPageBytes = 4 << 10
	// transactionLimit bounds the wait for a shard that has died after voting.
	transactionLimit = 5 * time.Second
)

// move takes slots to another shard. It returns how long they were closed, and how much of that went on
// pages that were not small, which is what a smaller move would save.
func (m *Mover) move(ctx context.Context, move shard.Move) (closed, copying time.Duration, err error) {
	head := shard.Head{Range: move.Range, Move: rand.Uint64(), Owner: uint16(move.To)}
	head.Tenure, head.Previous, head.Generation = move.Tenure, move.Previous, move.Generation
	if _, err := m.commit(ctx, move.To, shard.Receive, head, nil); err != nil {
		return 0, 0, err
	}
	defer func() {
		// If the switch has committed or still may, the source refuses this. The next survey shows what is left to do.
		if err != nil {
			_, _ = m.commit(context.WithoutCancel(ctx), move.From, shard.Reopen, head, nil)
		}
	}()
	began := time.Now()
	if _, err := m.commit(ctx, move.From, shard.Close, head, nil); err != nil {
		return 0, 0, err
	}
	if err := m.drain(ctx, move.From, head); err != nil {
		return 0, 0, err
	}
	for cursor := []byte(nil); head.Position == 0 || len(cursor) > 0; head.Position++ {
		pageBegan, size := time.Now(), 0
		if cursor, size, err = m.copyPage(ctx, move, head, cursor); err != nil {
			return 0, 0, err
		}
		if size > smallPageBytes {
			copying += time.Since(pageBegan)
		}
	}
	err = m.transact(ctx, func(ctx context.Context) error {
		digest, err := m.order(ctx, move.From, shard.Give, head, nil)
		if err == nil {
			_, err = m.order(ctx, move.To, shard.Take, head, digest)
		}
		return err
	})
	return time.Since(began), copying, err
}

func (m *Mover) drain(ctx context.Context, source int, head shard.Head) error {
	for began := time.Now(); ; sleep(ctx, routes.MovePoll) {
		if _, err := m.commit(ctx, source, shard.Drain, head, nil); !errors.Is(err, keelwright.ErrConflict) {
			return err
		} else if time.Since(began) > drainLimit {
			return m.unended(source, head.Range)
		}
	}
}

func (m *Mover) unended(n int, slots shard.Range) error {
	return fmt.Errorf("%s has a transaction in %v that has not ended; see `keelwright pending`", m.name(n), slots)
}

// copyPage returns the cursor for the next page, and this one's size.
func (m *Mover) copyPage(ctx context.Context, move shard.Move, head shard.Head, cursor []byte) ([]byte, int, error) {
	var page []byte
	err := m.transact(ctx, func(ctx context.Context) error {
		for page, head.More = nil, true; head.More; {
			head.Offset = uint32(len(page))
			piece, err := m.order(ctx, move.From, shard.Export, head, cursor)
			if err != nil {
				return err
			}
			page, head.More = append(page, piece...), len(piece) == shard.PieceBytes
			if _, err := m.order(ctx, move.To, shard.Import, head, piece); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	decoded, err := shard.DecodePage(page)
	return decoded.Next, len(page), err
}

// carryOut does a task, and deletes the rows that it has disowned.
func (m *Mover) carryOut(ctx context.Context, task shard.Task) error {
	if task.Op != shard.Reopen {
		task.Move = rand.Uint64()
	}
	task.Discard = m.Discard
	if _, err := m.commit(ctx, task.Shard, task.Op, task.Head, nil); err != nil || task.Op != shard.Disown {
		return err
	}
	return m.drop(ctx, task)
}

// drop deletes disowned rows. If that takes too long, it does half of the slots at a time.
func (m *Mover) drop(ctx context.Context, task shard.Task) (err error) {
	var cursor []byte
	var began time.Time
	for more := true; more && err == nil; more = len(cursor) > 0 {
		began = time.Now()
		cursor, err = m.commit(ctx, task.Shard, shard.Drop, task.Head, cursor)
	}
	switch slow := time.Since(began) >= keelwright.Lease; {
	case err == nil || errors.As(err, new(final)):
	case slow && task.Len() > 1:
		lower, upper := task, task
		upper.First += shard.Slot(task.Len() / 2)
		lower.Last = upper.First - 1
		if err = m.drop(ctx, lower); err == nil {
			err = m.drop(ctx, upper)
		}
	case slow:
		return fmt.Errorf("%s did not delete its leftover rows of slot %d within %v: %w", m.name(task.Shard), task.First, keelwright.Lease, err)
	case errors.Is(err, keelwright.ErrConflict):
		return m.unended(task.Shard, task.Range)
	}
	return err
}

// commit makes a transaction of one order.
func (m *Mover) commit(ctx context.Context, n int, op shard.Op, head shard.Head, data []byte) (result []byte, err error) {
	err = m.transact(ctx, func(ctx context.Context) (err error) {
		result, err = m.order(ctx, n, op, head, data)
		return err
	})
	return result, err
}

func (m *Mover) order(ctx context.Context, n int, op shard.Op, head shard.Head, data []byte) ([]byte, error) {
	head.Op = op
	step := m.Step
	if step == nil {
		step = keelwright.Step
	}
	return step(scope.WithSlot(ctx, shard.Control), m.name(n), shard.Order{Head: head, Data: data}.Encode())
}

func (m *Mover) transact(ctx context.Context, f func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(keelwright.Outside(ctx), transactionLimit)
	defer cancel()
	_, err := m.Client.Run(ctx, f, keelwright.ReadYourWrites())
	if e, ok := err.(*keelwright.AbortedError); ok && e.Cause == keelwright.CauseDeclined && !overtaken(err) {
		if e.Reason == shard.ErrUnpublished.Error() {
			return fmt.Errorf("%s: %w", e.Service, shard.ErrUnpublished)
		}
		return final{fmt.Errorf("%s refused: %s", e.Service, printable.String(e.Reason))}
	}
	return err
}

func overtaken(err error) bool {
	e, ok := err.(*keelwright.AbortedError)
	return ok && e.Reason == shard.ErrOvertaken.Error()
}
