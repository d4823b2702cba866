package protocol_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// highestCounts returns the highest count of any mark that each acceptor has saved.
func (c *contest) highestCounts() []uint32 {
	counts := make([]uint32, len(c.acceptors))
	for i, a := range c.acceptors {
		for _, record := range a.log {
			marks, _ := record.(protocol.Marks)
			for _, m := range marks.All {
				counts[i] = max(counts[i], m.Count)
			}
		}
	}
	return counts
}

// workFor has a process work for some seconds, and returns the groups whose first members have followed its mark.
func (c *contest) workFor(seconds int, n *contestant, among []*contestant) (following []int) {
	before := c.highestCounts()
	for range seconds {
		n.marker.prepares++
		c.hand(among[0], n, protocol.Prepare{ID: nthPart(uint32(n.marker.prepares) << 8).ID, Op: protocol.Op{Service: "vessel"}})
		c.runAmong(time.Second, among)
	}
	for i, count := range c.highestCounts() {
		if i%3 == 0 && count > before[i]+1 {
			following = append(following, i/3)
		}
	}
	return following
}

// servingThreeGroups has a store of its own, which asks for no routine lists.
func servingThreeGroups() (*contest, *contestant) {
	c := newContest(1, 3)
	c.private = true
	n := c.serveVolume(volume{}, 0)
	c.heal()
	c.run(10 * time.Second)
	return c, n
}

func TestOnlyTheTwoHomeGroupsFollowACount(t *testing.T) {
	t.Parallel()
	c, n := servingThreeGroups()
	home := c.workFor(20, n, c.acceptors)
	if len(home) != 2 {
		t.Fatalf("the groups %v follow the mark; want two", home)
	}

	rest := slices.Delete(slices.Clone(c.acceptors), 3*home[0]+1, 3*home[0]+3)
	c.isolate(n)
	c.runAmong(10*time.Second, rest)
	if following := c.workFor(20, n, rest); len(following) != 3 {
		t.Errorf("with a home group's majority out of reach, the groups %v follow the mark; want all", following)
	}
}

func TestACommitIsCoveredAwayFromHome(t *testing.T) {
	t.Parallel()
	c, n := servingThreeGroups()
	part := nthPart(1)
	n.volume[seriesOf(part)] = 1
	c.accept(part, c.acceptors...)
	c.workFor(20, n, c.acceptors)

	// A newcomer looks for whatever is still listed, and would miss this.
	c.remove(n)
	delete(n.volume, seriesOf(part))
	next := c.serveVolume(n.volume, 0)
	if c.run(5 * time.Second); !next.hasEveryKey() {
		t.Error("some group still lists a commit that a mark has long covered")
	}
}

func TestABackupIsFoundByACountThatOnlyTheHomeGroupHas(t *testing.T) {
	t.Parallel()
	for _, stale := range []bool{false, true} {
		c, n := servingThreeGroups()
		data := maps.Clone(n.volume)
		if c.workFor(20, n, c.acceptors); !stale {
			data = n.volume
		}
		c.loses = func(m protocol.Message) bool { _, passed := m.(protocol.Marks); return passed }
		c.remove(n)
		next := c.serveVolume(data, 0)
		if c.run(5 * time.Second); next.refused != stale || next.hasEveryKey() == stale {
			t.Errorf("whether the store is a backup is %t, whether it is refused is %t, and whether it works is %t", stale, next.refused, next.hasEveryKey())
		}
	}
}
