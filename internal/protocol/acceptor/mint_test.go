package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// If only the opener had saved an epoch, one bad disk would leave nobody who knows that it exists.
func TestNoEpochIsAnnouncedUntilAMajorityHasSavedIt(t *testing.T) {
	b := newBench()
	b.run()
	extend, ok := took[protocol.Extend](b)
	if !ok {
		t.Fatal("it opened no series")
	}
	if e, open := b.minter.minting.epoch(); open {
		t.Fatalf("ids may be minted in %v, which only its opener has saved", e)
	}
	b.hear(1, 1, protocol.Extended{Series: extend.Series.ID, Reach: extend.Series.Reach})
	if _, open := b.minter.minting.epoch(); !open {
		t.Error("no id may be minted, although a majority has saved the epoch")
	}
}
