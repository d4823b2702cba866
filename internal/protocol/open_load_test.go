package protocol_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Each test here shows, by a count, work that is added just when its receiver is behind.

// The members have the part's Show, and their answers are slow.
func TestAPartIsShownOnceToAMemberThatIsSlowToAnswer(t *testing.T) {
	withOpenBug(t, "load-24002", "the answers are prompt", func(t *testing.T, isControl bool) {
		l := newListingStory()
		l.unanswered()
		l.lose = func(m protocol.Message) bool { return is[protocol.ListParts](m) || is[protocol.Shown](m) && !isControl }
		for range 5 {
			l.now += 200 * time.Millisecond
			l.machine().Reviewed(l.now, nil, true)
			l.heal()
		}
		if shows := len(heard[protocol.Show](l)); shows == 0 || shows > len(l.acceptors) {
			t.Errorf("one part was shown %d times to %d members, in sessions that never ended", shows, len(l.acceptors))
		}
	})
}

// The coordinator has asked the members to list the part, and waits behind a queue of 0.6 s. Nobody has failed.
func TestAQueueDoesNotMakeAServiceShowWhatItsCoordinatorIsListing(t *testing.T) {
	withOpenBug(t, "load-24004", "the queue is of 0.3 s", func(t *testing.T, isControl bool) {
		l := newListingStory()
		l.lose = is[protocol.PartsListed]
		l.vote()
		if l.run(300 * time.Millisecond); !isControl {
			l.run(300 * time.Millisecond)
		}
		l.machine().Reviewed(l.now, nil, true)
		l.heal()
		if asked, shows := len(heard[protocol.ListParts](l)), len(heard[protocol.Show](l)); asked == 0 || shows > 0 {
			t.Errorf("the coordinator has sent %d requests to list the part, and its service %d more", asked, shows)
		}
	})
}

// Whatever is added to such a link comes before the outcomes that free its service's locks.
func TestLargePayloadsAreNotAddedToALinkThatIsSecondsBehind(t *testing.T) {
	withOpenBug(t, "load-24003", "the payloads are small", func(t *testing.T, isControl bool) {
		r, payload := startRig(t, rigSetup{}), make([]byte, 60_000)
		if r.behind = 3 * time.Second; isControl {
			payload = payload[:64]
		}
		r.delay("port", "Prepare")
		for n := range byte(100) {
			m := protocol.Submit{Nonce: protocol.Nonce{n}, Ops: []protocol.Op{{Service: "port", Payload: payload}}}
			m.ID = protocol.Mint(r.process("A").acceptor().Status().Notice.Epoch, m.Nonce, m.Ops)
			r.process("A").machine.Receive(r.now, r.process("client").links[0].peer, m)
		}
		r.run(0)
		queued := 0
		for _, d := range r.held {
			queued += len(d.message.(protocol.Prepare).Op.Payload)
		}
		if queued == 0 || queued > 256<<10 {
			t.Errorf("%d bytes were added to a link that is %v behind", queued, r.behind)
		}
	})
}
