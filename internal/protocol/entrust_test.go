package protocol_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/identity"
)

// carriesARecord is true of the messages by which acceptors give each other commits.
func carriesARecord(m protocol.Message) bool { return kind(m) == "Entrust" || kind(m) == "Request" }

// commitFor has every acceptor accept so many parts in each second, which the store has.
func (c *contest) commitFor(seconds, rate uint32, data volume, inReach []*contestant) {
	for range seconds {
		epoch := c.newPart(0).ID.Epoch
		for range rate {
			part := nthPart(uint32(2 + len(data)))
			part.ID.Epoch, data[seriesOf(part)] = epoch, 1
			for _, a := range c.acceptors {
				a.logged(commitIn(0, part))
			}
		}
		c.runReaching(time.Second, inReach)
	}
}

// listedBy returns what an acceptor would show a newcomer.
func (c *contest) listedBy(a *contestant) (parts []protocol.Part, marks []protocol.StoreMark) {
	n := &contestant{c: c, Machine: mute{}, who: protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"vessel"}}}
	defer c.isolate(n)
	c.hand(n, a, protocol.Claim{Store: 1, Confirmed: true})
	c.hand(n, a, protocol.Post{Version: 1, Check: 1, Own: protocol.StoreMark{Writer: protocol.MarkSeries(1), Count: 1}})
	a.sync()
	for _, m := range c.links[len(c.links)-1].inbox[0] {
		list, _ := m.(protocol.Commits)
		board, _ := m.(protocol.Board)
		parts, marks = append(parts, list.Parts...), append(marks, board.Marks...)
	}
	return parts, marks
}

func TestALostCommitIsFoundHoweverLongNoMarkHasBeenHeardOf(t *testing.T) {
	withLoss(t, 1, func(c *contest, data volume, part protocol.Part) *contestant {
		c.run(time.Second)
		c.accept(part, c.acceptors...)
		c.commitFor(12, 2100, data, nil)
		defer c.heal()
		return c.serveVolume(data, 0)
	})
}

func TestAMarkThatOnlyOtherMembersHearOfShortensAListAndTakesItsPlace(t *testing.T) {
	t.Parallel()
	c := newContest(1, 1)
	n := c.serveVolume(volume{}, 0)
	c.heal()
	c.run(time.Second)
	c.isolate(n)
	const seconds, rate = 18, 10
	var backups []volume // each lacks one second's commits
	for range seconds {
		backups = append(backups, maps.Clone(n.volume))
		c.commitFor(1, rate, n.volume, c.acceptors[:2])
	}
	parts, marks := c.listedBy(c.acceptors[2])
	covered := seconds - len(parts)/rate
	if covered < seconds/2 || !slices.ContainsFunc(marks, func(m protocol.StoreMark) bool {
		return m.State == protocol.Serving && m.Count > backups[covered-1][m.Writer]
	}) {
		t.Errorf("the member that is cut off lists %d of %d commits, and has the marks %+v", len(parts), seconds*rate, marks)
	}
}

func TestAMarkThatIsRaisedWhileAPartIsInDoubtCoversOnlyOtherEpochs(t *testing.T) {
	t.Parallel()
	c, part := newContest(1, 1), nthPart(1)
	part.ID.Epoch.Series = 1 << 62 // of no group, so that no outcome comes
	n := c.serveVolume(volume{}, 0)
	c.heal()
	c.accept(part, c.acceptors...)
	c.isolate(n)
	c.run(time.Second)
	c.commitFor(3, 10, n.volume, c.acceptors)
	c.run(4 * time.Second)
	c.restart(c.acceptors[0])
	if parts, _ := c.listedBy(c.acceptors[0]); !slices.Equal(parts, []protocol.Part{part}) {
		t.Errorf("the acceptor lists %v", parts)
	}
}

func TestAServiceWhoseMarksCoverNothingIsRefusedUntilTheyDo(t *testing.T) {
	t.Parallel()
	c := newContest(1, 1)
	n, client := c.serveVolume(volume{}, 0), &contestant{c: c, Machine: mute{}, who: protocol.Identity{Role: protocol.RoleClient}}
	c.heal()
	c.run(time.Second)
	c.storeTime = 40 * time.Second
	c.commitFor(32, 150, n.volume, c.acceptors)
	for _, covered := range []bool{false, true} {
		if c.storeTime = 0; covered {
			c.runReaching(15*time.Second, c.acceptors)
		}
		submit := protocol.Submit{Ops: []protocol.Op{{Service: "vessel"}}}
		submit.ID = submit.Roster().ID(c.newPart(0).ID.Epoch)
		c.isolate(client)
		c.hand(client, c.acceptors[0], submit)
		if slices.ContainsFunc(c.links[len(c.links)-1].inbox[0], func(m protocol.Message) bool { return kind(m) == "Refusal" }) == covered {
			t.Errorf("whether a mark has covered its commits is %t, and so is whether it is refused more", covered)
		}
	}
}

