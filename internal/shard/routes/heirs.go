// Safety: a mistake in this file can give a wrong answer.

package routes

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard"
)

// heirsAge is far less than a restore takes.
const heirsAge = time.Second

// CheckHeirs is for the time between a restore and its repair. It fails if a slot that a shard has given away has no owner, or it is in doubt itself.
// A shard that does not answer may have been restored, so it waits for each.
func (rs *Routes) CheckHeirs(ctx context.Context, name string, justCommitted bool) error {
	maxAge := time.Duration(0)
	if justCommitted {
		maxAge = heirsAge
	}
	service, giver := shard.Split(name)
	// Tables that were not read at one moment can make a move look like a loss, but not that of the same slot again and again.
	var last shard.Slot
	for same := 0; ; maxAge = 0 {
		tables := map[int]*shard.Table{}
		var err error
		slot, heir := shard.Orphan(giver, func(n int) *shard.Table {
			if _, asked := tables[n]; !asked && err == nil {
				if tables[n], err = rs.awaitTable(ctx, service, n, maxAge); n == giver && errors.Is(err, ErrNotSharded) {
					err = nil // it has given nothing away
				}
			}
			return tables[n]
		})
		if slot == shard.None || err != nil {
			return err
		} else if slot != last {
			last, same = slot, 0
		} else if same++; same == 2 && heir == giver {
			return fmt.Errorf("the part was applied, but %s cannot tell who has its changes now: %w", name, shard.ErrDoubt)
		} else if same == 2 {
			return fmt.Errorf("%s has lost slots that it got from %s, and nobody can tell whether the changes were in those: "+
				"run `keelwright shard repair`", shard.Name(service, heir), name)
		}
	}
}

// FormerOwners returns the other shards that have had a slot, or have been told of it. Each table names the shards that
// got slots from its own, so the search from the first finds them all.
func (rs *Routes) FormerOwners(ctx context.Context, owner string, slot shard.Slot) (names []string, _ error) {
	service, own := shard.Split(owner)
	for n, shards := 0, own+1; n < shards; n++ {
		t, err := rs.read(rs.of(service), service, n, 0).wait(ctx)
		if err != nil {
			return nil, fmt.Errorf("%s has not said which slots it has had: %w", shard.Name(service, n), err)
		}
		if shards = max(shards, t.Shards()); n != own && t.Entries[slot].Generation > 0 {
			names = append(names, shard.Name(service, n))
		}
	}
	return names, nil
}

// awaitTable is [Routes.AwaitTable] for a table that may be a little old.
func (rs *Routes) awaitTable(ctx context.Context, service string, n int, maxAge time.Duration) (*shard.Table, error) {
	t, err := persist(ctx, func() (*shard.Table, error) {
		reading := rs.read(rs.of(service), service, n, maxAge)
		maxAge = min(maxAge, tablePause)
		return reading.wait(ctx)
	})
	if err != nil {
		return nil, fmt.Errorf("the part was applied, but a move may have taken its changes, "+
			"and %s has not said which slots it has: %w", shard.Name(service, n), err)
	}
	return t, nil
}

// AwaitTable asks a shard for its table until it gives it, or plainly never will, or ctx ends.
func (rs *Routes) AwaitTable(ctx context.Context, name string) (*shard.Table, error) {
	return persist(ctx, func() (*shard.Table, error) { return rs.ReadTable(ctx, name) })
}

// tablePause is the time between two questions to a shard that does not give its table.
const tablePause = 10 * MovePoll

func persist(ctx context.Context, read func() (*shard.Table, error)) (*shard.Table, error) {
	for {
		t, err := read()
		if err == nil || err == ErrNotSharded || err == ErrNoShard || errors.Is(err, api.ErrClosed) {
			return t, err
		}
		select {
		case <-time.After(tablePause):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
