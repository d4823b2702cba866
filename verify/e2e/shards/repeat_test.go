package shards

import (
	"context"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// The key's slot stays at the first shard, so the repeat finds it.
func TestARepeatDoesNotConfirmAChangeThatItsNewOwnerHasLost(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	order := func(ctx context.Context, opts ...keelwright.TxOption) (keelwright.Result, error) {
		opts = append(opts, keelwright.Key(service, customerAt(1)))
		return b.dial("desk").Exec(ctx, []keelwright.Op{op(customerAt(shard.Slots) + "/moved")}, opts...)
	}
	confirmed := func() (keelwright.Result, error) { return order(b.ctx(), keelwright.ReadYourWrites()) }
	first := must(patiently(confirmed))
	b.moveOnce()
	if again := must(patiently(confirmed)); !again.Repeated { // a control
		t.Fatalf("the repeat got %+v", again)
	}

	b.exchange(1, t.TempDir(), 1)
	_, err := confirmed()
	if unapplied, ok := errors.AsType[*keelwright.UnappliedError](err); !ok || unapplied.ID != first.ID {
		t.Fatalf("for a change that is in no shard, the repeat gave %v", err)
	}
	b.wantError(err, "keelwright shard repair")
	if again := must(order(b.ctx())); again.ID != first.ID { // which asks only whether it committed
		t.Errorf("without ReadYourWrites, the repeat got %+v", again)
	}
}
