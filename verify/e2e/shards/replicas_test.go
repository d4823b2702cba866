package shards

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
)

var sqlKinds = map[string]localdb.Kind{"postgres": localdb.Postgres, "mariadb": localdb.MariaDB, "mysql": localdb.MySQL}

// A part that is held is a vote, which a coordinator that was cut off may count at any time. So none may come to be held.
func TestAReplicaFromBeforeTheSplitHoldsNoPartOnceASlotHasMoved(t *testing.T) {
	t.Parallel()
	for name, kind := range sqlKinds {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, onServer(kind)).split(2)
			deposit := customerAt(shard.Slots) + "/late"
			replica, c := b.branches[0].open().(keelwright.WorkStore), b.dial("desk")
			ways := map[string]func(context.Context, keelwright.Request) error{
				"a payload": replica.Prepare,
				"work": func(ctx context.Context, req keelwright.Request) error {
					work, err := replica.Begin(ctx, service, keelwright.WorkInfo{})
					if err != nil {
						return err
					}
					return work.Prepare(ctx, req)
				},
			}
			prepare := func(way string) error {
				part := keelwright.Part{Tx: must(c.Begin(b.ctx(), op(deposit))).ID(), Service: service}
				err := ways[way](b.ctx(), keelwright.Request{Part: part, Payload: []byte(deposit), Roster: []byte("roster")})
				// A store gives up a call while its server seems silent, and a participant then repeats it.
				b.eventually("the part is discarded", func() bool {
					err := replica.Abort(b.ctx(), part)
					if !errors.Is(err, context.Canceled) {
						check(err)
					}
					return err == nil
				})
				return err
			}
			for way := range ways {
				b.eventually("the replica holds "+way+" before the move", func() bool { return prepare(way) == nil })
			}
			b.moveOnce()
			for way := range ways {
				b.wantError(prepare(way), "KEELWRIGHT_SHARDED")
			}
			// The first release names no such column, and keeps the sql_mode that it is given.
			earlier := must(b.branches[0].(sqlBranch).db.Begin())
			if kind != localdb.Postgres {
				must(earlier.Exec(`SET sql_mode = ''`))
			}
			_, err := earlier.Exec(`INSERT INTO keelwright_fence (part) VALUES ('a part')`)
			b.wantError(err, "KEELWRIGHT_SHARDED")
			check(earlier.Rollback())

			stays := customerIn(false) + "/stays"
			b.deposit(c, stays)
			check(b.mover().Repair(b.ctx(), 2))
			b.audit(stays)
		})
	}
}

// moveOnce gives the last slot to the second shard.
func (b *bank) moveOnce(opts ...keelwright.Option) {
	ctx, stop := context.WithCancel(b.ctx())
	defer stop()
	m, moved := b.mover(opts...), false
	m.Report = func(format string, args ...any) {
		if b.Logf(format, args...); strings.HasPrefix(format, "moved") {
			moved = true
			stop()
		}
	}
	if err := m.Spread(ctx, 2); !moved {
		b.Fatal(err)
	}
}

// With a standby, a vote in MariaDB and MySQL waits behind the change until it is aborted, and under load there always is one.
func TestShuttingOutReplicasOutwaitsATransaction(t *testing.T) {
	t.Parallel()
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			branch := onServer(kind)(t).(sqlBranch)
			store, slow := branch.open().(shard.Store), must(branch.db.Begin())
			must(slow.Exec(`INSERT INTO keelwright_fence (part) VALUES ('a part')`))
			ended := make(chan error, 1)
			time.AfterFunc(2*time.Second, func() { ended <- slow.Rollback() })
			if err := errors.Join(store.ShutOutReplicas(t.Context()), <-ended); err != nil {
				t.Error(err)
			}
		})
	}
}

// A dumped store never gets the lock with which to shut replicas out.
type dumped struct {
	keelwright.WorkStore
	shard.Store
	attempts *atomic.Int32
}

func (d dumped) ShutOutReplicas(context.Context) error {
	d.attempts.Add(1)
	return keelwright.ErrConflict
}

// The service's work waits behind each attempt.
func TestAFirstMoveRestsAfterItHasWaitedInVain(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	check(b.served[0].Close())
	var attempts atomic.Int32
	b.start(0, dumped{b.stores[0].(keelwright.WorkStore), b.stores[0].(shard.Store), &attempts}, keelwright.WithShards(1))
	ctx, stop := context.WithCancel(b.ctx())
	m, ended := b.mover(), make(chan error)
	go func() { ended <- m.Spread(ctx, 2) }()
	b.eventually("it has tried", func() bool { return attempts.Load() > 0 })
	time.Sleep(time.Second)
	stop()
	b.wantError(<-ended, "run the command again")
	if n := attempts.Load(); n != 1 {
		t.Errorf("it made %d attempts in a row", n)
	}
}
