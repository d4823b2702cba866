package identity

import (
	"slices"
	"testing"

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

func TestAnAcceptorKeepsEveryCommitThatNoMarkCovers(t *testing.T) {
	var commits, replayed Commits
	var want []protocol.ID
	const covered, all = 100, 3 * commitsPerRecord
	for n := 1; n <= all; n++ {
		if commits.Add(numbered(n).ID, uint64(n)); n > covered {
			want = append(want, numbered(n).ID)
		}
	}
	commits.Cover(covered, "")
	index := uint64(all)
	for range 2 { // the second checkpoint has nothing to write
		commits.CopyForward("yard", uint64(all)+1, func(record protocol.Request) uint64 {
			if index++; len(record.Body) > protocol.MaxBodyBytes {
				t.Fatalf("a record of %d bytes could not be read back", len(record.Body))
			}
			replayed.Apply(record, index)
			return index
		})
	}
	for _, c := range []Commits{commits, replayed} {
		if got := slices.Collect(c.All()); !slices.Equal(got, want) {
			t.Errorf("it has %d commits, and should have the last %d", len(got), len(want))
		}
	}
}

func TestAListThatNoMarkCoversIsFullOnlyOnceItIsBothOldAndLong(t *testing.T) {
	for rate, fills := range map[int]bool{5000: true, 10: false} {
		var commits Commits
		for second := 1; second <= 2*fullSeconds; second++ {
			for range rate {
				commits.Add(protocol.ID{}, commits.Latest()+1)
			}
			commits.Age()
			commits.Age() // a second without commits does not count
			if len(commits.entries) != second*rate || commits.IsOverdue() != (second >= overdueSeconds) || commits.IsFull() != (fills && second >= fullSeconds) {
				t.Fatalf("after %d seconds it has %d commits; overdue: %t, full: %t", second, len(commits.entries), commits.IsOverdue(), commits.IsFull())
			}
		}
		if commits.Cover(1, ""); commits.IsFull() != fills {
			t.Error("to cover one commit has made room")
		}
		if commits.Cover(commits.Latest()-1, ""); commits.IsOverdue() || commits.IsFull() {
			t.Error("a mark has not made room")
		}
	}
}

func TestATagShowsWhoseAPartIs(t *testing.T) {
	roster := (&protocol.Submit{Ops: []protocol.Op{{Service: "yard"}, {Service: "abcde"}}}).Roster() // whose last name is as long as a tag
	id, live := roster.ID(protocol.Epoch{}), TagOf("live")
	for want, saved := range map[Owner][]byte{Ours: live.Sign(nil, roster), Theirs: TagOf("staging").Sign(nil, roster), Unsigned: roster} {
		if got, owner := live.Read(id, saved); owner != want || !slices.Equal(got, roster) {
			t.Errorf("the owner %d is read as %d, with the roster %q", want, owner, got)
		}
	}
	if protocol.Roster(live.Sign(nil, roster)).Services(id) != nil {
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
