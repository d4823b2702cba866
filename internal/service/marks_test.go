package service

import (
	"context"
	"maps"
	"testing"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// A slipperyStore goes back to a backup, with no error, just before one of its calls.
type slipperyStore struct {
	api.Store
	floors, backup map[protocol.SeriesID]uint32
	callsLeft      int
}

func (s *slipperyStore) call() {
	if s.callsLeft--; s.callsLeft == 0 {
		s.floors = maps.Clone(s.backup)
	}
}

func (s *slipperyStore) Sync(context.Context) error { return nil }

func (s *slipperyStore) Forget(_ context.Context, floors []api.Epoch) error {
	s.call()
	for _, floor := range floors {
		series := protocol.SeriesID(floor.Series)
		s.floors[series] = max(s.floors[series], floor.Number)
	}
	return nil
}

func (s *slipperyStore) Confirm(_ context.Context, part api.Part) error {
	s.call()
	if epoch := part.Tx.Epoch(); epoch.Number < s.floors[protocol.SeriesID(epoch.Series)] {
		return api.ErrForgotten
	}
	return api.ErrLost
}

func markerOf(store api.Store) marker {
	return marker{&Participant{cfg: ParticipantConfig{Store: store}, ctx: context.Background(), host: &Host{Services: []string{"yard"}}}}
}

func nthCount(n uint32) protocol.Epoch {
	return protocol.Epoch{Series: protocol.MarkSeries(8), Number: n}
}

// raisedTo returns the floors of a store whose mark has risen to a count.
func raisedTo(count uint32) map[protocol.SeriesID]uint32 {
	mark := nthCount(count)
	return map[protocol.SeriesID]uint32{mark.Series: count, twinOf(mark).Series: count, twinOf(nthCount(count - 1)).Series: count - 1}
}

// The writer may fail or die before it has told anybody, so the loss must still show to its next try, and to another process.
func TestRaisingAMarkHidesNoLoss(t *testing.T) {
	raise := participant.Look{Own: nthCount(5), Raise: []protocol.Epoch{nthCount(6)}}
	for _, backTo := range []uint32{2, 3, 4} {
		for slipsAt, lost := range []bool{false, true, true, true} { // a look makes three calls
			m := markerOf(&slipperyStore{floors: raisedTo(5), backup: raisedTo(backTo), callsLeft: slipsAt})
			for i, look := range []participant.Look{raise, raise, {Marks: []protocol.Epoch{nthCount(5)}}} {
				if missing, err := m.look(look); err != nil || (missing.LacksOwn || len(missing.Marks) > 0) != lost {
					t.Errorf("the store goes back to %d at call %d, and look %d returns %+v and %v", backTo, slipsAt, i, missing, err)
				}
			}
		}
	}
}

func TestTheMarksOfAnEarlierReleaseNeedNoTwins(t *testing.T) {
	m := markerOf(&slipperyStore{floors: map[protocol.SeriesID]uint32{nthCount(5).Series: 5}})
	for count, lacked := range map[uint32]int{4: 0, 5: 0, 6: 1} {
		if missing, err := m.look(participant.Look{Marks: []protocol.Epoch{nthCount(count)}}); err != nil || len(missing.Marks) != lacked {
			t.Errorf("the store has count 5, and a look for %d returns %+v and %v", count, missing, err)
		}
	}
}
