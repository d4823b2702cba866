package identity

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestATenureIsNotReadForEverFromAStoreThatHasEveryMark(t *testing.T) {
	if _, err := ReadTenure("live", func(protocol.Epoch) (bool, error) { return true, nil }); err == nil {
		t.Error("the store was believed")
	}
}

func numbered(n int) protocol.Part {
	return protocol.Part{ID: protocol.ID{Epoch: protocol.Epoch{Number: uint32(n)}}, Service: "yard"}
}

// A database takes overlapping prepares, loses the end of its log, and after a pause or a failure takes more.
func TestATrailHasALostPartIfAnyIsLost(t *testing.T) {
	for seed := range uint64(2000) {
		dice, trail := rand.New(rand.NewPCG(seed, 0)), new(Trail)
		type event struct {
			at protocol.Time
			do func()
		}
		var events []event
		const outageAt = time.Second
		cut, pause := outageAt-time.Duration(dice.IntN(20_000))*time.Microsecond, MinOutage
		if seed%2 == 0 {
			pause, events = 0, append(events, event{outageAt, trail.Break})
		}
		lost := map[protocol.Part]bool{}
		for n := range 400 {
			part, took := numbered(n+1), time.Duration(2+dice.IntN(3000))*time.Microsecond
			began := outageAt - took - time.Duration(1+dice.IntN(40_000))*time.Microsecond
			if n%2 == 0 {
				began = outageAt + pause + time.Duration(1+dice.IntN(40_000))*time.Microsecond
			}
			var stamp Stamp
			events = append(events, event{began + took, func() { stamp = trail.Prepared(began + took) }})
			if written := began + 1 + time.Duration(dice.Int64N(int64(took-1))); dice.IntN(4) > 0 { // the others abort
				lost[part] = written > cut && written < outageAt
				events = append(events, event{began + took + time.Duration(1+dice.IntN(3000))*time.Microsecond, func() { trail.Applied(part, began, stamp) }})
			}
		}
		slices.SortStableFunc(events, func(a, b event) int { return int(a.at - b.at) })
		for _, e := range events {
			e.do()
		}
		anyLost := false
		for _, is := range lost {
			anyLost = anyLost || is
		}
		parts := trail.Pending()
		if found := slices.ContainsFunc(parts, func(part protocol.Part) bool { return lost[part] }); found != anyLost || len(parts) > 80 {
			t.Fatalf("seed %d: whether a part is lost is %t, and whether one of the trail's %d is, is %t", seed, anyLost, len(parts), found)
		}
	}
}

// The main job's rate, with two milliseconds for each prepare.
func TestABusyStoreIsAskedAboutFewParts(t *testing.T) {
	var trail Trail
	var now protocol.Time
	second := func() {
		for n := range 30_000 {
			now += time.Second / 30_000
			trail.Applied(numbered(n+1), now-2*time.Millisecond, trail.Prepared(now))
		}
	}
	if second(); len(trail.Pending()) > 64 {
		t.Errorf("the store is asked about %d parts", len(trail.Pending()))
	}
	if allocations := testing.AllocsPerRun(3, second); allocations > 0 {
		t.Errorf("a second's parts take %v allocations", allocations)
	}
}

func TestAnAcceptorRemembersTheLatestCommitsOnceEach(t *testing.T) {
	var commits Commits
	var want []protocol.ID
	for n := range 3*KeptCommits + 5 {
		commits.Add(numbered(n).ID)
		want = append(want, numbered(n).ID)
	}
	commits.Add(want[len(want)-1])
	var restored Commits
	if restored.Restore(commits.Record("yard")); !slices.Equal(restored.All(), commits.All()) {
		t.Errorf("the record of %v brings back %v", commits.All(), restored.All())
	}
	if got := commits.All(); !slices.Equal(got, want[len(want)-KeptCommits+1:]) {
		t.Errorf("it has %v", got)
	}
}

func TestATagShowsWhoseAPartIs(t *testing.T) {
	roster := (&protocol.Submit{Ops: []protocol.Op{{Service: "yard"}, {Service: "abcde"}}}).Roster() // whose last name is as long as a tag
	id, live := roster.ID(protocol.Epoch{}), TagOf("live")
	for want, saved := range map[Owner][]byte{Ours: live.Sign(roster), Theirs: TagOf("staging").Sign(roster), Unsigned: roster} {
		if got, owner := live.Read(id, saved); owner != want || !slices.Equal(got, roster) {
			t.Errorf("the owner %d is read as %d, with the roster %q", want, owner, got)
		}
	}
	if protocol.Roster(live.Sign(roster)).Services(id) != nil {
		t.Error("an earlier release would take the tag for a part of the roster")
	}
}

func TestAStoreBelongsToTheLastClusterThatItJoined(t *testing.T) {
	floors := map[protocol.SeriesID]uint32{}
	read := func(cluster string) Tenure {
		tenure, _ := ReadTenure(cluster, func(mark protocol.Epoch) (bool, error) { return floors[mark.Series] >= mark.Number, nil })
		return tenure
	}
	for _, joins := range []string{"old", "old", "new", "old"} {
		for _, mark := range read(joins).Marks() {
			floors[mark.Series] = max(floors[mark.Series], mark.Number)
		}
		for _, cluster := range []string{"old", "new", "other"} {
			if read(cluster).IsOurs() != (cluster == joins) {
				t.Errorf("once it has joined %s, its tenure is %+v", joins, read(cluster))
			}
		}
	}
}
