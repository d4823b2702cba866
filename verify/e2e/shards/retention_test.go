package shards

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
)

func TestAKeyKeepsItsOwnRetentionWhenItsSlotMoves(t *testing.T) {
	keepRetentions(newBank(t, newEmbedded))
}

func TestInSQLAKeyKeepsItsOwnRetentionWhenItsSlotMoves(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) { keepRetentions(newBank(t, onServer(kind))) })
}

// keepRetentions moves a key that was made with the default of a day, to a shard that keeps its own for an hour.
// The control is a key that was made with an hour.
func keepRetentions(b *bank) {
	desk, brief := b.split(1).dial("desk"), keelwright.WithKeyRetention(time.Hour)
	commit := func(tag string) {
		key := keyAt(shard.Slots, tag)
		must(patiently(func() (keelwright.Result, error) {
			return desk.Exec(b.ctx(), []keelwright.Op{op(key)}, keelwright.Key(service, key), keelwright.ReadYourWrites())
		}))
	}
	commit("day")
	b.restart(0, brief)
	commit("hour")
	b.add(brief)
	b.moveOnce()

	work := must(b.stores[1].(keelwright.WorkStore).Begin(b.ctx(), shard.Name(service, 1), keelwright.WorkInfo{}))
	defer work.Discard()
	var hours []int
	for _, c := range must(work.(shard.Work).Slots().Claims(b.ctx(), []byte{0xff}, bytes.Repeat([]byte{0xff}, len(api.ClaimKey{})))) {
		if bytes.HasPrefix(c.Value, []byte(api.OwnedBy)) {
			hours = append(hours, int(c.Left.Round(time.Hour).Hours()))
		}
	}
	if slices.Sort(hours); !slices.Equal(slices.Compact(hours), []int{1, 24}) {
		b.Errorf("the new owner keeps the keys for %v hours", hours)
	}
}
