package child

import (
	"encoding/binary"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestEveryServicesTransactionsAreSampled(t *testing.T) {
	const transactions, want = 256 * 100, 100
	for _, service := range []string{"s0", "s1", "s101"} {
		sampled := 0
		for n := range uint32(transactions) {
			var nonce protocol.Nonce
			binary.BigEndian.PutUint32(nonce[:], n)
			if Sampled(protocol.Mint(protocol.Epoch{Series: 1}, nonce, []protocol.Op{{Service: service}}).Bytes()) {
				sampled++
			}
		}
		if sampled < want/2 || sampled > want*2 {
			t.Errorf("%d of %d transactions that begin with %s are looked up, want about %d", sampled, transactions, service, want)
		}
	}
}
