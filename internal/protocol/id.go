package protocol

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
)

// The limits of one transaction.
const (
	MaxServices     = 64
	MaxPayloadBytes = 64 << 10
	MaxReasonBytes  = 256
	MaxNameBytes    = 64 // of a service
)

// A Member is an acceptor's number in its group, from 0 to 2F.
type Member uint16

// A SeriesID names a run of epochs. Its top 16 bits are the acceptor that opened it, the next 16
// stand for its [Era], and the rest is random.
type SeriesID uint64

// Opener is the member that opened the series, and the first choice of coordinator in it.
func (s SeriesID) Opener() Member { return s.OpeningAcceptor().Member() }

// OpeningAcceptor is the series' opener, named across all groups.
func (s SeriesID) OpeningAcceptor() AcceptorID { return AcceptorID(s >> 48) }

// Group is the group that decides the series' transactions.
func (s SeriesID) Group() GroupID { return s.OpeningAcceptor().Group() }

// An Epoch is a short run of transactions that are pruned together.
type Epoch struct {
	Series SeriesID
	Number uint32
}

func (e Epoch) String() string { return fmt.Sprintf("%016x-%08x", uint64(e.Series), e.Number) }

// A Digest identifies a transaction within its epoch. It is 20 bytes of a hash of the epoch and the
// [Roster], and then a [ServiceTag].
type Digest [24]byte

// IDBytes is the size of [ID.Bytes].
const IDBytes = 12 + len(Digest{})

// Compare orders digests by their bytes.
func (d Digest) Compare(other Digest) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(d[:]), binary.BigEndian.Uint64(other[:])); order != 0 {
		return order // as nearly always, and without a call
	}
	return bytes.Compare(d[:], other[:])
}

// An ID names a transaction and certifies its content.
type ID struct {
	Epoch  Epoch
	Digest Digest
}

func (id ID) String() string { return fmt.Sprintf("%s-%x", id.Epoch, id.Digest[:]) }

// SpansShards reports whether some service may have parts at several of its shards. The client chose
// one bit of the hash to say so, and a shard refuses its part if that bit is wrongly clear.
func (id ID) SpansShards() bool { return id.Digest[tagOffset-2]&1 != 0 }

// Bytes returns the ID as series, number and digest, big-endian.
func (id ID) Bytes() (b [IDBytes]byte) {
	binary.BigEndian.PutUint64(b[:], uint64(id.Epoch.Series))
	binary.BigEndian.PutUint32(b[8:], id.Epoch.Number)
	copy(b[12:], id.Digest[:])
	return b
}

// IDFromBytes is the inverse of [ID.Bytes].
func IDFromBytes(b [IDBytes]byte) ID {
	return ID{Epoch{SeriesID(binary.BigEndian.Uint64(b[:])), binary.BigEndian.Uint32(b[8:])}, Digest(b[12:])}
}

// An Op is one service's share of a transaction.
type Op struct {
	Service string
	Payload []byte
}

// A Nonce tells apart transactions that do the same work.
type Nonce [16]byte

// CheckOps reports why ops cannot be a transaction.
func CheckOps(ops []Op) error {
	if len(ops) == 0 {
		return errors.New("a transaction needs at least one service")
	}
	if len(ops) > MaxServices {
		return fmt.Errorf("a transaction may have %d services, and this one has %d", MaxServices, len(ops))
	}
	for i, op := range ops {
		if len(op.Payload) > MaxPayloadBytes {
			return fmt.Errorf("the payload for service %q has %d bytes, and the limit is %d", op.Service, len(op.Payload), MaxPayloadBytes)
		}
		for _, earlier := range ops[:i] {
			if earlier.Service == op.Service {
				return fmt.Errorf("service %q appears twice; put all its work in one payload", op.Service)
			}
		}
	}
	return nil
}

// Priority orders transactions for locks: by how often the work was retried, then by chance.
func (id ID) Priority(retries uint8) uint64 {
	return uint64(retries)<<56 | binary.BigEndian.Uint64(id.Digest[:])>>8
}

// A Part is one service's share of a transaction.
type Part struct {
	ID      ID
	Service string
}

// Nth is the member with the given rank for a series. Clients, participants and acceptors all
// turn to the members in this order, so they tend to meet at the same one.
func (s SeriesID) Nth(rank, size int) Member {
	return Member((int(s.Opener()) + rank) % size)
}
