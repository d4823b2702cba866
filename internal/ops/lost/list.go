// Safety: a mistake in this file can give a wrong answer.

package lost

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/loss"
)

// A List is what one store has lost in all its restores.
type List struct {
	Store    string
	Restored time.Time // the latest time; zero if it never was
	Parts    []loss.Part
	Gaps     []Gap
	GaveUp   bool // an operator has settled some, so the list may be incomplete for good
	// Kept says that the store has the list. Otherwise it is made anew each time, and no single part can be repaired or settled.
	Kept bool
	// Doubt is what becomes of a key that the store lacks. It is empty if the store keeps no keys.
	Doubt loss.Doubt

	restore loss.Restore
}

// Left returns the parts that are neither repaired nor settled.
func (l *List) Left() []loss.Part {
	return slices.DeleteFunc(slices.Clone(l.Parts), func(p loss.Part) bool { return p.State != loss.Lost })
}

// IsWhole reports whether nothing is left to do.
func (l *List) IsWhole() bool { return len(l.Gaps) == 0 && len(l.Left()) == 0 }

// List returns a store's list. Until that has no gaps, or they are settled, it first searches the acceptors for more.
func (o *Operator) List(ctx context.Context, store string) (*List, error) {
	l, err := o.list(ctx, store)
	if err != nil {
		return l, err
	}
	return l, o.undoAgain(ctx, l)
}

// list asks no other store what has been undone.
func (o *Operator) list(ctx context.Context, store string) (*List, error) {
	l := &List{Store: store}
	if err := o.describe(ctx, l); err != nil || l.restore.At == 0 {
		return l, err
	}
	l.Restored = time.Unix(int64(l.restore.At), 0).UTC()
	pages, err := o.read(ctx, l)
	if err != nil || l.restore.Closed {
		return l, err
	}
	listed := map[keelwright.ID]bool{}
	for _, p := range l.Parts {
		listed[p.ID] = true
	}
	s := &search{Operator: o, store: store, restore: l.restore, listed: listed, save: func(found []loss.Part) (err error) {
		if l.Kept {
			pages, err = o.save(ctx, l, pages, found)
		}
		for _, p := range found {
			p.State = loss.Lost
			l.Parts = append(l.Parts, p)
		}
		return err
	}}
	if err := s.run(ctx); err != nil {
		return l, err
	}
	sortByTime(l.Parts)
	if l.Gaps = s.gaps; len(l.Gaps) == 0 && (l.Kept || len(l.Parts) == 0) {
		err = o.close(ctx, l)
	}
	return l, err
}

func sortByTime(parts []loss.Part) {
	slices.SortStableFunc(parts, func(a, b loss.Part) int { return a.Time.Compare(b.Time) })
}

func (o *Operator) describe(ctx context.Context, l *List) error {
	a, err := o.ask(ctx, l.Store, loss.Question{Verb: loss.Describe})
	if err == nil && l.restore.At != 0 && l.restore.At != a.Restore.At {
		return errors.New("the store of " + l.Store + " has been restored again meanwhile: run the command again")
	} else if err == nil {
		l.Kept, l.GaveUp, l.Doubt, l.restore = a.KeepsList, a.Restore.GaveUp, a.Restore.Doubt, a.Restore
	}
	return err
}

// Keyed returns the parts whose keys the store has lost, or may have.
func (l *List) Keyed() []loss.Part {
	return slices.DeleteFunc(slices.Clone(l.Parts), func(p loss.Part) bool { return p.Client != "" && p.KeyService != l.Store })
}

// read takes each part once, since two commands may have saved it at the same time.
func (o *Operator) read(ctx context.Context, l *List) (pages int, _ error) {
	l.Parts = nil
	for seen := map[keelwright.ID]bool{}; ; pages++ {
		a, err := o.ask(ctx, l.Store, loss.Question{Verb: loss.Read, Page: pages})
		if err != nil || len(a.Parts) == 0 {
			sortByTime(l.Parts)
			return pages, err
		}
		for _, p := range a.Parts {
			if !seen[p.ID] {
				l.Parts, seen[p.ID] = append(l.Parts, p), true
			}
		}
	}
}

func (o *Operator) save(ctx context.Context, l *List, page int, parts []loss.Part) (next int, _ error) {
	for ; len(parts) > 0; page++ {
		n := 0
		for size := 0; n < min(len(parts), loss.MaxParts) && size < loss.MaxPartsBytes; n++ {
			entry, _ := json.Marshal(parts[n]) // only for its size
			size += len(entry)
		}
		if _, err := o.ask(ctx, l.Store, loss.Question{Verb: loss.Save, At: l.restore.At, Page: page, Parts: parts[:n]}); err != nil {
			return page, err
		}
		parts = parts[n:]
	}
	return page, nil
}

func (o *Operator) close(ctx context.Context, l *List) error {
	q := loss.Question{Verb: loss.Close, At: l.restore.At, GiveUp: len(l.Gaps) > 0, NoKeys: !l.restore.Closed && len(l.Keyed()) == 0}
	if _, err := o.ask(ctx, l.Store, q); err != nil {
		return err
	}
	l.Gaps = nil
	return o.describe(ctx, l)
}

// FreeKeys lets a key commit though the list cannot show that the store has not lost it.
func (o *Operator) FreeKeys(ctx context.Context, l *List) error {
	if l.Doubt != loss.Open {
		return nil
	} else if _, err := o.ask(ctx, l.Store, loss.Question{Verb: loss.FreeKeys, At: l.restore.At}); err != nil {
		return err
	}
	return o.describe(ctx, l)
}

// Settle marks some parts of a list as needing no repair.
func (o *Operator) Settle(ctx context.Context, l *List, ids []keelwright.ID) error {
	if !l.Kept && len(ids) > 0 {
		return fmt.Errorf("the store of %s cannot keep a list, so it can be settled only as a whole, with --settle-all", l.Store)
	}
	for some := range slices.Chunk(ids, loss.MaxParts) {
		if _, err := o.ask(ctx, l.Store, loss.Question{Verb: loss.Settle, At: l.restore.At, IDs: some}); err != nil {
			return err
		}
	}
	_, err := o.read(ctx, l)
	return err
}

// SettleGaps gives up looking for more than a list has.
func (o *Operator) SettleGaps(ctx context.Context, l *List) error {
	if len(l.Gaps) == 0 {
		return nil
	} else if !l.Kept && len(l.Parts) > 0 {
		return fmt.Errorf("the store of %s cannot keep a list, so it can be settled only as a whole, with --settle-all", l.Store)
	}
	return o.close(ctx, l)
}

// SettleAll settles every part that is left, and the gaps.
func (o *Operator) SettleAll(ctx context.Context, l *List) error {
	if l.IsWhole() {
		return nil
	}
	var ids []keelwright.ID
	for _, p := range l.Left() {
		ids = append(ids, p.ID)
	}
	if l.Kept {
		if err := o.Settle(ctx, l, ids); err != nil {
			return err
		}
	}
	err := o.close(ctx, l)
	for i := 0; i < len(l.Parts) && !l.Kept && err == nil; i++ {
		l.Parts[i].State = loss.WasSettled
	}
	return err
}
