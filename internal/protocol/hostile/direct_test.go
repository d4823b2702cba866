package hostile

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// farApart is a group on long links. Member 0 coordinates, and the test speaks for the services at
// member 1, which therefore hears of a transaction's votes in no other way.
type farApart struct {
	*group
	web, yard, vessel, rogue *visitor
	accepted                 *[]protocol.Accepted // what member 1 has told the client
}

func newFarApart(t *testing.T) farApart {
	g := newGroup(t, settings{epochs: acceptor.DefaultEpochs, retention: time.Hour, distance: 10 * ms})
	g.service(0, "silent", "yard", "vessel")
	f := farApart{g, g.client(0, "web"), g.service(1, "yard", "yard"), g.service(1, "vessel", "vessel"), g.service(1, "rogue", "rogue"), nil}
	f.web.say(protocol.Introduce{Replica: 7})
	f.accepted = f.listen("web", 7)
	return f
}

// listen introduces a client to member 1.
func (f farApart) listen(holder string, name protocol.Replica) *[]protocol.Accepted {
	v := f.client(1, holder)
	v.say(protocol.Introduce{Replica: name})
	f.run(10 * ms)
	return heard[protocol.Accepted](v)
}

func (f farApart) begin() protocol.ID {
	defer f.run(10 * ms)
	return f.web.submit("yard", "vessel")
}

func (f farApart) vote(v *visitor, m protocol.Vote) {
	v.say(protocol.DirectVote{Vote: m})
	f.run(10 * ms)
}

func (f farApart) want(when string, outcomes ...protocol.Outcome) {
	f.Helper()
	if !slices.EqualFunc(*f.accepted, outcomes, func(m protocol.Accepted, o protocol.Outcome) bool { return m.Outcome == o }) {
		f.Fatalf("%s, the client has been sent %+v; want %v", when, *f.accepted, outcomes)
	}
}

func TestDirectVotesCountOnceAndOnlyForTheirSender(t *testing.T) {
	f := newFarApart(t)
	namesake := f.listen("another credential", 7)
	id := f.begin()
	f.vote(f.yard, protocol.Vote{ID: id, Service: "yard", Prepared: true})
	f.vote(f.yard, protocol.Vote{ID: id, Service: "yard", Prepared: true})
	f.want("after one service has voted twice")
	f.vote(f.rogue, protocol.Vote{ID: id, Service: "vessel", Prepared: true})
	f.vote(f.rogue, protocol.Vote{ID: id, Service: "rogue", Vetoed: true})
	f.want("after the votes of a service that has no part")
	f.vote(f.vessel, protocol.Vote{ID: id, Service: "vessel"})
	f.want("after a no that is not final")
	f.vote(f.vessel, protocol.Vote{ID: id, Service: "vessel", Prepared: true})
	if f.want("after all the votes", protocol.Committed); len(*namesake) > 0 {
		t.Errorf("a client took another's name, and was sent %+v", *namesake)
	}
}

func TestDirectVotesWaitForASubmissionAndOutlastAnothersFlood(t *testing.T) {
	f := newFarApart(t)
	m := f.mint(f.web.epoch, nil, "yard", "vessel")
	f.vote(f.yard, protocol.Vote{ID: m.ID, Service: "yard", Prepared: true})
	f.vote(f.vessel, protocol.Vote{ID: m.ID, Service: "vessel", Prepared: true})
	for range 20_000 {
		f.rogue.say(protocol.DirectVote{Vote: protocol.Vote{ID: f.invent(m.ID.Epoch), Service: "rogue", Prepared: true}})
	}
	if f.run(10 * ms); f.members[1].Inspect(m.ID).Accepted != nil {
		t.Fatal("a transaction that no client has submitted was accepted")
	}
	f.web.say(m)
	f.run(10 * ms)
	f.want("after the submission", protocol.Committed)
}

func TestDirectVotesAreNotAcceptedAfterAPromise(t *testing.T) {
	f := newFarApart(t)
	id := f.begin()
	f.crash(2) // so that the ballot waits for the services
	f.members[0].GiveUp(f.now, id)
	f.run(10 * ms)
	f.vote(f.yard, protocol.Vote{ID: id, Service: "yard", Prepared: true})
	f.vote(f.vessel, protocol.Vote{ID: id, Service: "vessel", Prepared: true})
	f.want("after a promise")
}

func TestDirectVotesToARestartedMemberAreNotAnswered(t *testing.T) {
	f := newFarApart(t)
	m := f.mint(f.web.epoch, nil, "yard")
	f.start(1)
	f.run(30 * ms)
	f.accepted = f.listen("web", 7)
	f.web.say(m)
	f.run(10 * ms)
	if why, refused := f.web.denied[m.ID]; refused {
		t.Fatalf("refused: %+v", why)
	}
	f.vote(f.service(1, "yard", "yard"), protocol.Vote{ID: m.ID, Service: "yard", Prepared: true})
	f.want("in a series from before the restart")
}

func TestADirectVotesResultGoesOnlyToItsOwnClient(t *testing.T) {
	f := newFarApart(t)
	m := f.mint(f.web.epoch, nil, "yard", "vessel")
	m.Replicas = make([]protocol.Replica, len(m.Ops))
	m.ID = m.Roster().ID(m.ID.Epoch)
	f.web.say(m)
	f.run(10 * ms)
	f.vote(f.yard, protocol.Vote{ID: m.ID, Service: "yard", Prepared: true, Result: "bay 7", Client: f.web.Holder})
	f.vote(f.vessel, protocol.Vote{ID: m.ID, Service: "vessel", Prepared: true, Result: "berth 2", Client: "another"})
	f.want("after both votes", protocol.Committed)
	if r := (*f.accepted)[0].Results; r == nil || !slices.Equal(r.Values, []string{"bay 7", ""}) {
		t.Errorf("the results are %+v", r)
	}
}

func TestDirectVotesCarryResultsUnlessTheyAreLong(t *testing.T) {
	f := newFarApart(t)
	f.service(0, "silent too", "rogue")
	for _, result := range []string{"bay 7", strings.Repeat("x", protocol.MaxVoteResultBytes)} {
		m := f.mint(f.web.epoch, []byte(result), "yard", "vessel", "rogue")
		m.Replicas = make([]protocol.Replica, len(m.Ops))
		m.ID = m.Roster().ID(m.ID.Epoch)
		f.web.say(m)
		f.run(10 * ms)
		for _, v := range []*visitor{f.rogue, f.vessel, f.yard} {
			f.vote(v, protocol.Vote{ID: m.ID, Service: v.Holder, Prepared: true, Result: result})
		}
	}
	f.want("after short results and long ones", protocol.Committed)
	if r := (*f.accepted)[0].Results; r == nil || !slices.Equal(r.Values, []string{"bay 7", "bay 7", "bay 7"}) {
		t.Errorf("the results are %+v", r)
	}
}
