package sdk

import (
	"context"
	"maps"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// A slipperyStore goes back to a backup, with no error, just before one of its calls.
type slipperyStore struct {
	Store
	floors, backup map[protocol.SeriesID]uint32
	callsLeft      int
}

func (s *slipperyStore) call() {
	if s.callsLeft--; s.callsLeft == 0 {
		s.floors = maps.Clone(s.backup)
	}
}

func (s *slipperyStore) Sync(context.Context) error { return nil }

func (s *slipperyStore) Forget(_ context.Context, floors []protocol.Epoch) error {
	s.call()
	for _, floor := range floors {
		s.floors[floor.Series] = max(s.floors[floor.Series], floor.Number)
	}
	return nil
}

func (s *slipperyStore) Confirm(_ context.Context, part protocol.Part) error {
	if s.call(); part.ID.Epoch.Number < s.floors[part.ID.Epoch.Series] {
		return ErrForgotten
	}
	return ErrLost
}

func TestRaisingAMarkHidesNoLoss(t *testing.T) {
	own := protocol.Epoch{Series: protocol.MarkSeries(8), Number: 5}
	for slipsAt, lost := range []bool{false, true, true, true, true} {
		store := &slipperyStore{floors: map[protocol.SeriesID]uint32{own.Series: 5}, backup: map[protocol.SeriesID]uint32{own.Series: 2}, callsLeft: slipsAt}
		p := &Participant{cfg: ParticipantConfig{Store: store}, ctx: t.Context(), host: &Host{Services: []string{"yard"}}}
		missing, err := marker{p}.look(participant.Look{Own: own, Raise: []protocol.Epoch{{Series: own.Series, Number: 6}}})
		if err != nil || missing.LacksOwn != lost {
			t.Errorf("the store goes back at call %d, and the look returns %+v and %v", slipsAt, missing, err)
		}
	}
}
