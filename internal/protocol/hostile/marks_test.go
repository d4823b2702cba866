package hostile

import (
	"slices"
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

// A thousand busy replicas use up their credential's share. A newcomer waits two seconds for a verdict, and then puts them all out of work.
func TestANewcomerHasItsVerdictInTimeAmongAThousandReplicas(t *testing.T) {
	t.Parallel()
	const newcomer, asked = 1000, 1 << 20 // its index, and the version of its post
	g := newGroup(t, production)
	var replicas []*visitor
	for range newcomer + 1 {
		v := g.service(0, "yard", "yard")
		v.say(protocol.Claim{Store: 1, Confirmed: true})
		replicas = append(replicas, v)
	}
	g.run(100 * ms)
	var count uint32
	post := func(i int, verdicts ...protocol.StoreMark) {
		replicas[i].say(protocol.Post{Version: count, Own: protocol.StoreMark{Writer: protocol.MarkSeries(uint64(i)), Count: count, State: protocol.Serving}, Others: verdicts})
	}
	work := func() {
		count++
		for i := range newcomer {
			post(i)
		}
		g.run(100 * ms)
	}
	for range 15 {
		work()
	}

	mark, heard, vouched := protocol.StoreMark{Writer: protocol.MarkSeries(newcomer), Count: 1}, false, false
	g.members[0].onSend = func(m protocol.Message) {
		if board, ok := m.(protocol.Board); ok && board.Post == asked {
			heard = true
			vouched = vouched || slices.ContainsFunc(board.Marks, func(m protocol.StoreMark) bool { return m.State == protocol.Vouched })
		}
	}
	replicas[newcomer].say(protocol.Post{Version: asked, Own: mark})
	for end := count + 30; !heard && count < end; {
		work()
	}
	count++
	post(newcomer-1, protocol.StoreMark{Writer: mark.Writer, State: protocol.Vouched})
	g.run(500 * ms)
	if !vouched {
		t.Errorf("half a second after a verdict was posted, the newcomer has not been shown it; it was shown its own mark: %v", heard)
	}
}
