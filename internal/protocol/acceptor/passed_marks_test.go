package acceptor

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestAnAcceptorThatReturnsIsToldAllThatAWordGaveUp(t *testing.T) {
	var ends []protocol.Epoch
	for series := range protocol.SeriesID(40) {
		ends = append(ends, protocol.Epoch{Series: series + 1, Number: 1})
	}
	mark := protocol.StoreMark{Service: "s0", Writer: protocol.MarkSeries(1), Count: 1, State: protocol.Serving, Generation: 1, GivenUp: protocol.PastBelow(ends)}
	b := newBench()
	b.binder.onMarks([]protocol.StoreMark{mark})
	b.Disconnected(b.now, b.peers.members[1].session.peer)
	b.sent = nil
	b.Connected(b.now, firstOfCrowd, protocol.Identity{Role: protocol.RoleAcceptor, Member: 1})
	b.Receive(b.now, firstOfCrowd, protocol.Hello{Version: 1, Informed: true})
	if !slices.ContainsFunc(b.sent, func(m protocol.Message) bool {
		marks, _ := m.(protocol.Marks)
		return slices.Contains(marks.All, mark)
	}) {
		t.Error("it was not told the whole mark")
	}
}

// A backup from before the latest process has all the old marks, so only that process's mark can turn it away.
func TestTheOldMarksOfAnAcceptorThatReturnsDoNotDisplaceTheLatest(t *testing.T) {
	for _, state := range []protocol.MarkState{protocol.Serving, protocol.Superseded} {
		for _, count := range []int{8, 300} {
			b := newBench()
			b.postAll(1, 1, 1)
			b.Disconnected(b.now, firstOfCrowd)
			old := protocol.Marks{All: []protocol.StoreMark{{Service: "s0", Writer: protocol.MarkSeries(1), Count: 1, State: state}}}
			for i := range uint64(count) {
				old.All = append(old.All, protocol.StoreMark{Service: "s0", Writer: protocol.MarkSeries(100 + i), Count: 1, State: state})
			}
			b.Receive(b.now, b.peers.members[1].session.peer, old)
			if _, kept := b.binder.mark("s0", protocol.MarkSeries(1)); !kept {
				t.Errorf("%d marks in state %d have displaced the latest", count, state)
			}
			b.postAll(1, 2, 1)
			if n := len(b.binder.boards["s0"]); n != count+2 {
				t.Errorf("a new process has yet to find any of %d marks, and the board has %d", count, n)
			}
			own := protocol.StoreMark{Writer: protocol.MarkSeries(2), Count: 2, State: protocol.Serving}
			b.Receive(b.now, firstOfCrowd+1, protocol.Post{Version: 2, Check: 1, Own: own, Others: old.All})
			if n := len(b.binder.boards["s0"]); n != 6 {
				t.Errorf("once its mark follows them the board has %d, want the two that are connected and four more", n)
			}
		}
	}
}
