package protocol_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// The vessel has died before any mark covered its last commit. The yard has a credential of its own, and the same store.
func TestNoFloorPassesAnotherServicesLossUntilThatIsNoted(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		for word := range uint64(2) {
			c, data := afterADeath(1)
			c.run(time.Second)
			part := c.newPart(1)
			for _, a := range c.acceptors {
				a.logged(commitIn(0, part))
			}
			if !lost {
				data[seriesOf(part)] = 1
			}
			yard := c.serveVolume(data, word)
			yard.who.Services = []string{"yard"}
			c.restart(yard)
			passed := func() bool { return yard.marker.floors.Of(part.ID.Epoch.Series) > part.ID.Epoch.Number }

			c.runReaching(time.Minute, c.acceptors)
			if noting := slices.Contains(yard.marker.finishes, part); passed() == lost || noting != lost {
				t.Fatalf("whether the part is lost is %t, whether a floor has passed it is %t, and whether the store is told is %t", lost, passed(), noting)
			}
			if lost {
				yard.Machine.(*participant.Participant).Finished(c.now, part, true)
			}
			if c.runReaching(15*time.Second, c.acceptors); !passed() || !yard.hasEveryKey() {
				t.Errorf("the vessel holds the yard up for good (lost: %t, word: %d)", lost, word)
			}
		}
	}
}

// The vessel is only late with its mark, as every service is when an acceptor has restarted.
func TestALateNeighboursCommitsAreNotLookedFor(t *testing.T) {
	t.Parallel()
	var due time.Duration // when a floor passes the epoch, if it has no commit
	for _, commits := range []bool{false, true} {
		c, data := afterADeath(1)
		c.run(time.Second)
		part := c.newPart(1)
		if commits {
			data[seriesOf(part)] = 1
			for _, a := range c.acceptors {
				a.logged(commitIn(0, part))
			}
		}
		yard := c.serveVolume(data, 0)
		yard.who.Services = []string{"yard"}
		c.restart(yard)
		passed := func() bool { return yard.marker.floors.Of(part.ID.Epoch.Series) > part.ID.Epoch.Number }
		if !commits {
			for ; !passed() && due < time.Minute; due += time.Second {
				c.runReaching(time.Second, c.acceptors)
			}
			continue
		}

		listed := false
		c.loses = func(m protocol.Message) bool {
			list, _ := m.(protocol.Commits)
			listed = listed || slices.Contains(list.Parts, part)
			return false
		}
		if c.runReaching(due+5*time.Second, c.acceptors); listed || passed() {
			t.Fatalf("5 s after a floor was due, whether the part is listed is %t, and whether the floor has passed it is %t", listed, passed())
		}
		if c.runReaching(15*time.Second, c.acceptors); !listed || !passed() {
			t.Errorf("20 s after, whether the part is listed is %t, and whether the floor has passed it is %t", listed, passed())
		}
	}
}

// The vessel stays down, and the yard restarts more often than the grace lasts.
func TestAFloorPassesADeadNeighboursCommitThoughSessionsAreShort(t *testing.T) {
	withControl(t, "it keeps its sessions", func(t *testing.T, isControl bool) {
		c, data := afterADeath(1)
		c.run(time.Second)
		part := c.newPart(1)
		data[seriesOf(part)] = 1
		for _, a := range c.acceptors {
			a.logged(commitIn(0, part))
		}
		yard := c.serveVolume(data, 0)
		yard.who.Services = []string{"yard"}
		for round := range 15 {
			if round == 0 || !isControl {
				c.restart(yard)
			}
			if c.runReaching(6*time.Second, c.acceptors); yard.marker.floors.Of(part.ID.Epoch.Series) > part.ID.Epoch.Number {
				return
			}
		}
		t.Error("after 90 s, no floor has passed the commit")
	})
}

func TestAServiceIsListedAnAbsentNeighboursPart(t *testing.T) {
	t.Parallel()
	c, _ := afterADeath(1)
	c.run(time.Second)
	part, listed := c.newPart(1), false
	for _, a := range c.acceptors {
		a.logged(commitIn(0, part))
	}
	c.loses = func(m protocol.Message) bool {
		list, _ := m.(protocol.Commits)
		listed = listed || slices.Contains(list.Parts, part)
		return false
	}
	who := protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"yard"}}
	yard := &contestant{c: c, Machine: mute{}, who: who}
	c.hand(yard, c.acceptors[0], protocol.Claim{Store: 1, Confirmed: true})
	for n := uint32(1); n <= 3; n++ {
		own := protocol.StoreMark{Writer: protocol.MarkSeries(1), Count: n, State: protocol.Serving}
		c.hand(yard, c.acceptors[0], protocol.Post{Version: n, Check: n, Own: own})
		c.runReaching(30*time.Second, nil)
	}
	if !listed {
		t.Error("it was not listed the part")
	}
}

// The yard has had a word, and the vessel has not. One credential for both is first used on a backup that lacks the vessel's work.
func TestABackupIsRefusedThoughItsNamesHaveDifferentGenerations(t *testing.T) {
	t.Parallel()
	for _, lacks := range []string{"nothing", "a mark", "a commit"} {
		c, data := afterADeath(1)
		serve := func(data volume, word uint64, names ...string) *contestant {
			n := c.serveVolume(data, word)
			n.who.Services = names
			c.restart(n)
			c.run(time.Second)
			return n
		}
		c.run(time.Second)
		part := c.newPart(1)
		for _, a := range c.acceptors {
			a.logged(commitIn(0, part))
		}
		c.remove(serve(data, 1, "yard"))
		if lacks != "a commit" {
			data[seriesOf(part)] = 1
		}
		if lacks == "a mark" {
			c.remove(serve(maps.Clone(data), 0, "vessel"))
		}
		if served := serve(data, 0, "vessel", "yard").hasEveryKey(); served != (lacks == "nothing") {
			t.Errorf("it lacks %s, and whether it is served is %t", lacks, served)
		}
	}
}

// Both services move into one store, which is new or is the yard's. Only the yard has had a word before.
func TestOneWordSuitsNamesOfDifferentGenerations(t *testing.T) {
	t.Parallel()
	for _, store := range []protocol.StoreID{2, 3} {
		c, _ := afterADeath(1)
		volumes := map[protocol.StoreID]volume{2: {}, 3: {}}
		serve := func(store protocol.StoreID, word uint64, names ...string) *contestant {
			n := c.serveVolume(volumes[store], word)
			n.store, n.who.Services = store, names
			c.restart(n)
			c.run(time.Second)
			return n
		}
		c.remove(serve(2, 1, "yard"))
		refused := serve(store, 0, "vessel", "yard")
		if c.remove(refused); !refused.refused || !serve(store, refused.offered, "vessel", "yard").hasEveryKey() {
			t.Errorf("whether store %d is refused is %t, and the generation %d does not let it in", store, refused.refused, refused.offered)
		}
	}
}
