package stream

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// OpFor takes a service as the agent's callers name it: a key for [keelwright.By] may follow, as in "billing#acme".
func OpFor(address string, payload []byte) keelwright.Op {
	service, key, _ := strings.Cut(address, "#")
	return keelwright.Op{Service: service, By: key, Payload: payload}
}

// ShardHosts has the host and port of each shard, by service. The last stands for any further shards too, and "{shard}"
// for a shard's number.
type ShardHosts map[string][]string

// Set takes SERVICE=HOST,HOST.
func (h *ShardHosts) Set(text string) error {
	if *h == nil {
		*h = ShardHosts{}
	}
	service, list, _ := strings.Cut(text, "=")
	if (*h)[service] = strings.Split(list, ","); slices.Contains((*h)[service], "") || strings.Contains(list, "/") {
		return errors.New("it must be a service, an equals sign, and its shards' hosts and ports, as in billing=billing-{shard}:8080")
	}
	return nil
}

func (h ShardHosts) of(service, number string) string {
	n, err := strconv.Atoi(number)
	if hosts := h[service]; err == nil && len(hosts) > 0 {
		return strings.ReplaceAll(hosts[min(n, len(hosts)-1)], "{shard}", number)
	}
	return ""
}

// A guardedStore has a statement that the pools of a shard run before any ordinary use.
type guardedStore interface{ AwaitGuardStatement() string }

// A shardStore is the agent's store where its records can be a shard.
type shardStore struct {
	*store
	shard.Store
}

// IsUnused implements [shard.OpenStore].
func (s *shardStore) IsUnused(ctx context.Context) (bool, error) {
	if open, ok := s.Store.(shard.OpenStore); ok {
		return open.IsUnused(ctx)
	}
	return false, nil
}

// FindRow implements [shard.OpenStore].
func (s *shardStore) FindRow(ctx context.Context) (string, error) {
	if open, ok := s.Store.(shard.OpenStore); ok {
		return open.FindRow(ctx)
	}
	return "", nil
}

// FindUnguarded implements [shard.OpenStore].
func (s *shardStore) FindUnguarded(ctx context.Context) (string, error) {
	if open, ok := s.Store.(shard.OpenStore); ok {
		return open.FindUnguarded(ctx)
	}
	return "", nil
}

// SpareNeighbour implements [shard.SharedStore].
func (s *shardStore) SpareNeighbour(service string) {
	if shared, ok := s.Store.(shard.SharedStore); ok {
		shared.SpareNeighbour(service)
	}
}

// Slots implements [shard.Work].
func (w *work) Slots() shard.Tx { return w.Work.(shard.Work).Slots() }
