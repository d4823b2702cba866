package protocol_test

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Two transactions with one id split it. The search for such a pair takes the square root of the number of ids, and
// can be done ahead of time, since an epoch's name is known long before it opens.
func TestAnIDIsTooLongForItsClientToFindACollision(t *testing.T) {
	ops := []protocol.Op{{Service: "port"}, {Service: "vessel"}}
	first := protocol.Mint(protocol.Epoch{Series: 1}, protocol.Nonce{}, ops).Digest
	var varies protocol.Digest
	for i := range 256 {
		var nonce protocol.Nonce
		copy(nonce[:], fmt.Sprint(i))
		for j, b := range protocol.Mint(protocol.Epoch{Series: 1}, nonce, ops).Digest {
			varies[j] |= b ^ first[j]
		}
	}
	n := 0
	for _, b := range varies {
		n += bits.OnesCount8(b)
	}
	if n < 160 {
		t.Errorf("%d bits of an id depend on its transaction, so a collision takes 2^%d hashes", n, n/2)
	}
}

func TestAnIDThatWasSearchedForCertifiesItsTransaction(t *testing.T) {
	for _, size := range []int{0, 64, protocol.MaxPayloadBytes} {
		m := protocol.Submit{
			Ops:      []protocol.Op{{Service: "port", Payload: make([]byte, size)}, {Service: "vessel"}},
			Replicas: []protocol.Replica{7, 0},
		}
		epoch, seen := protocol.Epoch{Series: 1, Number: 2}, map[protocol.ID]bool{}
		m.MintUntil(epoch, func(id protocol.ID) bool {
			if seen[id] {
				t.Fatalf("%v was offered twice", id)
			}
			seen[id] = true
			return len(seen) == 5
		})
		if want := m.Roster().ID(epoch); m.ID != want || !seen[want] {
			t.Errorf("with %d bytes the id is %v, and an acceptor would compute %v", size, m.ID, want)
		}
	}
}

// Tags are in stored ids, so they must never change.
func TestATagIsTheChecksumOfItsName(t *testing.T) {
	for _, name := range []string{"", "y", "billing.shard-12", string(make([]byte, protocol.MaxNameBytes))} {
		tag := protocol.TagOf(name)
		if binary.BigEndian.Uint32(tag[:]) != crc32.ChecksumIEEE([]byte(name)) || tag != protocol.TagOf([]byte(name)) {
			t.Errorf("%q has the tag %x", name, tag)
		}
	}
}
