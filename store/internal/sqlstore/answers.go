package sqlstore

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
)

// ErrInspect is an attempt's report that only an inspection can give the vote. Usually the part's
// fence row was taken or the part is below the floor, and so the handler did not run.
var ErrInspect = errors.New("the vote depends on an inspection")

var (
	errBusy      = fmt.Errorf("%w: another attempt at this part is in progress", keelwright.ErrConflict)
	errStillHeld = errors.New("the part is still held")

	// ErrUnlisted is Commit's answer for a part that stays [Busy].
	ErrUnlisted = errors.New("the part is not committed, yet the server does not list it as prepared")
)

// persist repeats a step while the part is busy, to give another attempt a moment to prepare or give up.
func persist(ctx context.Context, step func() error) error {
	for try := 1; ; try++ {
		if err := step(); !errors.Is(err, errBusy) || try == busyTries {
			return err
		}
		if err := Sleep(ctx, busyPause); err != nil {
			return err
		}
	}
}

// Prepare makes an attempt. Another attempt's success is as good as our own. If another
// is still at work we vote no, which is always safe, whatever that goes on to vote.
func (in *Inspector) Prepare(ctx context.Context, part keelwright.Part, attempt func() error) error {
	return persist(ctx, func() error {
		if err := attempt(); !errors.Is(err, ErrInspect) {
			return err
		}
		switch found, err := in.Ask(ctx, Question{Part: part}); {
		case err != nil, found.State == Held && !found.Unchecked, found.State == Committed:
			return err
		case found.State == Forgotten:
			return keelwright.ErrForgotten
		case found.State == Vetoed:
			return keelwright.ErrVetoed
		}
		return errBusy
	})
}

// Recover is the store's method of that name.
func (in *Inspector) Recover(ctx context.Context, part keelwright.Part, raise keelwright.Register) (record keelwright.Record, err error) {
	err = persist(ctx, func() error {
		switch found, err := in.Ask(ctx, Question{Part: part, Veto: true, Raise: raise}); {
		case err != nil:
			return err
		case found.heldAt(raise):
			record = keelwright.Record{State: keelwright.PartHeld, Roster: found.Roster, Register: found.Register}
		case found.State == Committed:
			record.State = keelwright.PartCommitted
		case found.State == Vetoed:
			record.State = keelwright.PartVetoed
			in.noteVeto(part)
		case found.State == Forgotten:
			return keelwright.ErrForgotten
		default:
			return errBusy
		}
		return nil
	})
	return record, err
}

// heldAt reports whether Recover may say that a part is held. Its register is lower if it was prepared after the raise.
func (f Finding) heldAt(raise keelwright.Register) bool {
	return f.State == Held && !f.Unchecked && f.Register.Raise(raise) == f.Register
}

// RecoverOrFindHeld is Recover, for a store that can also find a held part without reading the fence. An inspection may
// be queued behind a statement such as VACUUM FULL, which waits for this very part, whose outcome waits for the answer.
// A part that is just committing may then be called held, as it would have been a moment sooner.
func (in *Inspector) RecoverOrFindHeld(ctx context.Context, part keelwright.Part, raise keelwright.Register,
	findHeld func(context.Context, Question) (Finding, error)) (keelwright.Record, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	held := make(chan Finding, 1)
	defer whileSlow(func() {
		if found, err := findHeld(ctx, Question{Part: part, Raise: raise}); err == nil && found.heldAt(raise) && ctx.Err() == nil {
			held <- found
			cancel()
		}
	})()
	record, err := in.Recover(ctx, part, raise)
	if err != nil && len(held) > 0 {
		found := <-held
		return keelwright.Record{State: keelwright.PartHeld, Roster: found.Roster, Register: found.Register}, nil
	}
	return record, err
}

// askOrEnd waits for an inspection of a part whose outcome is known. That reads the store's tables, so it may be
// queued behind a statement such as VACUUM FULL, which waits for this very part. So if it is slow, the
// part is ended by the name in the server's own list. The finding may then be out of date, and say [Held].
func (in *Inspector) askOrEnd(ctx context.Context, part keelwright.Part, find func() (string, error), end func(string) error) (Finding, error) {
	var ending sync.Mutex
	var answered bool
	defer whileSlow(func() {
		ending.Lock()
		defer ending.Unlock()
		if answered {
			return
		}
		if name, err := find(); err == nil && name != "" {
			_ = end(name) // only an inspection is believed
		}
	})()
	found, err := in.Ask(ctx, Question{Part: part})
	ending.Lock() // the caller may end the part next
	defer ending.Unlock()
	answered = true
	return found, err
}

// Confirm is the store's method of that name. A receipt is written before its fence row goes, so it is looked for afterwards.
func (in *Inspector) Confirm(ctx context.Context, part keelwright.Part, findReceipt func(context.Context, keelwright.Part) (bool, error)) error {
	switch found, err := in.Ask(ctx, Question{Part: part}); {
	case err != nil, found.State == Committed:
		return err
	case found.State == Forgotten:
		select {
		case in.receiptTurn <- struct{}{}:
			defer func() { <-in.receiptTurn }()
		case <-ctx.Done():
			return ctx.Err()
		}
		return ConfirmByReceipt(findReceipt(ctx, part))
	case found.State == Held, found.State == Busy:
		return keelwright.ErrConflict
	}
	return keelwright.ErrLost
}

// Vetoes implements [service.Vetoes].
func (in *Inspector) Vetoes(ctx context.Context, tx [protocol.IDBytes]byte, service string, add bool) (bool, error) {
	found, err := in.Ask(ctx, Question{Part: keelwright.Part{Tx: tx, Service: service}, Veto: add})
	return found.State == Vetoed, err
}

// Finish commits or aborts a part of which this replica knows nothing for sure. It calls end if the
// part is held, and then believes only a second inspection. The function find returns the name under which the
// server lists the part as prepared, if it does.
func (in *Inspector) Finish(ctx context.Context, part keelwright.Part, commit bool, find func() (name string, _ error), end func(name string) error) error {
	if !commit && in.takeVeto(part) {
		return nil
	}
	err := persist(ctx, func() error {
		found, err := in.askOrEnd(ctx, part, find, end)
		if err == nil && found.State == Held {
			if err = end(found.Name); err == nil {
				found, err = in.Ask(ctx, Question{Part: part})
			}
		}
		switch {
		case err != nil:
			return err
		case found.State == Held:
			return errStillHeld
		case !commit, found.State == Committed, found.State == Forgotten:
			return nil
		case found.State == Busy:
			return errBusy
		}
		return keelwright.ErrLost
	})
	if errors.Is(err, errBusy) {
		return ErrUnlisted
	}
	return err
}

// maxVetoes bounds those that are remembered, since no Abort follows one that was for an inquiry about an
// unknown part.
const maxVetoes = 4096

// noteVeto saves an inspection for the Abort that follows each vote of no. A veto is final, and was durable
// when it was found, so the part is not held and never will be.
func (in *Inspector) noteVeto(part keelwright.Part) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.vetoed == nil || len(in.vetoed) >= maxVetoes {
		in.vetoed = map[keelwright.Part]bool{}
	}
	in.vetoed[part] = true
}

func (in *Inspector) takeVeto(part keelwright.Part) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	defer delete(in.vetoed, part)
	return in.vetoed[part]
}
