package protocol_test

import (
	"fmt"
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
