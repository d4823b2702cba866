// Safety: a mistake in this file can give a wrong answer.

package host

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// A page's cursor begins with one of these.
const (
	rowsCursor = 'r'
	keysCursor = 'k'
)

// Obey carries out an order within some work, and returns the step's result.
func (s *Shard) Obey(ctx context.Context, w *heldWork, work api.Work, client string, data []byte) ([]byte, error) {
	switch {
	case s == nil:
		return nil, api.Declined("the service has no shards: start it with " + shard.Variable + "=1")
	case client != shard.Mover:
		return nil, api.Declined("only the client named " + shard.Mover + " may move slots")
	}
	o, err := shard.DecodeOrder(data)
	if err != nil {
		return nil, api.Declined(err.Error())
	}
	tx, err := slotsOf(work)
	if err != nil {
		return nil, err
	}
	// A table may be made at any time, so this is checked again at the switch.
	if tables, has := tx.(shard.Tables); has && (o.Op == shard.Close || o.Op == shard.Give) {
		if err := tables.CheckDeclared(ctx); err != nil {
			return nil, err
		}
	}
	// A page may be longer than a step can carry, so the work keeps it from one piece to the next.
	switch use := s.useOf(w); o.Op {
	case shard.Close:
		if err := s.unfenced.drain(ctx, s); err != nil {
			return nil, err
		} else if err := awaitEvents(ctx, tx); err != nil { // so that the slots stay open while the relay is behind
			return nil, err
		}
		fallthrough
	case shard.Receive:
		if err := s.guardRows(guardWait); err != nil {
			return nil, err
		}
	case shard.Drain: // a write to a table that is made while every slot is open shares none
		if err := s.guardNewTable(ctx); err != nil {
			return nil, err
		}
	case shard.Settle: // the backup may be from before the first move
		if err := s.unfenced.shutOut(s); err != nil {
			return nil, err
		} else if err := s.noteForsaken(ctx, o.Head); err != nil {
			return nil, err
		}
	case shard.Keep:
		if o.Move == shard.Emptied {
			if err := s.noteEmptied(ctx, o.More); err != nil {
				return nil, err
			}
		}
	case shard.Export:
		if o.Offset == 0 {
			use.page, err = s.change(ctx, tx, o)
			// The target will call every key free that is in no page, so this waits for all that such an answer does.
			err = cmp.Or(err, s.server.Vouch())
		}
		piece := use.page[min(int(o.Offset), len(use.page)):]
		return piece[:min(len(piece), shard.PieceBytes)], err
	case shard.Import:
		if use.page = append(use.page, o.Data...); len(use.page) > shard.MaxPageBytes {
			return nil, shard.ErrMalformed
		} else if o.More {
			return nil, nil
		}
		o.Data = use.page
	}
	return s.change(ctx, tx, o)
}

// change checks an order against the slots' records, and changes them together with the data.
func (s *Shard) change(ctx context.Context, tx shard.Tx, o shard.Order) (result []byte, err error) {
	saved, err := tx.Lock(ctx, o.Range)
	if err != nil {
		return nil, err
	}
	was, records := make([]shard.Record, len(saved)), make([]shard.Record, len(saved))
	for i, b := range saved {
		if was[i], err = s.decode(b); err == nil {
			records[i], err = s.self().Apply(o.Head, was[i])
		}
		if err != nil {
			return nil, api.Declined(err.Error())
		}
	}
	switch o.Op {
	case shard.Receive:
		err = checkEmpty(ctx, tx, o.Range)
	case shard.Drain:
		if err = tx.Drain(ctx, o.Range); err == nil {
			err = awaitEvents(ctx, tx) // only now can the slots have no more
		}
	case shard.Export:
		result, err = s.exportPage(ctx, tx, o)
	case shard.Import:
		err = s.importPage(ctx, tx, o)
	case shard.Give, shard.Disown:
		result, err = noteCopied(ctx, tx, o.Range, was, records)
	case shard.Take:
		err = checkCopy(ctx, tx, o)
	case shard.Drop:
		var stale []uint64
		for i := 0; i < len(records) && !o.Discard; i++ {
			stale = append(stale, was[i].Position)
		}
		if result, err = tx.DropRows(ctx, o.Range, stale, o.Data); len(result) > 0 {
			return result, err // the records change with the last of the rows
		}
	}
	if err != nil {
		return nil, err
	}
	for i, r := range records {
		saved[i] = r.Encode()
	}
	return result, tx.Put(ctx, o.Range, saved)
}

