package participant

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// The handler of one part is quick. That of the other blocks, so the sync begins without it.
func TestASyncThatIsAskedForAheadCoversOnlyWhatReturnedBeforeItBegan(t *testing.T) {
	quick, slow := protocol.Part{Service: "quick"}, protocol.Part{Service: "slow"}
	var votes []protocol.Part
	store := &syncCounter{}
	p := New(3, store, store, func(part protocol.Part, _ bool) { votes = append(votes, part) })
	p.add(quick, preparing)
	p.add(slow, preparing)
	p.SyncNow()
	p.SyncNow()
	p.Prepared(0, quick, nil)
	p.SyncBegan()
	p.Prepared(0, slow, nil)
	if p.Synced(0); store.syncs != 1 || !slices.Equal(votes, []protocol.Part{quick}) {
		t.Fatalf("after %d syncs the votes are %v, want one sync and the quick part's", store.syncs, votes)
	}
	p.Tick(0)
	if p.Synced(0); store.syncs != 2 || !slices.Equal(votes, []protocol.Part{quick, slow}) {
		t.Errorf("after %d syncs the votes are %v, want two of each", store.syncs, votes)
	}
}
