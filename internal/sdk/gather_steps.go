package sdk

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A try in steps crosses the network four times for each step. Spread over every acceptor, those messages make many small
// packets, and on a machine that is short of CPU each of them waits for a thread. So the clients there all use one member as
// the coordinator of such tries, and one other as their relay. With CPU to spare they spread out, which uses every acceptor's
// machine. journal/gathering-steps.md has the measurements.

// shortageMemory keeps clients together between samples of a machine that is only just short of CPU.
const shortageMemory = time.Second

// noteShortage is called in each turn. A client that makes no steps samples nothing.
func (c *Client) noteShortage() {
	if c.makesSteps.Load() && c.runner.ShortOfCPU() {
		c.gathersUntil.Store(int64(c.Now() + shortageMemory))
	}
}

func (c *Client) gathers() bool { return int64(c.Now()) < c.gathersUntil.Load() }

// ChooseRelay returns the acceptor that is to pass on a try's steps, unless [pickRelay] finds a better one for a service.
func (c *Client) ChooseRelay() protocol.AcceptorID {
	candidates := c.coordinators.Load().candidates
	if len(candidates) == 0 {
		return 0
	}
	relay := pick(candidates)
	if c.gathers() {
		_, relay = gather(candidates, relay)
	}
	return relay.id()
}

// AfterSteps takes the choice of [Client.Choose], and returns the coordinator for a first try that has made steps.
func (c *Client) AfterSteps(chosen Candidate) Candidate {
	if c.gathers() && rand.IntN(explorerEvery) != 0 {
		chosen, _ = gather(c.coordinators.Load().candidates, chosen)
	}
	return chosen
}

// gather returns the first two members of the chosen one's group that are fit, and as near as it. If there are not two,
// or the group has a sole coordinator anyway, the choice stands.
func gather(candidates []Candidate, chosen Candidate) (coordinator, relay Candidate) {
	suits := func(x Candidate) bool {
		return x.group() == chosen.group() && x.distance < chosen.distance+nearer && x.isFit(candidates)
	}
	first := slices.IndexFunc(candidates, suits)
	second := slices.IndexFunc(candidates[first+1:], suits)
	if second < 0 || soleCoordinator(candidates, chosen.group()) != nil {
		return chosen, chosen
	}
	return candidates[first], candidates[first+1+second]
}
