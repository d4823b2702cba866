package stream_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/service"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/postgres"
)

var errUnfit = errors.New("accept the risk first")

type talkativeStore struct {
	*postgres.Store
	spared []string
}

func (s *talkativeStore) SpareNeighbour(service string)  { s.spared = append(s.spared, service) }
func (s *talkativeStore) CheckFit(context.Context) error { return errUnfit }

func TestTheAgentsStoreHidesNothingOfItsRecords(t *testing.T) {
	records := new(talkativeStore)
	store := stream.NewServer(quiet).Store(records)
	if shared, ok := store.(shard.SharedStore); ok {
		shared.SpareNeighbour("yard")
	}
	if !slices.Equal(records.spared, []string{"yard"}) {
		t.Error("another service's split would stop this one")
	}
	if fitness, ok := store.(service.Fitness); !ok || !errors.Is(fitness.CheckFit(t.Context()), errUnfit) {
		t.Error("operators are not told that the store takes no work")
	}
}
