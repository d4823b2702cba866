package protocol_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// In these stories some acceptor in reach cannot know of a commit, and a store starts that may lack it.

func (n *contestant) status() acceptor.Status { return n.Machine.(*acceptor.Acceptor).Status() }

// goBack restarts an acceptor on another log, which may be empty.
func (c *contest) goBack(a *contestant, log []protocol.Message) {
	a.log, a.synced = slices.Clone(log), len(log)
	c.restart(a)
}

// withAndWithoutLoss plays a story with a store that lacks a part, and with one that has it.
func withAndWithoutLoss(t *testing.T, groups int, story func(t *testing.T, c *contest, data volume, part protocol.Part, lost bool)) {
	withControl(t, "the store has the commit", func(t *testing.T, isControl bool) {
		c, data := afterADeath(groups)
		part := partIn(protocol.GroupID(groups-1), 1)
		if isControl {
			data[seriesOf(part)] = 1
		}
		c.loses = func(m protocol.Message) bool { return kind(m) == "Decision" }
		story(t, c, data, part, !isControl)
	})
}

func TestNoWorkBeginsBeforeTheListOfGroupsHasCome(t *testing.T) {
	withAndWithoutLoss(t, 2, func(t *testing.T, c *contest, data volume, part protocol.Part, lost bool) {
		c.accept(part, c.acceptors[3:]...)
		c.loses = func(m protocol.Message) bool { return kind(m) == "Decision" || kind(m) == "Layout" }
		n := c.serveVolume(data, 0)
		if c.runAmong(3*time.Second, c.acceptors[:3]); n.mayBegin() {
			t.Error("it knows of no group, and takes work")
		}
		c.hand(c.acceptors[0], n, protocol.Layout{Groups: c.layout.Groups[:1]})
		if c.runAmong(3*time.Second, c.acceptors[:3]); n.mayBegin() {
			t.Error("it has had only one member's layout, which is out of date, and takes work")
		}
		for _, a := range c.acceptors {
			c.hand(a, n, c.layout)
		}
		if c.run(3 * time.Second); n.mayBegin() == lost || n.hasEveryKey() == lost {
			t.Errorf("in the end, whether it takes work is %t, and whether a key is free is %t", n.mayBegin(), n.hasEveryKey())
		}
	})
}

// Such a group has been told of the names and the marks. Its members' profiles list no other.
func TestNoWorkBeginsOnTheWordOfAGroupThatIsJoining(t *testing.T) {
	t.Parallel()
	c, data := afterADeath(2)
	c.layout.Groups = []protocol.Group{{ID: 1, Hosts: make([]protocol.Host, 3)}}
	for _, a := range c.acceptors[3:] {
		c.goBack(a, slices.DeleteFunc(a.log, func(m protocol.Message) bool { return kind(m) == "Layout" }))
	}
	n := c.serveVolume(data, 0)
	c.runAmong(time.Second, c.acceptors[3:])
	if c.need(c.acceptors[3], n, c.acceptors[3:]); !n.speaks() || n.mayBegin() {
		t.Errorf("whether it is admitted is %t, and whether it takes work is %t", n.speaks(), n.mayBegin())
	}
}

// ruins are the ways in which the second member's disk comes to lack what it had since a backup, and can know that.
var ruins = map[string]func(c *contest, a *contestant, backup []protocol.Message){
	"it is empty": func(c *contest, a *contestant, _ []protocol.Message) { c.goBack(a, nil) },
	"it is found to be old": func(c *contest, a *contestant, backup []protocol.Message) {
		c.hand(a, c.acceptors[2], protocol.Position{Incarnation: a.status().Incarnation, Index: uint64(len(a.log))})
		c.goBack(a, backup)
	},
	"a spare has had its seat": func(c *contest, a *contestant, backup []protocol.Message) {
		g := c.layout.Groups[0].With(protocol.SeatChange{Seat: 1, Host: protocol.Host{Generation: 2 << 32}})
		c.layout, a.who.Generation = protocol.Layout{Groups: []protocol.Group{g}}, 2<<32
		c.goBack(a, backup)
	},
}

// The third member has missed the commit, and the first is then away.
func TestADiskThatMayLackACommitLetsNoWorkBegin(t *testing.T) {
	t.Parallel()
	for name, ruin := range ruins {
		t.Run(name, func(t *testing.T) {
			withAndWithoutLoss(t, 1, func(t *testing.T, c *contest, data volume, part protocol.Part, lost bool) {
				partial, inReach := c.acceptors[1], c.acceptors[1:]
				backup := slices.Clone(partial.log)
				c.accept(part, c.acceptors[:2]...)
				c.isolate(c.acceptors[0])
				ruin(c, partial, backup)
				c.settle(inReach, inReach)
				c.restart(partial) // which must not make it forget that
				c.settle(inReach, inReach)

				n := c.serveVolume(data, 0)
				if c.runAmong(3*time.Second, inReach); n.mayBegin() || !strings.Contains(n.awaits(), "[1] are new or old") {
					t.Errorf("whether it takes work is %t, and it awaits %q", n.mayBegin(), n.awaits())
				}
				held := nthPart(2)
				c.hand(partial, n, protocol.Inquiry{ID: held.ID, Service: held.Service})
				if c.runAmong(100*time.Millisecond, inReach); n.marker.recoveries != 1 || n.mayBegin() {
					t.Errorf("a ballot needs it: it has answered %d inquiries, and whether it takes work is %t", n.marker.recoveries, n.mayBegin())
				}

				// The first member is back, and the store still cannot reach it.
				if c.runReaching(time.Second, inReach); n.mayBegin() == lost || n.hasEveryKey() == lost {
					t.Errorf("in the end, whether it takes work is %t, and whether a key is free is %t", n.mayBegin(), n.hasEveryKey())
				}
			})
		})
	}
}

