// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// A move carries a part's rows, and leaves its receipt behind. If the new owner loses them, the receipt must not confirm them.
// A receipt names no slot, so a repair tells each former owner of an emptied slot, which then confirms only the parts that it can
// show to be later than the move. From then on it stamps each with its [shard.Table.Moves].

var errMovedAndLost = errors.New("it applied the part, but slots that it may have given away since have been emptied or set back by a restore. " +
	"It cannot tell whether the changes were in those, so look at the key's owner before you make them again")

// emptiedMark says that a slot has been emptied which the shard gave away in its first so many moves.
func emptiedMark(moves uint32) protocol.Epoch { return identity.NamedMark("emptied slots", moves) }

func stampKey(part api.Part) api.ClaimKey {
	return api.NewClaimKey('m', part.Service, string(part.Tx[:]))
}

// noteEmptied takes a repair's news. A reminder counts only if the store has forgotten.
func (p *Participant) noteEmptied(ctx context.Context, reminder bool) error {
	if told, err := p.hasMark(ctx, emptiedMark(1)); told && reminder || err != nil {
		return err
	}
	t, err := p.sharding.table(ctx)
	if err != nil {
		return err
	}
	return p.confirmOnlyFrom(ctx, t.Moves())
}

// noteForsaken comes before a Settle, so that the doubt never ends without the mark. The Settle will count as one more move.
func (p *Participant) noteForsaken(ctx context.Context, o shard.Head) error {
	s := p.sharding
	saved, err := s.store.ReadSlots(ctx)
	if err != nil {
		return err
	}
	for i, b := range saved {
		if slot := shard.Slot(i + 1); slot < o.First || slot > o.Last {
			continue
		} else if r, err := s.decode(b); err == nil && s.self().Forsakes(o, r) {
			t, err := s.table(ctx)
			if err != nil {
				return err
			}
			return p.confirmOnlyFrom(ctx, t.Moves()+1)
		}
	}
	return nil
}

func (p *Participant) confirmOnlyFrom(ctx context.Context, moves uint32) error {
	p.sharding.stamp.Store(moves)
	return p.raise(ctx, emptiedMark(moves))
}

// renewStamp finds what another replica, or an earlier process, has been told. A stamp that is too low only withholds a confirmation.
func (p *Participant) renewStamp(ctx context.Context) error {
	if told, err := p.hasMark(ctx, emptiedMark(1)); !told {
		return err
	}
	t, err := p.sharding.table(ctx)
	if err == nil {
		p.sharding.stamp.Store(t.Moves())
	}
	return err
}

// stampNow returns nil if a part needs none.
func (s *sharding) stampNow() []byte {
	if s == nil || s.stamp.Load() == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint32(nil, s.stamp.Load())
}

// checkKept follows the finding of a part's receipt.
func (h *Host) checkKept(ctx context.Context, q *steps.Query) error {
	if h.p.sharding == nil {
		return nil
	} else if h.p.sharding.stampNow() == nil { // but another replica may just have been told
		if err := h.p.renewStamp(ctx); err != nil || h.p.sharding.stampNow() == nil {
			return err
		}
	}
	stamp, err := h.read(q.Client, q.Part.Service, func(ctx context.Context, work api.Work) ([]byte, bool, error) {
		return work.Claim(ctx, stampKey(publicPart(q.Part)), nil)
	})
	if err != nil {
		return err
	}
	var moves uint32
	if len(stamp.Value) == 4 {
		moves = binary.BigEndian.Uint32(stamp.Value)
	}
	if lost, err := h.p.hasMark(ctx, emptiedMark(moves+1)); !lost {
		return err
	}
	return errMovedAndLost
}
