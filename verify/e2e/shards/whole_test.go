package shards

import (
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// It sets the environment, so it runs beside no other.
func TestAStrayShardKeepsNoWholeServiceFromItsName(t *testing.T) {
	b := &bank{T: t, cluster: keelwrighttest.New(t), newBranch: newEmbedded}
	b.add()
	b.add()
	check(b.served[0].Close())
	profile, other := b.cluster.ServiceProfile(service), newEmbedded(t).open()
	check(b.serveUntilReady(profile, b.stores[0]))

	b.wantError(b.serveUntilReady(profile, other), "KEELWRIGHT_SHARDED=never")
	t.Setenv("KEELWRIGHT_SHARDED", "never")
	refusal := b.serveUntilReady(profile, other)
	b.wantError(refusal, "KEELWRIGHT_STORE_GENERATION=")
	check(b.serveUntilReady(profile, other, word.In(refusal)))
}

func TestAServiceThatRunsOutlastsItsNeighboursSplit(t *testing.T) {
	story := func(b *bank) {
		b.add()
		b.cluster.Serve(b.branches[0].open(), "quotes")
		b.restart(0)
		b.add()
		b.moveOnce()
		c, quote := b.cluster.Dial(b.cluster.ClientProfile("desk", "quotes")), keelwright.Op{Service: "quotes", Payload: []byte(customerAt(1))}
		b.eventually("a plain part commits", func() bool { _, err := c.Commit(b.ctx(), quote); return err == nil })
		quote.Payload = []byte(customerAt(2))
		b.eventually("work commits", func() bool { _, err := c.Exec(b.ctx(), []keelwright.Op{quote}); return err == nil })
	}
	t.Run("embedded", func(t *testing.T) { story(newBank(t, newEmbedded)) })
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) { story(newBank(t, onServer(kind))) })
}