func TestANewDiskCountsOnlyOnceItHasTheCommitsToo(t *testing.T) {
	withAndWithoutLoss(t, 1, func(t *testing.T, c *contest, data volume, part protocol.Part, _ bool) {
		c.accept(part, c.acceptors[:2]...)
		c.goBack(c.acceptors[1], nil)
		c.loses = func(m protocol.Message) bool { piece, _ := m.(protocol.Entrust); return len(piece.Commits) > 0 }
		c.heal()
		n := c.serveVolume(data, 0)
		if c.runAmong(3*time.Second, c.acceptors[1:]); n.mayBegin() || c.acceptors[1].status().Informed {
			t.Errorf("whether the store takes work is %t, and whether the disk is informed is %t", n.mayBegin(), c.acceptors[1].status().Informed)
		}
	})
}

// Nobody can tell that these disks are old, and each catches up before the next goes back.
func TestOldDisksInTurnLoseNoCommitOfAServiceThatIsDown(t *testing.T) {
	withAndWithoutLoss(t, 1, func(t *testing.T, c *contest, data volume, part protocol.Part, lost bool) {
		var backups [][]protocol.Message
		for _, a := range c.acceptors {
			backups = append(backups, slices.Clone(a.log))
		}
		c.accept(part, c.acceptors...)
		for i, a := range c.acceptors {
			c.goBack(a, backups[i])
			if c.heal(); a.status().Old {
				t.Fatal("the set-up has let the others notice")
			}
		}
		n := c.serveVolume(data, 0)
		if c.run(3 * time.Second); n.mayBegin() == lost {
			t.Errorf("whether it takes work is %t", n.mayBegin())
		}
	})
}

func TestABackupIsFoundThoughAnyOneGroupHasLostItsDisks(t *testing.T) {
	t.Parallel()
	for emptied := range 3 {
		for _, stale := range []bool{false, true} {
			c, n := servingThreeGroups()
			data := maps.Clone(n.volume)
			if c.workFor(6, n, c.acceptors); !stale {
				data = n.volume
			}
			for _, a := range c.acceptors[3*emptied:][:3] {
				c.goBack(a, nil)
			}
			c.remove(n)
			next := c.serveVolume(data, 0)
			c.heal()
			if c.run(3 * time.Second); next.refused != stale || next.hasEveryKey() == stale {
				t.Errorf("without group %d, whether the store is a backup is %t, and whether it is refused is %t", emptied, stale, next.refused)
			}
		}
	}
}

// causeAt returns why an acceptor refuses a transaction and a call for a service.
func (c *contest) causeAt(a *contestant, service string) (causes []protocol.Cause) {
	client := &contestant{c: c, Machine: mute{}, who: protocol.Identity{Role: protocol.RoleClient}}
	defer c.isolate(client)
	submit := protocol.Submit{Ops: []protocol.Op{{Service: service}}}
	submit.ID = submit.Roster().ID(c.newPart(0).ID.Epoch)
	c.hand(client, a, submit)
	c.hand(client, a, protocol.Request{Service: service})
	for _, m := range c.links[len(c.links)-1].inbox[0] {
		switch m := m.(type) {
		case protocol.Refusal:
			causes = append(causes, m.Why.Cause)
		case protocol.Response:
			causes = append(causes, m.Why.Cause)
		}
	}
	return causes
}

func TestAServiceThatIsDownIsNotInvalidAfterEveryDiskWasEmptiedInTurn(t *testing.T) {
	t.Parallel()
	c, _ := afterADeath(1)
	expect := func(when string, a *contestant, service string, want protocol.Cause) {
		t.Helper()
		if got := c.causeAt(a, service); !slices.Equal(got, []protocol.Cause{want, want}) {
			t.Errorf("%s, member %d refuses %s as %v; want %v", when, a.who.Member, service, got, want)
		}
	}
	for _, a := range c.acceptors {
		a.met = nil
		c.goBack(a, nil)
		expect("before it has met the others", a, "vessel", protocol.Unreachable)
		c.runReaching(time.Second, nil)
		expect("once it has", a, "vessel", protocol.Unreachable)
		expect("once it has", a, "mistyped", protocol.Invalid)
	}
}

