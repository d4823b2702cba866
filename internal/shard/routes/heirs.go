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

// awaitTable asks a shard for its table until it gives it, or plainly never will.
func (rs *Routes) awaitTable(ctx context.Context, service string, n int, maxAge time.Duration) (*shard.Table, error) {
	const pause = 10 * MovePoll
	for ; ; maxAge = min(maxAge, pause) {
		t, err := rs.read(rs.of(service), service, n, maxAge).wait(ctx)
		if err == nil {
			return t, nil
		}
		if err != ErrNotSharded && err != ErrNoShard && !errors.Is(err, api.ErrClosed) {
			select {
			case <-time.After(pause):
				continue
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		return nil, fmt.Errorf("the part was applied, but a move may have taken its changes, and %s has not said which slots it has: %w", shard.Name(service, n), err)
	}
}
