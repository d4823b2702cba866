package hostile

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A client forgets a notice that is not repeated. Its callers would then redo their steps, and take their locks, many times a second.
func TestCallersWaitQuietlyUntilThePauseOfADeadOperatorEnds(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	began, lastPaused, resumed := g.now, g.now, 0
	g.client(0, "web").react = func(m protocol.Message) {
		notice, ok := m.(protocol.PauseNotice)
		if !ok {
			return
		}
		if silence := g.now - lastPaused; silence > 2*protocol.PauseNoticeInterval {
			t.Errorf("the client heard nothing of the pause for %v", silence)
		}
		if len(notice.Services) > 0 {
			lastPaused = g.now
		} else {
			resumed++
		}
	}
	operator := g.join(0, protocol.Identity{Role: protocol.RoleClient, Holder: "admin", LookupsOnly: true})
	operator.say(protocol.PauseOrder{Tag: 1, ID: 1, Serial: 1, Services: []string{"yard"}, Hold: true})
	g.run(10 * ms)
	operator.leave()
	if g.run(protocol.PauseLease + time.Second); resumed != 1 || lastPaused > began+protocol.PauseLease+10*ms {
		t.Errorf("the client was last told of the pause after %v, and %d times of its end", lastPaused-began, resumed)
	}
}
