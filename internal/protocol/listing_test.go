package protocol_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// A listingStory is about a service whose parts are listed by their coordinator, the first acceptor.
type listingStory struct {
	*contest
	voter, client *contestant
	heard         []protocol.Message // since the last vote, whether lost or not
	lose          func(protocol.Message) bool
}

func newListingStory() *listingStory {
	c := newContest(1, 1)
	c.voteDeadline = 3 * time.Second
	c.restart(c.acceptors[0])
	l := &listingStory{contest: c, voter: c.serveVolume(volume{}, 0)}
	l.client = &contestant{c: c, Machine: mute{}, who: protocol.Identity{Role: protocol.RoleClient}}
	c.loses = func(m protocol.Message) bool {
		l.heard = append(l.heard, m)
		return l.lose != nil && l.lose(m)
	}
	c.heal()
	c.run(time.Second)
	l.book() // a process shows its first part itself
	c.run(3 * time.Second)
	return l
}

func is[M protocol.Message](m protocol.Message) bool {
	_, is := m.(M)
	return is
}

func heard[M protocol.Message](l *listingStory) (all []M) {
	for _, m := range l.heard {
		if m, is := m.(M); is {
			all = append(all, m)
		}
	}
	return all
}

func (l *listingStory) submit(service string) protocol.Part {
	m := protocol.Submit{Ops: []protocol.Op{{Service: service}}}
	m.Nonce = protocol.Nonce{byte(l.Uint64()), byte(l.Uint64())}
	m.ID = protocol.Mint(l.acceptors[0].Machine.(*acceptor.Acceptor).Status().Notice.Epoch, m.Nonce, m.Ops)
	l.hand(l.client, l.acceptors[0], m)
	l.heal()
	return protocol.Part{ID: m.ID, Service: service}
}

func (l *listingStory) machine() *participant.Participant {
	return l.voter.Machine.(*participant.Participant)
}

// vote has a new part prepared, and leaves in flight whatever its process then says.
func (l *listingStory) vote() protocol.Part {
	for _, n := range l.stores {
		n.marker.prepares = 0
	}
	part := l.submit("vessel")
	l.voter = l.stores[slices.IndexFunc(l.stores, func(n *contestant) bool { return n.marker.prepares > 0 })]
	p := l.machine()
	l.heard, l.voter.volume[seriesOf(part)] = nil, 1
	p.Prepared(l.now, part, nil)
	p.Tick(l.now)
	p.Synced(l.now)
	return part
}

func (l *listingStory) book() protocol.Part {
	part := l.vote()
	l.run(50 * time.Millisecond)
	l.machine().Finished(l.now, part, true)
	return part
}

// counted reports whether the coordinator has proposed to commit a part.
func (l *listingStory) counted(part protocol.Part) bool {
	return slices.ContainsFunc(heard[protocol.Phase2a](l), func(m protocol.Phase2a) bool {
		return m.ID == part.ID && m.Votes.Outcome() == protocol.Committed
	})
}

// unanswered leaves a vote with its coordinator, which is alone in having listed the part. No Show gets through.
func (l *listingStory) unanswered() (protocol.Part, protocol.ListParts) {
	l.lose = func(m protocol.Message) bool { return is[protocol.ListParts](m) || is[protocol.Show](m) }
	part := l.vote()
	l.run(30 * time.Millisecond)
	return part, heard[protocol.ListParts](l)[0]
}

func TestAServiceSendsOneMessageForAPartThatIsListed(t *testing.T) {
	t.Parallel()
	l := newListingStory()
	part := l.book()
	l.heal()
	votes, others := len(heard[protocol.UnlistedVote](l)), len(heard[protocol.Show](l))+len(heard[protocol.Vote](l))
	if !l.counted(part) || votes != 1 || others != 0 {
		t.Errorf("whether it commits is %t, after %d votes and %d other messages", l.counted(part), votes, others)
	}
}

