package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// inquiriesAfter counts the inquiries that member 0 sends in the 5 s after a request.
func (v *visitor) inquiriesAfter(ask protocol.Ask) (n int) {
	v.at.onSend = func(m protocol.Message) {
		if _, ok := m.(protocol.Inquiry); ok {
			n++
		}
	}
	v.say(ask)
	v.at.g.run(5 * time.Second)
	return n
}

func TestARosterThatRepeatsANameCausesNoInquiries(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	g.crash(2)
	g.store("yard", 0)
	rogue := g.service(0, "rogue", "rogue")
	ask := g.askAbout(rogue.epoch, append(slices.Repeat([]string{"yard"}, protocol.MaxServices-1), "rogue")...)
	if n := rogue.inquiriesAfter(ask); n > 0 {
		t.Errorf("one request caused %d inquiries", n)
	}
}

func TestAServiceWithManySilentSessionsCausesFewInquiries(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	g.crash(2)
	var rogue *visitor
	ask := g.askAbout(g.client(0, "web").epoch, "rogue")
	for range 1024 {
		rogue = g.service(0, "rogue", "rogue")
		rogue.say(ask)
	}
	if n := rogue.inquiriesAfter(ask); n == 0 || n > 150 {
		t.Errorf("one transaction caused %d inquiries in 5 s", n)
	}
}

// Only the replica that is preparing a part can answer for it, however many others there are.
func TestTheReplicaThatAsksIsAskedAmongMany(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	g.crash(2)
	for range 1000 {
		g.service(0, "yard", "yard")
	}
	_, sessions := g.store("yard", 0)
	ask := g.askAbout(sessions[0].epoch, "yard")
	sessions[0].say(ask)
	if g.run(time.Second); g.decided[ask.ID] != protocol.Aborted {
		t.Errorf("after a second the transaction is %v", g.decided[ask.ID])
	}
}

func TestReplicasAreAskedInTurnUntilOneAnswers(t *testing.T) {
	t.Parallel()
	g := newGroup(t, production)
	g.crash(2)
	for range 15 {
		g.service(0, "yard", "yard")
	}
	g.store("yard", 0)
	client := g.client(0, "web")
	const asked = 50
	for range asked {
		client.say(g.askAbout(client.epoch, "yard"))
	}
	if g.run(3 * time.Second); len(client.told) != asked {
		t.Errorf("%d of %d transactions were decided in 3 s", len(client.told), asked)
	}
}