func awaitEvents(ctx context.Context, tx shard.Tx) error {
	if outbox, has := tx.(shard.Outbox); has {
		return outbox.AwaitEvents(ctx)
	}
	return nil
}

// noteCopied lets the rows of new leftovers be deleted for as long as they stay as they are. Either they are a copy themselves,
// or the other end of this switch is about to compare its copy with the digest that this returns.
func noteCopied(ctx context.Context, tx shard.Tx, slots shard.Range, was, records []shard.Record) ([]byte, error) {
	if !slices.ContainsFunc(was, func(r shard.Record) bool { return r.Phase != shard.Leftover }) {
		return nil, nil
	}
	digest, err := tx.Digest(ctx, slots)
	if err != nil {
		return nil, err
	}
	for i, r := range was {
		if r.Phase != shard.Leftover {
			records[i].Position = digest.Slots[i]
		}
	}
	return digest.Encode(), nil
}

func checkCopy(ctx context.Context, tx shard.Tx, o shard.Order) error {
	digest, err := tx.Digest(ctx, o.Range)
	if err != nil {
		return err
	} else if err := digest.Check(o.Data); err != nil {
		return api.Declined(err.Error())
	}
	return nil
}

// checkEmpty catches a target that was made from a copy of the source, or that reads the source's own tables.
func checkEmpty(ctx context.Context, tx shard.Tx, slots shard.Range) error {
	rows, _, err := tx.Rows(ctx, slots, nil)
	if err == nil && len(rows) > 0 {
		return api.Declined(fmt.Sprintf("it has the row %.60q of %v, which it does not own: a new shard must begin without such rows", rows[0].Key, slots))
	}
	return err
}

// maxRowBytes is what the steps of one transaction can carry, less the rest of a page.
const maxRowBytes = steps.MaxCalls*shard.PieceBytes - 2*shard.PageBytes

// fillFor is how long a page that has room goes on being filled. It is a small part of a lease.
const fillFor = 200 * time.Millisecond

// exportPage goes on from the rows to the keys, since each further page keeps the slots closed for one more transaction.
func (s *Shard) exportPage(ctx context.Context, tx shard.Tx, o shard.Order) (_ []byte, err error) {
	page, began := shard.Page{Next: o.Data}, time.Now()
	if len(o.Data) == 0 {
		if page.Restores, err = s.bequeath(ctx); err != nil {
			return nil, err
		}
	}
	for claims := []shard.Claim(nil); ; {
		var found []shard.Claim
		var next []byte
		if len(page.Next) > 0 && page.Next[0] == keysCursor {
			found, next, err = exportKeys(ctx, tx, o.Range, page.Next[1:])
			claims = append(claims, found...)
			if page.Claims, page.Next = shard.PackClaims(claims), nil; len(next) > 0 {
				page.Next = append([]byte{keysCursor}, next...)
			}
		} else if page.Rows, next, err = tx.Rows(ctx, o.Range, page.Next[min(1, len(page.Next)):]); err != nil {
			return nil, err
		} else if i := slices.IndexFunc(page.Rows, func(r shard.Row) bool { return len(r.Value) > maxRowBytes }); i >= 0 {
			return nil, api.Declined(fmt.Sprintf("the row %.60q of %v takes %d bytes, and a move can carry only %d: make it smaller", page.Rows[i].Key, o.Range, len(page.Rows[i].Value), maxRowBytes))
		} else if len(next) > 0 {
			page.Next = append([]byte{rowsCursor}, next...)
			return page.Encode(), err
		} else {
			page.Next = []byte{keysCursor}
		}
		if b := page.Encode(); err != nil || page.Next == nil || len(b) >= shard.PageBytes/2 || time.Since(began) > fillFor {
			return b, err
		}
	}
}

func (s *Shard) importPage(ctx context.Context, tx shard.Tx, o shard.Order) error {
	page, err := shard.DecodePage(o.Data)
	if err == nil {
		err = s.inherit(ctx, page.Restores)
	}
	if err == nil && len(page.Rows) > 0 {
		err = tx.PutRows(ctx, o.Range, page.Rows)
	}
	if err != nil {
		return err
	}
	claims, err := shard.UnpackClaims(page.Claims)
	if len(claims) == 0 {
		return err
	}
	return tx.PutClaims(ctx, claims)
}