func TestAMemberListsAPartOnlyIfItsVoterCouldShowIt(t *testing.T) {
	t.Parallel()
	for story, meanwhile := range map[string]func(*listingStory){
		"control": func(*listingStory) {},
		"it has been superseded": func(l *listingStory) {
			l.voter.marker.hangs = true
			l.serveVolume(maps.Clone(l.voter.volume), 0)
			l.pass(3 * time.Second)
		},
		"it has yet to find a newcomer's mark": func(l *listingStory) {
			l.voter.marker.hangs = true
			newcomer := &contestant{c: l.contest, Machine: mute{}, who: l.voter.who}
			l.hand(newcomer, l.acceptors[1], protocol.Claim{Store: 1, Confirmed: true})
			mark := protocol.StoreMark{Writer: protocol.MarkSeries(2), Count: 1, State: protocol.Serving}
			l.hand(newcomer, l.acceptors[1], protocol.Post{Version: 1, Own: mark})
			l.heal()
		},
		"it serves from another server": func(l *listingStory) {
			l.machine().FailedOver()
			l.pass(8 * time.Second)
			if boards := heard[protocol.Board](l); !boards[len(boards)-1].Lists {
				t.Error("its new parts are not listed either, so nothing is shown")
			}
		},
	} {
		l := newListingStory()
		_, request := l.unanswered()
		meanwhile(l)
		l.hand(l.acceptors[0], l.acceptors[1], request)
		for _, link := range l.links {
			if story == "control" && slices.ContainsFunc(slices.Concat(link.inbox[:]...), is[protocol.PartsListed]) {
				t.Error("the member answers before its sync")
			}
		}
		l.heal()
		if listed := heard[protocol.PartsListed](l)[0].Listed == 1; listed != (story == "control") {
			t.Errorf("%s: whether the part is listed is %t", story, listed)
		}
	}
}

func TestAnUnlistedVoteCountsOnlyOnceAMajorityHasListedIt(t *testing.T) {
	t.Parallel()
	for story, change := range map[string]func(*listingStory, *protocol.PartsListed){
		"control":                  func(*listingStory, *protocol.PartsListed) {},
		"the member has refused":   func(_ *listingStory, m *protocol.PartsListed) { m.Listed = 2 },
		"it answers another batch": func(_ *listingStory, m *protocol.PartsListed) { m.Batch.Index++ },
		"or another incarnation":   func(_ *listingStory, m *protocol.PartsListed) { m.Batch.Incarnation++ },
		"the voter now serves from another server": func(l *listingStory, _ *protocol.PartsListed) {
			l.machine().FailedOver()
			l.pass(3 * time.Second)
		},
	} {
		l := newListingStory()
		part, request := l.unanswered()
		answer := protocol.PartsListed{Batch: request.Batch, Listed: 1}
		change(l, &answer)
		l.hand(l.acceptors[1], l.acceptors[0], answer)
		if l.run(20 * time.Millisecond); l.counted(part) != (story == "control") {
			t.Errorf("%s: whether the vote counts is %t", story, l.counted(part))
		}
	}
}

func TestAnUnlistedVoteForAnothersTransactionListsNothing(t *testing.T) {
	t.Parallel()
	l := newListingStory()
	l.book()
	writer := heard[protocol.UnlistedVote](l)[0].Writer
	yard := &contestant{c: l.contest, Machine: mute{}, who: l.voter.who}
	yard.who.Services = []string{"yard"}
	l.connect(yard, l.acceptors[0])
	id := l.submit("yard").ID
	l.heard = nil
	for _, service := range []string{"vessel", "yard"} {
		vote := protocol.Vote{ID: id, Service: service, Prepared: true}
		l.hand(l.voter, l.acceptors[0], protocol.UnlistedVote{Vote: vote, Writer: writer})
	}
	if l.run(20 * time.Millisecond); len(heard[protocol.ListParts](l)) > 0 {
		t.Error("the members are asked to list a part that the voter does not have")
	}
}

