package shards

import (
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/embedded"
)

// seeded returns the directory of a store that a program has updated without serving it.
func (b *bank) seeded(dir string, deposits ...string) string {
	db := openEmbedded(b.T, dir)
	for _, deposit := range deposits {
		check(db.Update(b.ctx(), service, func(tx *embedded.Tx) error { return tx.Add(deposit, 1) }))
	}
	check(db.Close())
	return dir
}

func TestARepairDeletesAnUpdateFromBeforeStartOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"empty", "from before the split"} {
		t.Run(store, func(t *testing.T) {
			b := newBank(t, newEmbedded)
			b.add()
			dir := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
			if store == "empty" {
				dir = t.TempDir()
			}
			b.add()
			check(b.mover().Spread(b.ctx(), 2))

			own, others := customerIn(false)+"/seed", customerIn(true)+"/seed"
			b.exchange(0, b.seeded(dir, own, others), 2)
			m := b.mover()
			b.wantError(m.Repair(b.ctx(), 2), "shard repair --discard`")
			b.wantError(m.Spread(b.ctx(), 2), others)
			kept := false
			for key := range b.branches[0].(embeddedBranch).Keys(service) {
				kept = kept || key == others
			}
			if !kept {
				t.Error("the update was deleted")
			}
			meanwhile := customerIn(false) + "/meanwhile"
			b.deposit(b.dial("desk"), meanwhile)

			m.Discard = true
			check(m.Repair(b.ctx(), 2))
			b.audit(own, meanwhile)
		})
	}
}

func TestASeededStoreSplitsButCannotBeALaterShard(t *testing.T) {
	deposit := customerIn(true) + "/seed"
	b := newBank(t, nil)
	b.newBranch = func(t *testing.T) branch { return openEmbedded(t, b.seeded(t.TempDir(), deposit)) }
	b.split(1)

	later := b.newBranch(t).(embeddedBranch)
	b.wantError(keelwright.Serve(b.ctx(), b.cluster.ServiceProfile(shard.Name(service, 1)), later.open()), "an Update before Start")
	check(later.Close())
	if rows := openEmbedded(t, later.dir).rows(); rows[deposit] != 1 {
		t.Errorf("the refused store shows the rows %v", rows)
	}

	b.newBranch = newEmbedded
	b.add()
	check(b.mover().Spread(b.ctx(), 2))
	b.audit(deposit)
}
