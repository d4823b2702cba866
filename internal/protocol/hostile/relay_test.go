package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// heard collects the messages of one type that a visitor is sent, and lets it go on reacting.
func heard[M protocol.Message](v *visitor) *[]M {
	all, react := new([]M), v.react
	v.react = func(m protocol.Message) {
		if m, ok := m.(M); ok {
			*all = append(*all, m)
		}
		if react != nil {
			react(m)
		}
	}
	return all
}

func TestACallIsRelayedOnlyWithinBothCredentials(t *testing.T) {
	g := newGroup(t, production)
	yard, rogue, web := g.service(0, "yard", "yard"), g.service(0, "rogue", "rogue"), g.client(0, "web", "yard")
	requests, rogueRequests, responses := heard[protocol.Request](yard), heard[protocol.Request](rogue), heard[protocol.Response](web)

	web.say(protocol.Request{Tag: 1, Service: "yard", Client: "somebody else", From: rogue.peer})
	web.say(protocol.Request{Tag: 2, Service: "rogue"})
	rogue.say(protocol.Request{Tag: 3, Service: "yard"})
	g.run(10 * ms)
	if r := *requests; len(r) != 1 || r[0].Client != "web" || r[0].From != web.peer || len(*rogueRequests) > 0 {
		t.Fatalf("the yard was sent %+v, and the rogue %+v", r, *rogueRequests)
	}

	rogue.say(protocol.Response{Tag: 1, Service: "yard", To: web.peer, Body: []byte("forged")})
	rogue.say(protocol.Response{Tag: 1, Service: "rogue", To: web.peer, Body: []byte("unwanted")})
	yard.say(protocol.Response{Tag: 1, Service: "yard", To: web.peer, Body: []byte("bay 7"), Why: &protocol.Why{}})
	g.run(10 * ms)
	if r := *responses; len(r) != 2 || r[0].Tag != 2 || r[0].Why.Cause != protocol.Invalid || string(r[1].Body) != "bay 7" || r[1].Why != nil {
		t.Fatalf("the client was sent %+v", r)
	}
}

func TestAcceptorsRelayToTheSameReplica(t *testing.T) {
	g := newGroup(t, production)
	chosen := map[uint16][]protocol.Replica{}
	for at, replicas := range [][]protocol.Replica{{0xa5 << 56, 0x3c << 40, 77}, {77, 0xa5 << 56, 0x3c << 40}} {
		for _, replica := range replicas {
			v := g.service(at, "yard", "yard")
			v.say(protocol.Introduce{Replica: replica})
			v.react = func(m protocol.Message) {
				if m, ok := m.(protocol.Request); ok {
					chosen[m.Affinity] = append(chosen[m.Affinity], replica)
				}
			}
		}
		web := g.client(at, "web")
		for affinity := range uint16(100) {
			web.say(protocol.Request{Service: "yard", Affinity: affinity})
		}
	}
	g.run(10 * ms)
	used := map[protocol.Replica]bool{}
	for affinity, replicas := range chosen {
		if used[replicas[0]] = true; len(replicas) != 2 || replicas[0] != replicas[1] {
			t.Errorf("affinity %d went to %x", affinity, replicas)
		}
	}
	if len(used) != 3 {
		t.Errorf("only %d of 3 replicas were used", len(used))
	}
}

