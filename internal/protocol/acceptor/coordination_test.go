package acceptor

import (
	"reflect"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestACoordinationIsUsedAgainOnlyAfterATickAndOnlyOnceAndKeepsNothing(t *testing.T) {
	b := newBench()
	e, begun := b.ledger.openEpoch(b.othersEpoch()), byte(0)
	begin := func() *coordination {
		begun++
		return b.underWay.begin(e, protocol.ID{Epoch: e.name, Digest: protocol.Digest{begun}})
	}
	first := begin()
	first.SetServices([]string{"yard"})
	first.NotePrepared(0)
	first.watch(1)
	first.BeginPhase2(protocol.Proposal{Votes: first.Votes(protocol.Why{})})
	b.underWay.end(first)
	b.underWay.end(first)
	if begin() == first {
		t.Fatal("it was used again while those who ended it may still be reading it")
	}
	b.Tick(b.now)
	again, fresh := begin(), begin()
	if again != first || fresh == first {
		t.Fatal("it was not used again exactly once")
	}
	if fresh.id = again.id; !reflect.DeepEqual(again, fresh) {
		t.Errorf("it is %+v, and a new one is %+v", again, fresh)
	}
}
