// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// A store that has discarded a listed part looks as if it had lost it, and its service then waits until the acceptors can tell
// the outcome again. So each such abort is noted in the store, as the veto of a part that no service can have. Floors prune
// that like any other. The part's own veto would not do, since a store that has lost a part vetoes it too.

// Vetoes reports whether a store has vetoed a part that it has never held. With add, it first does so.
type Vetoes func(ctx context.Context, tx [protocol.IDBytes]byte, service string, add bool) (bool, error)

// abortsOf returns the name under which a service's notes are kept. It is not valid, so no acceptor asks about it.
func abortsOf(service string) string {
	return fmt.Sprintf("~%08x", crc32.ChecksumIEEE([]byte(service)))
}

// maxAbortNotes bounds those that are being written. To leave one out can only cost that wait.
const maxAbortNotes = 128

type abortNotes struct {
	vetoes  atomic.Pointer[Vetoes] // nil if the store cannot read one back
	writing atomic.Int32
}

type abortNotesKey struct{}

// OfferVetoes is for a store's Identity to call, with its context.
func OfferVetoes(ctx context.Context, v Vetoes) {
	if notes, ok := ctx.Value(abortNotesKey{}).(*abortNotes); ok {
		notes.vetoes.Store(&v)
	}
}

// noteAbort is called in a turn. No lock waits for the note, which may itself be queued behind maintenance that waits for the lock.
// A store in this process has no such queue, so the job writes the note after the abort, and wakes no second thread.
func (p *Participant) noteAbort(j *Job) {
	if p.aborts.vetoes.Load() == nil || p.aborts.writing.Load() >= maxAbortNotes {
		return
	}
	if j.noted = p.storeMemory.Load() != nil && p.cfg.Async == nil; j.noted {
		return
	}
	part := j.part
	p.aborts.writing.Add(1)
	p.pool.Go(func() {
		defer p.aborts.writing.Add(-1)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(p.ctx), steps.Lease)
		defer cancel()
		p.writeAbortNote(ctx, part)
	})
}

func (p *Participant) writeAbortNote(ctx context.Context, part protocol.Part) {
	_, _ = (*p.aborts.vetoes.Load())(ctx, part.ID.Bytes(), abortsOf(part.Service), true)
}

// hasOrDiscarded is [Participant.hasPart] for a part that may have aborted.
func (p *Participant) hasOrDiscarded(ctx context.Context, part protocol.Part) (bool, error) {
	has, err := p.hasPart(ctx, part)
	if vetoes := p.aborts.vetoes.Load(); !has && err == nil && vetoes != nil {
		return (*vetoes)(ctx, part.ID.Bytes(), abortsOf(part.Service), false)
	}
	return has, err
}
