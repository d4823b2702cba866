// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// This is a service's side of package ops/lost. An operator is never given a result.

// answerOperator gives no answer while a claim is in use or the store is being checked, since the question will come again.
func (h *Host) answerOperator(q *steps.Query, service string, body []byte) {
	ctx, cancel := context.WithTimeout(h.p.ctx, time.Minute)
	defer cancel()
	var question loss.Question
	var answer loss.Answer
	err := json.Unmarshal(body, &question)
	if err == nil {
		err = h.p.guard(func() (err error) {
			answer, err = h.answer(ctx, service, question)
			return err
		})
	}
	switch route := h.queries.End(q); {
	case err == nil:
		value, _ := json.Marshal(answer) // which cannot fail
		h.respond(route, steps.Reply{Value: value}.Encode())
	case !errors.Is(err, api.ErrConflict) && !errors.Is(err, api.ErrNoRoom):
		h.respond(route, steps.Failed(&protocol.Why{Cause: protocol.Failed, Service: service, Reason: err.Error()}))
	}
}

func (h *Host) answer(ctx context.Context, service string, q loss.Question) (a loss.Answer, err error) {
	if err := h.p.failovers.awaitCheck(ctx); err != nil {
		return a, err
	}
	failovers := h.p.failovers.now()
	r, err := h.p.restoreOf(ctx, service)
	if err != nil {
		return a, err
	}
	a.Restore, a.KeepsList = loss.Restore{At: r.At, Since: r.Since}, h.notebook() != nil
	if changes := q.Verb == loss.Save || q.Verb == loss.Close || q.Verb == loss.Settle || q.Verb == loss.Undo || q.Verb == loss.FreeKeys; changes && (q.At == 0 || q.At != a.Restore.At) {
		return a, errors.New("its store has been restored again meanwhile: run the command again")
	}
	switch q.Verb {
	case loss.Describe:
		err = h.describe(ctx, service, r, &a.Restore)
	case loss.Floors:
		a.Floors, err = h.p.backupFloors(ctx, service, r, q.Series)
	case loss.Sift:
		a.Findings = make([]loss.Finding, len(q.IDs))
		_, err = h.p.lacks(len(q.IDs), func(i int) (_ bool, err error) {
			a.Findings[i], err = h.sift(ctx, api.Part{Tx: q.IDs[i], Service: service})
			return true, err
		})
	case loss.Save:
		err = h.savePage(ctx, service, r.At, q.Page, q.Parts)
	case loss.Read:
		if a.Parts, err = h.readPage(service, q.Page); err == nil && !q.NoStates {
			err = h.readStates(service, a.Parts)
		}
	case loss.Close:
		err = h.closeList(ctx, service, r, q)
	case loss.Settle:
		err = h.settle(ctx, service, q.IDs, loss.WasSettled)
	case loss.Undo:
		err = h.settle(ctx, service, q.IDs, loss.WasUndone)
	case loss.FreeKeys:
		err = h.p.raise(ctx, identity.NamedMark(freedKeys+service, r.At))
	case loss.FindKey:
		a.Key, err = h.findKey(service, string(q.Key))
	case loss.FindCopyOf:
		a.Key, err = h.findKeyCopy(ctx, service, q)
	default:
		err = fmt.Errorf("its release does not know the question %q: upgrade it", q.Verb)
	}
	if err == nil && h.p.failovers.now() != failovers { // so some of the answer may be another server's
		err = errRechecking
	}
	return a, err
}

// describe says how far a restore has come.
func (h *Host) describe(ctx context.Context, service string, r restore, to *loss.Restore) (err error) {
	if r.At == 0 {
		return nil
	} else if to.Closed, err = h.p.hasReached(ctx, closedRestore, service, r.At); err != nil {
		return err
	} else if to.GaveUp, err = h.p.hasReached(ctx, gappedRestore, service, 1); err != nil {
		return err
	} else if to.Lapsed, err = h.p.hasReached(ctx, lapsedRestore, service, max(r.Since, 1)); err != nil || h.store == nil {
		return err
	} else if err := h.noteListedKeys(ctx, service, new(listCursor)); err != nil {
		return err
	}
	to.Doubt, err = h.p.doubt(ctx, service)
	return err
}

