package hostile

import (
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// The acceptors are short of CPU. The vessel asks about transactions that nobody has submitted, and has no part in the web's.
func TestAServicesInventedTransactionsShutOutNobodyElse(t *testing.T) {
	t.Parallel()
	const offered = 200
	play := func(t *testing.T, invented int, away ...int) {
		g := newGroup(t, production)
		for _, i := range away {
			g.crash(i)
		}
		g.service(0, "yard", "yard").willing()
		vessel, web := g.service(0, "vessel", "vessel"), g.client(0, "web")
		g.members[0].queueing = 100 * ms
		for range invented {
			vessel.say(g.askAbout(web.epoch, "vessel"))
		}
		g.run(300 * ms)
		web.mustCommit(offered, "yard")
	}
	t.Run("control, it asks about one", func(t *testing.T) { play(t, 1) })
	t.Run("it asks about thousands", func(t *testing.T) { play(t, 2000) })
	t.Run("control, about one while an acceptor is away", func(t *testing.T) { play(t, 1, 2) })
	t.Run("about thousands while an acceptor is away", func(t *testing.T) {
		knownbug.Fails(t, "open-20")
		play(t, 2000, 2)
	})
}
