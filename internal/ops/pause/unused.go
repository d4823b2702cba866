package pause

import (
	"encoding/binary"
	"slices"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// A shard that was started by mistake keeps its name in the cluster for good. It is left out once it has been revoked, if
// the service's other shards say that it has never had a slot. Neither is enough alone: a revoked shard may have slots,
// and one that is only down may have the copies of an abandoned move.

// shardCounts has, for each service, the most shards that one of its stores knows to have had slots.
type shardCounts map[string]int

// note takes an answer that has no objection. One with no count, as from an earlier release, spares no shard.
func (c shardCounts) note(a answer) {
	r, _ := steps.DecodeReply(a.Body)
	if r.Found {
		r.Value = r.Value[min(len(r.Value), len(keelwright.ID{})):]
	}
	n, _ := binary.Uvarint(r.Value)
	if n == 0 || n > shard.MaxShards {
		n = shard.MaxShards
	}
	service := shard.Service(a.Service)
	c[service] = max(c[service], int(n))
}

// needed returns those of the awaited stores that cannot be left out.
func (o *operator) needed(awaited map[string]error, counts shardCounts) (names []string) {
	for name := range awaited {
		if service, n := shard.Split(name); counts[service] == 0 || n < counts[service] || !o.isGone(name) {
			names = append(names, name)
		}
	}
	return names
}

// isGone reports whether each acceptor that lists a store calls it gone, and one does.
func (o *operator) isGone(name string) (gone bool) {
	for _, r := range o.latest {
		if slices.Contains(r.Stores, name) {
			if gone = slices.Contains(r.Gone, name); !gone {
				break
			}
		}
	}
	return gone
}