// closeList notes a gap first, so that a list is never found closed without it.
func (h *Host) closeList(ctx context.Context, service string, r restore, q loss.Question) (err error) {
	if q.GiveUp {
		err = h.p.raise(ctx, identity.NamedMark(gappedRestore+service, r.At))
	} else if q.NoKeys && h.notebook() == nil {
		err = h.noteNoKeys(ctx, service, r)
	}
	if err != nil {
		return err
	} else if err := h.p.raise(ctx, identity.NamedMark(closedRestore+service, r.At)); err != nil || r.hold == 0 {
		return err
	}
	return h.p.end(ctx, hold(r.hold))
}

// findKey reads as a client does whose tries have failed. It runs no handler, and makes no try fail.
func (h *Host) findKey(service, key string) (*loss.Key, error) {
	found := new(loss.Key)
	if h.store == nil || !h.p.failovers.counted.Load() { // it takes no keys
		return found, nil
	}
	if lost, is := repairOf(service, key); is {
		reply, err := h.findRepair(lost)
		if found.Committed = reply.Found; reply.Found {
			found.ID, found.Services = lost.Tx, []string{service}
		} else if found.Reserved = errors.Is(err, api.ErrConflict); found.Reserved {
			err = nil
		}
		return found, err
	}
	first, record := h.keyClaims(service, key)
	reply, err := h.read("", service, func(ctx context.Context, work api.Work) ([]byte, bool, error) {
		if service == shard.Service(service) && h.IsShard() { // a key from before the shards has its record here, whoever owns it
			if kept, has, err := work.Claim(ctx, recordKey(service, key), nil); has || err != nil {
				owner, _, err2 := work.Claim(ctx, first, nil)
				found.Committed, found.Client = has, strings.TrimPrefix(string(owner), api.OwnedBy)
				return kept, has, errors.Join(err, err2)
			}
		}
		slot, err := h.p.sharding.FenceKey(ctx, work, first)
		if err != nil {
			return nil, false, err
		}
		owner, taken, err := work.Claim(ctx, first, nil)
		if !taken && err == nil {
			doubt, err := h.vouchForKey(ctx, service, slot)
			found.Restored, found.Emptied = doubt.Stores(service), doubt != nil && doubt.Emptied
			return nil, false, err
		} else if !taken {
			found.Reserved = errors.Is(err, api.ErrConflict)
			return nil, false, err
		}
		if found.Committed = true; strings.HasPrefix(string(owner), api.OwnedBy) {
			found.Client = string(owner[len(api.OwnedBy):])
		}
		return work.Claim(ctx, record, nil)
	})
	if found.Elsewhere = errors.As(err, new(*shard.Redirect)); found.Elsewhere || found.Reserved {
		return found, nil
	}
	if id, kept, unreadable := steps.DecodeKept(reply.Value); reply.Found && unreadable == nil {
		found.ID, found.Services = id.Bytes(), kept.Services
	}
	return found, err
}

// findKeyCopy is [Host.tellFate] for an operator.
func (h *Host) findKeyCopy(ctx context.Context, service string, q loss.Question) (found *loss.Key, err error) {
	var f steps.Finding
	found = new(loss.Key)
	if h.store == nil {
		return found, nil
	} else if len(q.IDs) > 0 {
		f.Fate, err = h.judgeCopy(ctx, api.Part{Tx: q.IDs[0], Service: service})
	} else {
		f, found.Client, err = h.fateOf(ctx, service, keyCopyOf(q.KeyService, string(q.Key)))
	}
	found.Fate, found.ID, found.Committed = f.Fate, f.ID, f.ID != api.ID{}
	return found, err
}
