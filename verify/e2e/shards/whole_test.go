package shards

import (
	"testing"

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