func TestAPrepareGoesToItsReplicaAndTheResultToItsClient(t *testing.T) {
	g := newGroup(t, production)
	var replicas []*visitor
	for _, name := range []string{"\x01", "\x02", "\x03"} {
		v := g.service(0, "yard", "yard")
		v.say(protocol.Introduce{Replica: protocol.Replica(name[0])})
		v.react = func(m protocol.Message) {
			if p, ok := m.(protocol.Prepare); ok {
				v.say(protocol.Vote{ID: p.ID, Service: "yard", Prepared: true, Result: name + p.Client})
			} else if d, ok := m.(protocol.Decision); ok && d.Results != nil {
				t.Error("a service was sent the results")
			}
		}
		replicas = append(replicas, v)
	}
	web := g.client(0, "web")
	decisions := heard[protocol.Decision](web)
	resultFrom := func(replica protocol.Replica) string {
		m := g.mint(web.epoch, nil, "yard")
		m.Replicas = []protocol.Replica{replica}
		web.say(m)
		if g.run(30 * ms); web.denied[m.ID].Cause != protocol.Invalid {
			t.Fatal("the id does not cover the replicas")
		}
		m.ID = m.Roster().ID(web.epoch)
		web.say(m)
		g.run(30 * ms)
		i := slices.IndexFunc(*decisions, func(d protocol.Decision) bool { return d.ID == m.ID && d.Results != nil })
		if i < 0 {
			t.Fatalf("the client was told %+v", *decisions)
		}
		return (*decisions)[i].Results.Values[0]
	}
	for range 5 {
		if got := resultFrom(2); got != "\x02web" {
			t.Fatalf("the result is %q", got)
		}
	}
	replicas[1].leave()
	if got := resultFrom(2); got != "\x01web" && got != "\x03web" {
		t.Fatalf("with its replica gone, the result is %q", got)
	}
}

// A stranger has a copy of the desk's transaction, and submits it elsewhere while the service is preparing it.
func TestAVotesResultGoesOnlyToItsOwnClient(t *testing.T) {
	for name, want := range map[string]string{"desk": "bay 7", "stranger": ""} {
		g := newGroup(t, production)
		yard := g.slowService(0, 1, 2)
		desk, second := g.client(0, "desk"), g.client(1, name)
		first, copied := heard[protocol.Decision](desk), heard[protocol.Decision](second)
		m := g.mint(desk.epoch, nil, "yard")
		m.Replicas = []protocol.Replica{0}
		m.ID = m.Roster().ID(desk.epoch)
		for _, client := range []*visitor{desk, second} {
			client.say(m)
			g.run(10 * ms)
		}
		part := protocol.Part{ID: m.ID, Service: "yard"}
		yard.prepares = nil // which it would decline
		yard.SetResult(part, "bay 7")
		yard.Prepared(g.now, part, nil)
		yard.run(time.Second)
		for told, want := range map[*[]protocol.Decision]string{first: "bay 7", copied: want} {
			if len(*told) == 0 || (*told)[0].Results == nil || (*told)[0].Results.Values[0] != want {
				t.Errorf("beside a %s, a client was told %+v, and should have the result %q", name, *told, want)
			}
		}
	}
}

func TestAFloodOfCallsLeavesRoomOnAFullLink(t *testing.T) {
	g := newGroup(t, production)
	requests := heard[protocol.Request](g.service(0, "yard", "yard"))
	flood, web := g.client(0, "flood"), g.client(0, "web")
	g.members[0].behind = 50 * ms
	for range 1000 {
		flood.say(protocol.Request{Service: "yard", Body: make([]byte, protocol.MaxPayloadBytes)})
	}
	web.say(protocol.Request{Service: "yard"})
	g.run(10 * ms)
	if n := len(*requests); n > 32 || (*requests)[n-1].Client != "web" || g.members[0].Status().Rationed.Calls != uint64(1001-n) {
		t.Errorf("%d calls were relayed, the last from %q", n, (*requests)[n-1].Client)
	}
}

// Outcomes queue on the same link, and loss can leave it narrower than one credential's share.
func TestCallsAddNothingToACongestedLink(t *testing.T) {
	g := newGroup(t, production)
	requests := heard[protocol.Request](g.service(0, "yard", "yard"))
	web := g.client(0, "web")
	for want, behind := range []protocol.Time{150 * ms, 149 * ms} {
		g.members[0].behind = behind
		web.say(protocol.Request{Service: "yard"})
		if g.run(10 * ms); len(*requests) != want {
			t.Errorf("%d calls were relayed to a link that is %v behind, want %d", len(*requests), behind, want)
		}
	}
}