func TestALostCommitIsFoundThoughItsRecordIsSlowToReachASuccessor(t *testing.T) {
	withLoss(t, 2, func(c *contest, data volume, part protocol.Part) *contestant {
		c.accept(part, c.acceptors[:3]...)
		retiring := c.layout.Groups[0]
		retiring.Stage, retiring.Successor, c.loses = protocol.Retiring, 1, carriesARecord
		c.hand(c.acceptors[1], c.acceptors[0], protocol.Layout{Groups: []protocol.Group{retiring}})
		for _, saved := range []bool{false, true} {
			c.heal()
			if c.run(2 * time.Second); c.acceptors[3].Machine.(*acceptor.Acceptor).Layout().Retired(0) != saved {
				t.Errorf("whether the successor has saved the record is %t, and whether the group has retired is %t", saved, !saved)
			}
			c.loses = nil
			for _, a := range c.acceptors[3:] {
				c.restart(a)
			}
		}
		next := c.serveVolume(data, 0)
		c.runAmong(100*time.Millisecond, c.acceptors[3:])
		return next
	})
}

func TestACommitThatOnlyAClosingChoseIsSavedByTheOthersFirst(t *testing.T) {
	t.Parallel()
	for closer := range 2 { // the first has the commit, and the second hears of it in a report
		c, part := acceptedAlone(volume{})
		c.loses = carriesARecord
		for _, saved := range []bool{false, true} {
			for end := c.now + 40*time.Second; c.now < end; c.now += 50 * time.Millisecond {
				c.acceptors[closer].Tick(c.now)
				c.heal()
			}
			if list, _ := c.acceptors[closer].List(part.ID.Epoch); (list.Outcome(part.ID.Digest) == protocol.Committed) != saved {
				t.Errorf("whether the others have the commit is %t, and whether member %d has chosen it is %t", saved, closer, !saved)
			}
			c.loses = nil
			c.isolate(c.acceptors[0])
		}
	}
}

// The service dies with commits that no mark covers, in epochs that are no longer in memory, and the members' links keep breaking.
func TestListsThatAreEntrustedAgainAndAgainDoNotMultiply(t *testing.T) {
	t.Parallel()
	const commits = 6
	c := newContest(1, 1)
	n := c.serveVolume(volume{}, 0)
	c.heal()
	c.run(time.Second)
	c.remove(n)
	c.commitFor(commits, 1, n.volume, nil)
	for range 6 {
		c.restart(c.acceptors[0])
		c.isolate(c.acceptors[1])
		c.runReaching(10*time.Second, nil)
	}
	for i, a := range c.acceptors {
		if parts, _ := c.listedBy(a); len(parts) != commits {
			t.Errorf("acceptor %d lists %d commits of %d", i, len(parts), commits)
		}
	}
}

// exchangeAllBut delivers every message but those of one kind, which stay on their links.
func (c *contest) exchangeAllBut(delayed string) {
	for busy := true; busy; {
		busy = false
		for _, a := range c.acceptors {
			a.sync()
		}
		for _, l := range c.links {
			for end := range l.inbox {
				held := slices.DeleteFunc(slices.Clone(l.inbox[end]), func(m protocol.Message) bool { return kind(m) != delayed })
				l.inbox[end] = slices.DeleteFunc(l.inbox[end], func(m protocol.Message) bool { return kind(m) == delayed })
				busy = c.deliver(l, end) || busy
				l.inbox[end] = append(l.inbox[end], held...)
			}
		}
	}
}

// load-24001. An epoch that is being closed keeps gaining parts, and the receipts for its commits take ten seconds.
func TestACloserPassesOnEachCommitOnceHoweverLongItWaits(t *testing.T) {
	t.Parallel()
	const late, pairs = 100, 3 * 2
	for closer := range 2 { // the first has the commits, and the second asks for its report
		c, first := acceptedAlone(volume{})
		sent := map[protocol.ID]int{}
		c.loses = func(m protocol.Message) bool {
			if piece, ok := m.(protocol.Entrust); ok && piece.Position == 0 { // and not a whole list that is overdue
				for _, record := range piece.Commits {
					for id := range identity.CommitsIn(record).All() {
						sent[id]++
					}
				}
			}
			return false
		}
		step := func(delayed string) {
			c.now += 100 * time.Millisecond
			c.acceptors[closer].Tick(c.now)
			c.exchangeAllBut(delayed)
		}
		for c.heal(); len(sent) == 0 && c.now < time.Minute; {
			step("Entrusted")
		}
		for n := range uint32(late) {
			part := nthPart(2 + n)
			part.ID.Epoch = first.ID.Epoch
			c.acceptors[0].logged(identity.ShownRecord(part))
			step("Entrusted")
		}
		for range 50 {
			step("")
		}

		list, _ := c.acceptors[closer].List(first.ID.Epoch)
		if parts, _ := c.listedBy(c.acceptors[1]); list.Outcome(first.ID.Digest) != protocol.Committed || len(parts) != 1+late || len(sent) != 1+late {
			t.Errorf("member %d chose %v, having had %d of %d parts passed on, and member 1 lists %d", closer, list.Committed, len(sent), 1+late, len(parts))
		}
		if most := slices.Max(append(slices.Collect(maps.Values(sent)), 0)); most > pairs {
			t.Errorf("while member %d closed the epoch, one commit was passed on %d times among three members", closer, most)
		}
	}
}
