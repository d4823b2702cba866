package hostile

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A stolen credential opens every session that it may, and each posts as often as it is let. The work that
// this causes, and its traffic, are both in proportion to the marks that are shown.
func TestAServiceThatPostsOnEverySessionCannotOccupyAnAcceptor(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	shown := 0
	g.members[0].onSend = func(m protocol.Message) {
		if board, ok := m.(protocol.Board); ok {
			shown += len(board.Marks)
		}
	}
	var sessions []*visitor
	for range 1024 {
		v := g.service(0, "rogue", "rogue")
		v.say(protocol.Claim{Store: 1, Confirmed: true})
		sessions = append(sessions, v)
	}
	g.run(100 * ms)
	const seconds = 2
	for version := range uint32(10 * seconds) {
		for i, v := range sessions {
			v.say(protocol.Post{Version: version + 1, Own: protocol.StoreMark{Writer: protocol.MarkSeries(uint64(i)), Count: version + 1, State: protocol.Serving}})
		}
		g.run(100 * ms)
	}
	if shown > seconds*1_500_000 {
		t.Errorf("in %d seconds, one credential had an acceptor send it %d marks", seconds, shown)
	}
	g.service(0, "yard", "yard").willing()
	g.client(0, "web").mustCommit(1, "yard")
}
