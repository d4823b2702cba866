package shards

import (
	"context"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/ops/pause"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/postgres"
)

// briefly is for a call that must not succeed, however long it is given.
func (b *bank) briefly() context.Context {
	ctx, cancel := context.WithTimeout(b.Context(), 500*time.Millisecond)
	b.Cleanup(cancel)
	return ctx
}

func TestAnEmbeddedShardTakesNoUpdateBeforeTheAcceptorsHaveAnswered(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	update := func(ctx context.Context, db branch) error {
		return db.(embeddedBranch).Update(ctx, service, func(tx *embedded.Tx) error { return tx.Add(customerIn(true), 1) })
	}
	early := b.exchange(0, b.branches[0].(embeddedBranch).dir, 0)
	check(update(b.ctx(), b.branches[0]))
	check(b.mover().Spread(b.ctx(), 2))
	check(b.served[0].Close())

	restored := openEmbedded(t, early)
	b.wantError(update(b.ctx(), restored), "after keelwright.Start")
	b.cluster.StopAcceptor(0)
	b.cluster.StopAcceptor(1)
	b.start(0, restored.open(), keelwright.WithShards(1), b.word(0, restored.open(), 2))
	b.wantError(update(b.briefly(), restored), context.DeadlineExceeded.Error())
	b.cluster.StartAcceptor(0)
	b.cluster.StartAcceptor(1)
	b.wantError(update(b.ctx(), restored), "keelwright shard repair")
}

func TestAwaitingAServiceWaitsForEveryShardAndCallsNoneLost(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	check(b.mover().Spread(b.ctx(), 2))
	check(b.served[1].Close())
	var slow atomic.Pointer[keelwright.ID]
	b.start(1, slowCommit{b.stores[1].(keelwright.WorkStore), b.stores[1].(shard.Store), &slow})
	c := b.dial("desk", keelwright.WithTrace(keelwright.Trace{Submit: func(_ context.Context, id keelwright.ID, _ []keelwright.Op) { slow.Store(&id) }}))
	both := b.inSteps(c, customerIn(false)+"/both", customerIn(true)+"/both")
	other := b.dial("desk")
	_, err := other.Await(b.briefly(), both.ID, service)
	b.wantError(err, both.ID.String())
	slow.Store(nil)
	must(other.Await(b.ctx(), both.ID, service))
	if n := must(b.branches[1].(embeddedBranch).Count(service, customerIn(true)+"/both")); n != 1 {
		t.Errorf("after Await, the second shard counts %d", n)
	}

	second := must(patiently(func() (keelwright.ID, error) { return other.Commit(b.ctx(), op(customerIn(true)+"/second")) }))
	must(other.Await(b.ctx(), second, service))
	must(other.Await(b.ctx(), second, shard.Name(service, 1)))
}

func TestAPauseIsRefusedWhileARowIsInTwoShards(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	b.deposit(b.dial("desk"), customerAt(shard.Slots)+"/first") // the first to move
	admin := must(config.Load(filepath.Join(filepath.Dir(b.cluster.ClientProfile("any")), "admin.toml")))
	copies := func() (n int) {
		for _, branch := range b.branches {
			for range branch.(embeddedBranch).Keys(service) {
				n++
			}
		}
		return n
	}
	report := func() error {
		_, err := pause.Run(b.ctx(), admin, []string{service}, 0, func() {
			if n := copies(); n != 1 {
				t.Errorf("a report saw the row %d times", n)
			}
		})
		return err
	}
	tries := 0
	check(b.mover(keelwright.WithTrace(keelwright.Trace{Told: func(context.Context, keelwright.ID, error) {
		for _, store := range b.stores {
			b.eventually("no part is held", func() bool { return len(must(store.Held(b.Context()))) == 0 })
		}
		if copies() == 2 {
			tries++
			b.wantError(report(), "keelwright shard add")
		}
	}})).Spread(b.ctx(), 2))
	if check(report()); tries < 2 {
		t.Errorf("%d pauses were tried, and there should be some before the switch and after it", tries)
	}
}

// While an acceptor is away a transaction commits if its store holds the part, whichever replica prepared that.
func TestASlotDoesNotMoveUnderAReplicaThatIsPausedInAPrepare(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres))
	b.add()
	b.add()
	check(b.served[0].Close())
	first, deposit := b.branches[0].(sqlBranch), customerAt(shard.Slots)+"/paused"
	paused, pause := context.WithCancel(b.ctx())
	resumed, resume := context.WithCancel(b.ctx())
	defer resume()
	store := must(postgres.Open(t.Context(), first.dsn, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
		_, err := tx.Exec(ctx, first.insert(deposit))
		pause()
		<-resumed.Done()
		return err
	}))
	t.Cleanup(func() { check(store.Close()) })
	b.start(0, frozen{store})
	b.cluster.Await(service)
	b.noteNamedAsAShard() // or the split would wait for the acceptor that is away
	b.cluster.StopAcceptor(2)
	c, m := b.dial("desk"), b.mover()
	var committed []string
	var committing sync.WaitGroup
	committing.Go(func() {
		for paused.Err() == nil {
			if _, err := c.Commit(b.ctx(), keelwright.Op{Service: service, Payload: []byte(deposit)}); err == nil {
				committed = append(committed, deposit)
			}
		}
	})
	<-paused.Done()
	b.start(0, b.stores[0], keelwright.WithShards(1))
	m.Report = func(format string, _ ...any) {
		if strings.HasPrefix(format, "moved") {
			resume()
		}
	}
	b.wantError(m.Spread(resumed, 2), "run the command again")
	committing.Wait()
	b.eventually("no part is held", func() bool { return len(must(b.stores[0].Held(b.Context()))) == 0 })
	check(b.mover().Repair(b.ctx(), 2)) // which deletes the source's rows
	b.audit(committed...)
}

// noteNamedAsAShard gives the first store the note that every acceptor has saved its name as a shard.
func (b *bank) noteNamedAsAShard() {
	cluster := must(config.Load(b.cluster.ServiceProfile(service))).Cluster
	store := protocol.StoreID(must(b.stores[0].Identity(b.ctx(), 1)) ^ protocol.ShardedMask)
	note := identity.Named.Mark(cluster, service, store, 1)
	check(b.stores[0].Forget(b.ctx(), []keelwright.Epoch{{Series: uint64(note.Series), Number: note.Number}}))
}

// A frozen store is that of a process which is paused, and so interrupts no prepare.
type frozen struct{ keelwright.Store }

func (f frozen) Prepare(ctx context.Context, req keelwright.Request) error {
	return f.Store.Prepare(context.WithoutCancel(ctx), req)
}