// This is the story of the simulator's seed 13096170210 at e61c6455.
func TestANameIsNotSavedByAnAcceptorThatHasOnlyAThiefsOffer(t *testing.T) {
	withControl(t, "there is no thief", func(t *testing.T, isControl bool) {
		c := newContest(1, 1)
		if thief := (&contestant{c: c, Machine: mute{}, who: protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"vessel"}}}); !isControl {
			c.hand(thief, c.acceptors[2], protocol.Claim{Store: 1, Generation: 1})
			c.isolate(thief)
		}
		n := c.serveVolume(volume{}, 0)
		c.runAmong(time.Second, c.acceptors[:2])
		if c.runReaching(3*time.Second, c.acceptors); !n.speaks() || n.mayBegin() != isControl {
			t.Errorf("whether it is admitted is %t, and whether it takes work is %t", n.speaks(), n.mayBegin())
		}
	})
}

func TestAReplicaThatSeesARestoreBeforeItHearsOfTheWordGoesOn(t *testing.T) {
	withControl(t, "there is no word", func(t *testing.T, isControl bool) {
		c, backup := afterADeath(1)
		n := c.serveVolume(maps.Clone(backup), 0)
		c.heal()
		c.run(time.Second)
		if c.remove(n); !isControl {
			c.serveVolume(backup, 1)
			c.run(3 * time.Second)
		}
		n.volume = backup
		n.Machine.(*participant.Participant).FailedOver()
		for range 10 {
			n.step()
		}
		c.stores = append(c.stores, n)
		if c.run(3 * time.Second); n.refused != isControl || n.mayBegin() == isControl {
			t.Errorf("whether it has stopped is %t, and whether it takes work is %t", n.refused, n.mayBegin())
		}
	})
}

// Another group is away, and so is a member of this one, which therefore needs the service's veto.
func TestALockDoesNotWaitForANewcomersCheck(t *testing.T) {
	withControl(t, "nobody asks", func(t *testing.T, isControl bool) {
		c, data := afterADeath(2)
		c.run(time.Second)
		inReach, client := c.acceptors[:2], &contestant{c: c, Machine: mute{}, who: protocol.Identity{Role: protocol.RoleClient}}
		id := (&protocol.Submit{Ops: []protocol.Op{{Service: "vessel"}}}).Roster().ID(c.newPart(0).ID.Epoch)
		c.isolate(c.acceptors[2])
		n := c.serveVolume(data, 0)
		if c.runAmong(3*time.Second, inReach); !isControl {
			c.hand(client, inReach[0], protocol.Ask{ID: id})
		}
		if c.runAmong(time.Second, inReach); n.speaks() == isControl || (n.marker.recoveries == 0) != isControl || n.mayBegin() {
			t.Errorf("whether it is admitted is %t, and it has answered %d inquiries", n.speaks(), n.marker.recoveries)
		}
	})
}

// An acceptor of aeb32630 says only that its disk is new, and sends no inquiry to a process that asks.
func TestBesideTheEarlierReleaseANewcomerIsAdmittedAtOnceAndCountsNoNewDisk(t *testing.T) {
	withControl(t, "no disk is new", func(t *testing.T, isControl bool) {
		c, data := afterADeath(1)
		if c.isolate(c.acceptors[0]); !isControl {
			c.goBack(c.acceptors[1], nil)
		}
		c.acceptors[1].who.Version = protocol.Version6
		c.alters = func(m protocol.Message) protocol.Message {
			if board, is := m.(protocol.Board); is {
				board.PartialUpTo = 0
				return board
			}
			return m
		}
		n := c.serveVolume(data, 0)
		if c.runAmong(time.Second, c.acceptors[1:]); !n.speaks() || n.mayBegin() != isControl {
			t.Errorf("whether it is admitted is %t, and whether it takes work is %t", n.speaks(), n.mayBegin())
		}
		if c.runReaching(time.Second, c.acceptors[1:]); !n.hasEveryKey() {
			t.Errorf("the members have met, and it awaits %q", n.awaits())
		}
	})
}

func TestANewDiskGetsTheRecordFromTheEarlierRelease(t *testing.T) {
	t.Parallel()
	c, _ := afterADeath(1)
	c.acceptors[0].who.Version, c.acceptors[2].who.Version = protocol.Version6, protocol.Version6
	c.alters = func(m protocol.Message) protocol.Message {
		if piece, is := m.(protocol.Entrust); is {
			piece.Last, piece.Whole, piece.Services = false, false, nil
			return piece
		}
		return m
	}
	c.goBack(c.acceptors[1], nil)
	for met := 2; met <= 3; met++ {
		if c.settle(c.acceptors[:met], c.acceptors[:met]); c.acceptors[1].status().Partial != (met == 2) {
			t.Errorf("among %d members, whether the disk is partial is %t", met, met != 2)
		}
	}
}

func TestAnOperatorIsToldThatAStoreWasRefused(t *testing.T) {
	withControl(t, "its process is killed", func(t *testing.T, isControl bool) {
		c, data := afterADeath(1)
		if !isControl {
			data = volume{}
		}
		n := c.serveVolume(data, 0)
		c.run(time.Second)
		c.remove(n)
		if absence := c.acceptors[0].status().Services[0].Absence; strings.Contains(absence, "refused") == isControl {
			t.Errorf("whether the store was refused is %t, and the acceptor says %q", n.refused, absence)
		}
	})
}
