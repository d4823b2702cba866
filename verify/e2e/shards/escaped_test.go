package shards

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard/routes"
	"github.com/keelwright/keelwright/internal/steps"
)

// The work commits, and its repeat reaches a server without Keelwright. The first shard is the control.
func TestAnEscapedCallIsNotSentAgainWhicheverShardHasItsKey(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	check(b.mover().Spread(b.ctx(), 2))
	c := b.dial("desk")
	for n, table := range b.survey() {
		key := "order"
		for i := 0; !table.Entries[routes.KeySlot(service, key)].Phase.Owned(); i++ {
			key = fmt.Sprint("order-", i)
		}
		run := func(f func(context.Context) error) (keelwright.Result, error) {
			return c.Run(b.ctx(), f, keelwright.Key(service, key), keelwright.ReadYourWrites())
		}
		first := must(patiently(func() (keelwright.Result, error) {
			return run(func(ctx context.Context) error { return inAStep(ctx, "c/"+key) })
		}))
		sent := 0
		escape := func(ctx context.Context) error {
			sent++
			stray := steps.Stray{Service: "vessel", Answered: true, Success: true}
			keelwright.From(ctx).Calling()(nil, &api.CallError{Service: "vessel", Err: errors.New("no receipt"), Stray: stray})
			return nil
		}
		if _, err := run(escape); !errors.Is(err, keelwright.ErrUnknown) || !errors.Is(err, keelwright.ErrEscaped) {
			t.Fatalf("the repeat returned %v", err)
		}
		if again, err := run(escape); sent != 1 || err != nil || again.ID != first.ID {
			t.Errorf("with the key at shard %d, the call was sent %d times, and the retry returned %v", n, sent, err)
		}
	}
}
