// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// A repair is an ordinary transaction whose idempotency key names a lost part. So it is applied once by the rules of any key,
// from any language. But its claim is kept for good and belongs to no client, and only a part on the store's list has one.

// repairOf returns the part that a key names, if it is a repair's.
func repairOf(service, key string) (lost api.Part, is bool) {
	if !loss.IsRepair(key) {
		return lost, false
	}
	repair, err := loss.ParseRepair(key)
	return api.Part{Tx: repair.Lost, Service: service}, err == nil
}

var errKeyUnknown = api.Declined("no acceptor knew if the lost transaction had a key, so a retry may apply it too: use RepairKeyed or RepairUnkeyed, " +
	"or add " + loss.Keyed + "SERVICE/KEY or " + loss.Unkeyed + " to the repair_key")

// entryToRepair reads a listed entry. Where no acceptor knew its key, the repair's own key must state that.
func entryToRepair(listed []byte, lost api.Part, key string) (entry loss.Part, err error) {
	if err := json.Unmarshal(listed, &entry); err != nil || entry.Client != "" {
		return entry, err
	}
	repair, err := loss.ParseRepair(key)
	keepsKey := func(name string) bool { return shard.Service(name) == shard.Service(repair.KeyService) }
	switch {
	case err != nil:
		return entry, err
	case !repair.Stated:
		return entry, errKeyUnknown
	case repair.Key == "":
		return entry, nil
	case !slices.ContainsFunc(entry.Services, keepsKey):
		return entry, api.Declined(fmt.Sprintf("%s had no part in the lost transaction, so it cannot have kept its key", repair.KeyService))
	}
	if entry.Key, entry.KeyService = []byte(repair.Key), repair.KeyService; keepsKey(lost.Service) {
		entry.KeyService = lost.Service
	}
	return entry, nil
}

// idFor returns the id that a part's handler is told, which in a repair is the lost transaction's.
func idFor(part api.Part, in steps.Instruction) api.ID {
	if lost, is := repairOf(part.Service, in.Key); is {
		return lost.Tx
	}
	return part.Tx
}

// repairRecord is what a repeat is told, which is only the lost transaction's id.
func repairRecord(lost api.Part) []byte { return slices.Concat(lost.Tx[:], steps.Record{}.Encode()) }

// reserveRepair is [Host.reserve] for such a key.
func (h *Host) reserveRepair(ctx context.Context, work api.Work, lost api.Part, key string) (kept []byte, taken bool, err error) {
	done := repairRecord(lost)
	if _, taken, err = work.Claim(ctx, repairedKey(lost), done); taken || err != nil {
		return done, taken, err
	}
	if err := h.p.failovers.vouch(); err != nil {
		return nil, false, err
	}
	// These are read in other work, since to claim a key is to keep it.
	if how, settled, err := h.peek(lost.Service, settledKey(lost)); loss.State(how) == loss.WasUndone {
		return nil, false, api.Declined("an operator has settled the transaction as undone in every service, so send the whole request again in place of a repair")
	} else if settled || err != nil {
		return done, settled, err
	}
	if entry, listed, err := h.peek(lost.Service, entryKey(lost)); err != nil {
		return nil, false, err
	} else if listed {
		_, err = entryToRepair(entry, lost, key)
		return nil, false, err
	}
	return nil, false, api.Declined(fmt.Sprintf("the transaction is not among those that `keelwright lost %s` has listed, so it is not applied again", lost.Service))
}

// findRepair answers a client whose tries have failed.
func (h *Host) findRepair(lost api.Part) (r steps.Reply, err error) {
	if _, r.Found, err = h.peek(lost.Service, repairedKey(lost)); !r.Found && err == nil {
		var how []byte
		how, r.Found, err = h.peek(lost.Service, settledKey(lost))
		r.Found = r.Found && loss.State(how) != loss.WasUndone
	}
	if r.Found {
		r.Value = repairRecord(lost)
	} else if err == nil {
		err = h.p.failovers.vouch()
	}
	return r, err
}

var errCommittedAgain = api.Declined("the lost transaction's key has committed again since the restore, so settle it in place of a repair")

// A slot that leaves a restored store goes without its lost keys, and with those of any retries. Neither can be seen from here.
var errKeyMoved = api.Declined("the slot of the lost transaction's key has moved since the restore, so a retry may apply it too: " +
	"ask `keelwright key` about it, mend what this store lacks, and settle the part")

// completeRepair gives the store what the lost part would have left in it: its result, and its key or a copy of that.
func (h *Host) completeRepair(ctx context.Context, work api.Work, lost api.Part, repairKey, client string, result []byte, repair steps.Record) error {
	listed, _, err := work.Claim(ctx, entryKey(lost), nil)
	var entry loss.Part
	if err == nil {
		entry, err = entryToRepair(listed, lost, repairKey)
	}
	if err != nil {
		return err
	}
	for _, name := range repair.Services {
		switch {
		case name == lost.Service:
		case shard.Service(name) == shard.Service(lost.Service) && slices.Contains(entry.Services, name):
			return api.Declined(fmt.Sprintf("that work belongs to %s, which had a part of its own: leave it out, and if this shard only kept the key, repair it by a Run that does nothing", name))
		case shard.Service(name) == shard.Service(lost.Service): // a move may have taken the lost changes there before the restore
			return api.Declined(fmt.Sprintf("the work's slot has moved to %s, which may have the lost changes already: look there, mend what it lacks, and settle the part", name))
		default:
			return api.Declined(fmt.Sprintf("a repair may use only the service that lost its part, and this one would apply work at %s again", name))
		}
	}
	if entry.Client != "" {
		client = entry.Client
	} else if entry.Request = repair.Request; entry.Request == nil {
		entry.Request = steps.UnstatedRequest
	}
	// An Exec's results are with its parts, and a Run's with its key. Either may be repaired by the other.
	record, own := steps.Record{Services: entry.Services, Values: repair.Values, Request: entry.Request}, shard.Service(lost.Service)
	if repair.Whole == 0 {
		result = repair.Values[own]
	}
	if api.HasResults(lost.Tx) {
		record.Whole, record.Values = len(entry.Services), nil
	} else {
		record.Values[own], result = result, nil
	}
	if err := h.keepResult(ctx, work, lost, client, result); err != nil || len(entry.Key) == 0 {
		return err
	}
	// If the key's store was restored too, only the copy shows that a retry has applied the work here. A stated key may be another shard's.
	if elsewhere := entry.KeyService != lost.Service; elsewhere || entry.Client == "" {
		kept, taken, err := work.Claim(ctx, keyCopyOf(entry.KeyService, string(entry.Key)).claimAt(lost.Service), append(lost.Tx[:], client...))
		if taken && !bytes.HasPrefix(kept, lost.Tx[:]) {
			return errCommittedAgain
		} else if elsewhere || err != nil {
			return err
		}
	}
	var moved *shard.Redirect
	switch _, taken, err := h.reserve(ctx, work, lost.Service, string(entry.Key), client); {
	case errors.As(err, &moved) && h.p.sharding.IsGiving(ctx, work, moved.Slot):
		return errKeyMoved
	case moved != nil: // the slot left before the restore, so its owner has the key, or had a part of its own
		return nil
	case taken || err == errAnothersKey:
		return errCommittedAgain
	case err != nil:
		return err
	}
	_, key := h.keyClaims(lost.Service, string(entry.Key))
	return h.claimAnew(ctx, work, key, slices.Concat(lost.Tx[:], record.Encode()))
}
