// Safety: a mistake in this file can give a wrong answer.

package host

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/shard"
)

// A move carries a part's rows, and leaves its receipt behind. If the new owner loses them, the receipt must not confirm them.
// A receipt names no slot, so a repair tells each former owner of an emptied slot, which then confirms only the parts that it can
// show to be later than the move. From then on it stamps each with its [shard.Table.Moves].

// ErrMovedAndLost is why a shard does not confirm a part that it has applied.
var ErrMovedAndLost = errors.New("it applied the part, but slots that it may have given away since have been emptied or set back by a restore. " +
	"It cannot tell whether the changes were in those, so look at the key's owner before you make them again")

// emptiedMark says that a slot has been emptied which the shard gave away in its first so many moves.
func emptiedMark(moves uint32) protocol.Epoch { return identity.NamedMark("emptied slots", moves) }

// StampKey names a part's stamp.
func StampKey(part api.Part) api.ClaimKey {
	return api.NewClaimKey('m', part.Service, string(part.Tx[:]))
}

// noteEmptied takes a repair's news. A reminder counts only if the store has forgotten.
func (s *Shard) noteEmptied(ctx context.Context, reminder bool) error {
	if told, err := s.server.HasMark(ctx, emptiedMark(1)); told && reminder || err != nil {
		return err
	}
	t, err := s.table(ctx)
	if err != nil {
		return err
	}
	return s.confirmOnlyFrom(ctx, t.Moves())
}

// noteForsaken comes before a Settle, so that the doubt never ends without the mark. The Settle will count as one more move.
func (s *Shard) noteForsaken(ctx context.Context, o shard.Head) error {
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
			return s.confirmOnlyFrom(ctx, t.Moves()+1)
		}
	}
	return nil
}

func (s *Shard) confirmOnlyFrom(ctx context.Context, moves uint32) error {
	s.stamp.Store(moves)
	return s.server.Raise(ctx, emptiedMark(moves))
}

// renewStamp finds what another replica, or an earlier process, has been told. A stamp that is too low only withholds a confirmation.
func (s *Shard) renewStamp(ctx context.Context) error {
	if told, err := s.server.HasMark(ctx, emptiedMark(1)); !told {
		return err
	}
	t, err := s.table(ctx)
	if err == nil {
		s.stamp.Store(t.Moves())
	}
	return err
}

// StampNow returns nil if a part needs none.
func (s *Shard) StampNow() []byte {
	if s == nil || s.stamp.Load() == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint32(nil, s.stamp.Load())
}

// CheckKept follows the finding of a part's receipt.
func (s *Shard) CheckKept(ctx context.Context, readStamp func() ([]byte, error)) error {
	if s == nil {
		return nil
	} else if s.StampNow() == nil { // but another replica may just have been told
		if err := s.renewStamp(ctx); err != nil || s.StampNow() == nil {
			return err
		}
	}
	stamp, err := readStamp()
	if err != nil {
		return err
	}
	var moves uint32
	if len(stamp) == 4 {
		moves = binary.BigEndian.Uint32(stamp)
	}
	if lost, err := s.server.HasMark(ctx, emptiedMark(moves+1)); !lost {
		return err
	}
	return ErrMovedAndLost
}
