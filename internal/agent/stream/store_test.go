package stream_test

import (
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestTheAgentsStoreCanBeAShardOnlyIfItsRecordsCan(t *testing.T) {
	for records, want := range map[keelwright.WorkStore]bool{new(idleStore): false, new(postgres.Store): true} {
		if _, got := stream.NewServer(quiet).Store(records).(shard.Store); got != want {
			t.Errorf("over %T it can be a shard: %v, and should: %v", records, got, want)
		}
	}
}
