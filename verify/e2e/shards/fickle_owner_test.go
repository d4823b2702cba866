package shards

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
)

// A fickle store fails over just as the desk asks it about a key. Its standby is empty, and cannot be checked.
type fickle struct {
	embeddedBranch
	standby   embeddedBranch
	doomed    atomic.Bool
	failovers atomic.Uint64 // odd while the standby serves
}

func (s *fickle) open() keelwright.Store { return s }

func (s *fickle) promoted() bool { return s.failovers.Load()%2 == 1 }

// Identity does not pass on the primary's promise that it never goes back.
func (s *fickle) Identity(ctx context.Context, fresh uint64) (uint64, error) {
	keelwright.CountFailovers(ctx, s.failovers.Load)
	return s.DB.Identity(context.Background(), fresh)
}

func (s *fickle) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	if info.OnlyReadsClaims && info.Client == "desk" && s.doomed.Swap(false) {
		s.failovers.Add(1)
	}
	if s.promoted() {
		return s.standby.Begin(ctx, service, info)
	}
	return s.DB.Begin(ctx, service, info)
}

func (s *fickle) Confirm(ctx context.Context, part keelwright.Part) error {
	if s.promoted() {
		return errors.New("not now")
	}
	return s.DB.Confirm(ctx, part)
}

// The key and the work leave the first shard for two others, and the key's new owner is restored. So only the first shard has
// the key. It gives the client its table, and fails over before the next question.
func TestALostKeyCommitsOnceThoughItsFormerOwnerFailsOver(t *testing.T) {
	const keysSlot, worksSlot = shard.Slots, shard.Slots / 2
	b := newKeyedBank(t, newEmbedded)
	former := &fickle{embeddedBranch: b.branches[0].(embeddedBranch), standby: openEmbedded(t, t.TempDir())}
	b.branches[0] = former
	b.restart(0)
	deposit := func(tag string, opts ...keelwright.TxOption) (keelwright.Result, error) {
		return patiently(func() (keelwright.Result, error) {
			ops, key := []keelwright.Op{op(customerAt(worksSlot) + "/" + tag)}, keelwright.Key(service, keyAt(keysSlot, tag))
			return b.desk.Exec(b.ctx(), ops, append(opts, key)...)
		})
	}
	first := must(deposit("first", keelwright.ReadYourWrites()))
	b.add()
	check(b.mover().Spread(b.ctx(), 3))
	b.lose(1, 1)
	must(deposit("fresh", keelwright.ReadYourWrites())) // as a control, the denial of a store that has been checked counts

	var again keelwright.Result
	var err error
	former.doomed.Store(true)
	b.eventually("a retry has asked the former owner", func() bool {
		again, err = deposit("first")
		return former.promoted()
	})
	if !errors.Is(err, keelwright.ErrUnknown) {
		b.Errorf("beside the standby, the retry of %v gave %+v and %v", first.ID, again, err)
	}

	former.failovers.Add(1)
	b.eventually("a retry has an answer", func() bool {
		again, err = deposit("first")
		return err == nil || again.Repeated // the restore may leave the first result in doubt
	})
	if again.ID != first.ID || !again.Repeated {
		b.Errorf("with the primary back, the retry of %v gave %+v", first.ID, again)
	}
	b.audit(customerAt(worksSlot)+"/first", customerAt(worksSlot)+"/fresh")
}
