package host

import (
	"testing"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
)

func TestAKeyMovesWithItsSlotWhicheverReleaseCommittedIt(t *testing.T) {
	key := api.NewClaimKey('k', "billing", "order-7")
	for from, value := range map[string]string{"an upgraded store": protocol.ShortIDPrefix, "before keys had owners": "", "today": api.OwnedBy + "desk"} {
		if !movesWithSlot(shard.Row{Key: key[:], Value: []byte(value)}) {
			t.Errorf("a key from %s stays behind, so its slot's new owner would commit it again", from)
		}
	}
}
