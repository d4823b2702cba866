package pause

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// A shard that was started by mistake keeps its name in the cluster for good. It is left out once it has been revoked, if
// the service's other shards say that it has never had a slot. Neither is enough alone: a revoked shard may have slots,
// and one that is only down may have the copies of an abandoned move.

// shardCounts has, for each service, the most shards that one of its stores knows to have had slots.
type shardCounts map[string]int

// note takes an answer that has no objection. One with no count spares no shard.
func (c shardCounts) note(a answer) {
	service := shard.Service(a.Service)
	c[service] = max(c[service], cmp.Or(countIn(a), shard.MaxShards))
}

// countIn returns 0 if the store could not say, as one of an earlier release cannot.
func countIn(a answer) int {
	r, _ := steps.DecodeReply(a.Body)
	if r.Found {
		r.Value = r.Value[min(len(r.Value), len(keelwright.ID{})):]
	}
	n, _ := binary.Uvarint(r.Value)
	return int(min(n, shard.MaxShards))
}

// Shards asks some stores of one service, through any acceptor, for the most shards that they know to have had slots. It holds nothing back.
func Shards(ctx context.Context, p *config.Profile, stores []string, patience time.Duration) (shards int, _ error) {
	o, err := connect(ctx, p, nil, nil) // no acceptor is asked to vouch
	if err != nil {
		return 0, err
	}
	defer o.runner.Close()
	awaited := slices.Clone(stores)
	err = within(ctx, patience, func(ctx context.Context) error {
		if !o.ask(ctx, func(tag uint64) func(time.Duration) {
			names := slices.Clone(awaited)
			return func(time.Duration) {
				for _, via := range o.link.reachable() {
					for _, name := range names {
						o.link.Send(via, protocol.Request{Tag: tag, Service: name})
					}
				}
			}
		}, func(a answer) {
			if i := slices.Index(awaited, a.Service); i >= 0 && a.Why == nil {
				awaited, shards = slices.Delete(awaited, i, i+1), max(shards, countIn(a))
			}
		}, func() bool { return len(awaited) == 0 }) {
			return fmt.Errorf("the service %s does not answer", awaited[0])
		}
		return nil
	})
	return shards, err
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
