// Safety: a mistake in this file can give a wrong answer.

package lost

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/loss"
)

// If every service has lost its part, as after a restore of all to one pause, a transaction can be given up. Its key is then free,
// and its caller may send it again. That must never happen while some service has the work, or may still get it by a repair.

// MayBeUndone returns one of some parts that has a key, and that all its other services have been restored and lack too.
func (o *Operator) MayBeUndone(ctx context.Context, store string, parts []loss.Part) (_ keelwright.ID, found bool) {
	restored := map[string]bool{}
	has := func(other string, id keelwright.ID) bool {
		if is, known := restored[other]; other == store || known && !is {
			return other != store
		}
		a, err := o.ask(ctx, other, loss.Question{Verb: loss.Sift, IDs: []keelwright.ID{id}})
		restored[other] = err == nil && a.Restore.At > 0
		return !restored[other] || len(a.Findings) != 1 || a.Findings[0] == loss.Has
	}
	for _, p := range parts {
		if len(p.Key) > 0 && len(p.Services) > 1 && !slices.ContainsFunc(p.Services, func(other string) bool { return has(other, p.ID) }) {
			return p.ID, true
		}
	}
	return keelwright.ID{}, false
}

// Undo gives up some parts of a list, in every service that has lost one. It changes nothing unless each has them listed as lost.
func (o *Operator) Undo(ctx context.Context, l *List, parts []loss.Part) error {
	lists, err := o.listsOf(ctx, l, parts)
	if err != nil {
		return err
	}
	return o.undo(ctx, lists, parts)
}

// listsOf returns a list, and those of some parts' other services.
func (o *Operator) listsOf(ctx context.Context, l *List, parts []loss.Part) (_ map[string]*List, err error) {
	lists := map[string]*List{l.Store: l}
	for _, p := range parts {
		for _, store := range p.Services {
			if lists[store] != nil {
				continue
			} else if lists[store], err = o.list(ctx, store); err != nil {
				return nil, err
			}
		}
	}
	return lists, nil
}

func (o *Operator) undo(ctx context.Context, lists map[string]*List, parts []loss.Part) error {
	first, last := map[string][]keelwright.ID{}, map[string][]keelwright.ID{}
	for _, p := range parts {
		for _, store := range p.Services {
			if store == p.KeyService {
				last[store] = append(last[store], p.ID)
			} else {
				first[store] = append(first[store], p.ID)
			}
		}
	}
	rounds := []map[string][]keelwright.ID{first, last} // a key is free only once no repair can commit anywhere
	for _, round := range rounds {
		for store, ids := range round {
			if err := lists[store].checkStates(ids, loss.Lost, loss.WasUndone); err != nil {
				return fmt.Errorf("nothing was undone: %w", err)
			}
		}
	}
	for _, round := range rounds {
		for _, store := range slices.Sorted(maps.Keys(round)) {
			for some := range slices.Chunk(round[store], loss.MaxParts) {
				if _, err := o.ask(ctx, store, loss.Question{Verb: loss.Undo, At: lists[store].restore.At, IDs: some}); err != nil {
					return err
				}
			}
			if _, err := o.read(ctx, lists[store]); err != nil {
				return err
			} else if err := lists[store].checkStates(round[store], loss.WasUndone); err != nil {
				return fmt.Errorf("a repair has come in between, so its key stays taken, and any other service's part must be mended by hand: %w", err)
			}
		}
	}
	return nil
}

// undoAgain is for a store that a second restore has taken back to before a part was undone. The acceptors still call that
// transaction committed, so it is listed again, and only the other services remember. It was given up for good if the key's store
// says so, which is told last, or else if all the others do. The word of any one shows that it can never be whole, so it is
// then undone everywhere.
func (o *Operator) undoAgain(ctx context.Context, l *List) error {
	undone := map[string]map[keelwright.ID]bool{}
	undoneAt := func(store string, id keelwright.ID) bool {
		if undone[store] == nil {
			undone[store] = map[keelwright.ID]bool{}
			other := &List{Store: store}
			err := o.describe(ctx, other)
			if err == nil && other.restore.At > 0 {
				_, err = o.read(ctx, other)
			}
			if err != nil && o.Progress != nil {
				o.Progress(fmt.Sprintf("If you have ever settled a transaction as undone, run this again before any repair, since %v.", err))
			}
			for _, p := range other.Parts {
				undone[store][p.ID] = p.State == loss.WasUndone
			}
		}
		return undone[store][id]
	}
	var ids []keelwright.ID
	var halfUndone []loss.Part
	for _, p := range l.Left() {
		witnesses := slices.DeleteFunc(slices.Clone(p.Services), func(store string) bool { return store == l.Store })
		if !l.Kept || !slices.ContainsFunc(witnesses, func(store string) bool { return undoneAt(store, p.ID) }) {
			continue
		}
		if slices.Contains(witnesses, p.KeyService) {
			witnesses = []string{p.KeyService}
		}
		if slices.ContainsFunc(witnesses, func(store string) bool { return !undoneAt(store, p.ID) }) {
			halfUndone = append(halfUndone, p)
		} else {
			ids = append(ids, p.ID)
		}
	}
	if err := o.finishUndoing(ctx, l, halfUndone); err != nil || ids == nil {
		return err
	}
	for some := range slices.Chunk(ids, loss.MaxParts) {
		if _, err := o.ask(ctx, l.Store, loss.Question{Verb: loss.Undo, At: l.restore.At, IDs: some}); err != nil {
			return err
		}
	}
	_, err := o.read(ctx, l)
	return err
}

// finishUndoing takes parts that some service has undone. It fails if another cannot be asked, so that no list offers them for repair.
// One that another has the work of, or that is gone for good, is left to the operator, since its key must not be freed.
func (o *Operator) finishUndoing(ctx context.Context, l *List, parts []loss.Part) error {
	leaveOut := func(why func(loss.Part, string) error) {
		parts = slices.DeleteFunc(parts, func(p loss.Part) bool {
			return slices.ContainsFunc(p.Services, func(store string) bool {
				err := why(p, store)
				if err != nil && o.Progress != nil {
					o.Progress(fmt.Sprintf("Do not repair %v, which another service has undone. Mend it by hand and settle it, since %v.", p.ID, err))
				}
				return err != nil
			})
		})
	}
	leaveOut(func(_ loss.Part, store string) error {
		if slices.Contains(o.Without, store) {
			return fmt.Errorf("%s is gone", store)
		}
		return nil
	})
	lists, err := o.listsOf(ctx, l, parts)
	if err != nil {
		return fmt.Errorf("repair nothing yet, since %v was undone and must be undone again in all its services: %w", parts[0].ID, err)
	}
	leaveOut(func(p loss.Part, store string) error {
		return lists[store].checkStates([]keelwright.ID{p.ID}, loss.Lost, loss.WasUndone)
	})
	return o.undo(ctx, lists, parts)
}

func (l *List) checkStates(ids []keelwright.ID, allowed ...loss.State) error {
	states := map[keelwright.ID]loss.State{}
	for _, p := range l.Parts {
		states[p.ID] = p.State
	}
	for _, id := range ids {
		if !l.Kept {
			return fmt.Errorf("the store of %s cannot keep a list", l.Store)
		} else if states[id] == "" {
			return fmt.Errorf("%s has not listed %v as lost", l.Store, id)
		} else if !slices.Contains(allowed, states[id]) {
			return fmt.Errorf("the part of %s in %v is %s", l.Store, id, states[id])
		}
	}
	return nil
}