func TestAServiceShowsAPartThatItsCoordinatorCannotList(t *testing.T) {
	t.Parallel()
	for story, sign := range map[string]func(*listingStory, protocol.Part, protocol.ListParts){
		"control": func(*listingStory, protocol.Part, protocol.ListParts) {},
		"the members refuse": func(l *listingStory, _ protocol.Part, request protocol.ListParts) {
			for _, a := range l.acceptors[1:] {
				l.hand(a, l.acceptors[0], protocol.PartsListed{Batch: request.Batch})
			}
		},
		"an acceptor inquires": func(l *listingStory, part protocol.Part, _ protocol.ListParts) {
			l.hand(l.acceptors[1], l.voter, protocol.Inquiry{ID: part.ID, Service: part.Service})
		},
		"time passes": func(l *listingStory, _ protocol.Part, _ protocol.ListParts) {
			l.machine().Reviewed(l.now+time.Second/2, nil, true)
		},
	} {
		l := newListingStory()
		part, request := l.unanswered()
		l.lose = is[protocol.ListParts]
		sign(l, part, request)
		if l.run(150 * time.Millisecond); l.counted(part) == (story == "control") {
			t.Errorf("%s: whether the part commits is %t", story, l.counted(part))
		}
	}
}

// The process is never told the outcome, and the routine lists leave its own part out.
func TestALostCommitIsFoundThoughNoRoutineListHasIt(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		l := newListingStory()
		l.lose = func(m protocol.Message) bool { return is[protocol.Decision](m) || is[protocol.Show](m) }
		part := l.vote()
		if lost {
			delete(l.voter.volume, seriesOf(part))
		}
		l.run(4 * time.Second)
		lists := heard[protocol.Commits](l)
		if len(lists) == 0 || slices.ContainsFunc(lists, func(m protocol.Commits) bool { return m.Total > 0 }) {
			t.Errorf("the routine lists are %+v", lists)
		}
		if kept, _ := l.listedBy(l.acceptors[1]); slices.Contains(kept, part) != lost {
			t.Errorf("whether the part is lost is %t, and the acceptor keeps %v", lost, kept)
		}
	}
}

// The replica that voted dies, and the store then loses its part.
func TestALostCommitIsFoundThoughItWasListedForADeadReplica(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		l := newListingStory()
		l.serveVolume(l.voter.volume, 0)
		l.run(3 * time.Second)
		for range 8 { // so that each has shown a part
			l.book()
		}
		l.run(3 * time.Second)
		part := l.book()
		other := l.stores[1-slices.Index(l.stores, l.voter)]
		if other.marker.finishes = nil; len(heard[protocol.UnlistedVote](l)) != 1 {
			t.Fatal("the part was not left to its coordinator")
		}
		if l.remove(l.voter); lost {
			delete(other.volume, seriesOf(part))
		}
		if l.run(3 * time.Second); slices.Contains(other.marker.finishes, part) != lost { // which would report the loss
			t.Errorf("whether the part is lost is %t, and whether the other replica takes it up is not", lost)
		}
	}
}

func TestALongRoutineListComesInSmallPieces(t *testing.T) {
	t.Parallel()
	const commits = 2000
	l := newListingStory()
	for i := range uint32(commits) {
		l.accept(nthPart(1+i), l.acceptors[0])
		l.voter.volume[seriesOf(nthPart(1+i))] = 1
	}
	most, reads := 0, l.voter.marker.reads
	for range 400 {
		l.heard = nil
		l.run(10 * time.Millisecond)
		parts := 0
		for _, m := range heard[protocol.Commits](l) {
			parts += len(m.Parts)
		}
		most = max(most, parts)
	}
	reads = l.voter.marker.reads - reads
	if kept, _ := l.listedBy(l.acceptors[0]); most > commits/10 || len(kept) > 0 || reads < commits {
		t.Errorf("%d parts came at once, %d were looked for, and %d are kept", most, reads, len(kept))
	}
}
