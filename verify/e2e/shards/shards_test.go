package shards

import (
	"bytes"
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/embedded"
)

func someDeposits(n int, tag string) (deposits []string) {
	for i := range n {
		deposits = append(deposits, fmt.Sprintf("c%d/%s", i, tag))
	}
	return deposits
}

func TestAServiceBecomesShardedWithItsDataAndKeys(t *testing.T) {
	b := newBank(t, newEmbedded)
	b.add()
	c, firsts := b.dial("desk"), map[string]keelwright.Result{}
	before, after := someDeposits(12, "before"), someDeposits(12, "after")
	for _, deposit := range before {
		firsts[deposit] = b.deposit(c, deposit)
	}

	b.start(0, b.stores[0], keelwright.WithShards(1))
	b.wantError(b.served[0].Wait(), "has shards: start this process with the same KEELWRIGHT_SHARDED")
	b.add()
	b.audit(before...)
	for _, deposit := range after {
		firsts[deposit] = b.deposit(c, deposit)
	}
	check(b.mover().Spread(b.ctx(), 2))

	for deposit, first := range firsts { // by a client that has not heard of the move
		if again := b.deposit(c, deposit); !again.Repeated || again.ID != first.ID || string(again.Values[service]) != deposit {
			t.Errorf("deposit %s gave %+v, and then %+v", deposit, first, again)
		}
	}
	b.audit(append(before, after...)...)
	b.wantError(b.start(0, b.stores[0], keelwright.WithStoreGeneration(2)).Wait(), "it is a shard, and has only some of the slots")
}

func TestAStaleOrMisconfiguredClientNeverWritesToTheWrongShard(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	moved, stayed := customerIn(true), customerIn(false)
	clients := []*keelwright.Client{b.dial("desk"), b.dial("desk")}
	for _, c := range clients {
		b.deposit(c, moved+"/first")
	}
	check(b.mover().Spread(b.ctx(), 2))
	c := clients[0]
	must(patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(moved+"/commit")) }))
	step := func(c *keelwright.Client, by, deposit string) error {
		_, err := patiently(func() (keelwright.Result, error) {
			return c.Run(b.ctx(), func(ctx context.Context) error {
				_, err := keelwright.Step(keelwright.By(ctx, by), service, []byte(deposit))
				return err
			})
		})
		return err
	}
	check(step(clients[1], moved, moved+"/step"))

	for by, want := range map[string]string{"": "give it By", stayed: "is not in the slot that the caller gave"} {
		wrong := keelwright.Op{Service: service, By: by, Payload: []byte(moved + "/wrong")}
		_, err := patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), wrong) })
		b.wantError(err, want)
		_, err = patiently(func() (keelwright.Result, error) { return c.Exec(b.ctx(), []keelwright.Op{wrong}) })
		b.wantError(err, want)
		b.wantError(step(c, by, moved+"/wrong"), want)
	}
	_, err := c.Commit(b.ctx(), op(moved+"/two"), op(stayed+"/two"))
	b.wantError(err, "appears twice")
	b.audit(moved+"/first", moved+"/commit", moved+"/step")
}

func TestAKeyCommitsOnceThoughItsTriesAreForDifferentShards(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	check(b.mover().Spread(b.ctx(), 2))
	deposit := customerIn(true) + "/once"
	first, other := b.deposit(b.dial("desk"), deposit), b.dial("desk")
	again := must(patiently(func() (keelwright.Result, error) {
		return other.Exec(b.ctx(), []keelwright.Op{op(deposit)}, keelwright.Key(service, deposit))
	}))
	_, err := other.Exec(b.ctx(), []keelwright.Op{op(customerIn(false) + "/twice")}, keelwright.Key(service, deposit))
	if !errors.Is(err, keelwright.ErrKeyReused) || !strings.Contains(err.Error(), first.ID.String()) {
		t.Errorf("got %+v, and then for another shard %v", first, err)
	}
	if !again.Repeated || again.ID != first.ID {
		t.Errorf("got %+v, and then %+v", first, again)
	}
	b.audit(deposit)
}

func TestOnlyTheMoverMayMoveSlots(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	m := b.mover()
	m.Client = b.dial("desk")
	b.wantError(m.Spread(b.ctx(), 2), "only the client named keelwright-shards")
}

func TestALargeRowMovesWholeAndUpdateKeepsToTheOwner(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	key, value := customerIn(true)+"/large", make([]byte, 10*shard.PieceBytes)
	rand.Read(value)
	put := func() error {
		return b.branches[0].(embeddedBranch).Update(b.ctx(), service, func(tx *embedded.Tx) error { return tx.Put(key, value) })
	}
	check(put())
	check(b.mover().Spread(b.ctx(), 2))
	if got := must(b.branches[1].(embeddedBranch).Get(service+".shard-1", key)); !bytes.Equal(got, value) {
		t.Errorf("%d bytes arrived, of %d", len(got), len(value))
	}
	if err := put(); !errors.Is(err, embedded.ErrOtherShard) {
		t.Errorf("an update at the old owner gave %v", err)
	}
}

func TestAMoverThatIsKilledAtAnyPointCanBeRunAgain(t *testing.T) {
	b := newBank(t, newEmbedded).split(3)
	c, deposits := b.dial("desk"), someDeposits(20, "before")
	for _, deposit := range deposits {
		b.deposit(c, deposit)
	}
	for lifetime := range 14 { // a move, and tidying up after the last, take fewer transactions than that
		ctx, cancel := context.WithCancel(b.ctx())
		m := b.mover()
		m.Client = b.dial(shard.Mover, keelwright.WithTrace(keelwright.Trace{Told: func(context.Context, keelwright.ID, error) {
			if lifetime--; lifetime < 0 {
				check(m.Client.Close())
				cancel()
			}
		}}))
		b.wantError(m.Spread(ctx, 3), "run the command again")
		cancel()
	}
	check(b.mover().Spread(b.ctx(), 3))
	b.audit(deposits...)
}

// A slowCommit is a store that applies one transaction only when it is told to.
type slowCommit struct {
	keelwright.WorkStore
	shard.Store
	slow *atomic.Pointer[keelwright.ID]
}

func (s slowCommit) Commit(ctx context.Context, part keelwright.Part) error {
	if id := s.slow.Load(); id != nil && *id == part.Tx {
		return errors.New("not yet")
	}
	return s.WorkStore.Commit(ctx, part)
}

func TestAMoveWaitsForAHeldPart(t *testing.T) { holdAndMove(t, newEmbedded) }

func TestInPostgresAMoveWaitsForAHeldPart(t *testing.T) { holdAndMove(t, onServer(localdb.Postgres)) }

func TestInMariaDBAMoveWaitsForAHeldPart(t *testing.T) { holdAndMove(t, onServer(localdb.MariaDB)) }

// holdAndMove also restarts a database server, which in MariaDB frees the rows that a held part has only read.
func holdAndMove(t *testing.T, newBranch func(*testing.T) branch) {
	b := newBank(t, newBranch).split(2)
	check(b.served[0].Close())
	var slow atomic.Pointer[keelwright.ID]
	b.start(0, slowCommit{b.stores[0].(keelwright.WorkStore), b.stores[0].(shard.Store), &slow}, keelwright.WithShards(1))
	b.audit()
	b.moveWhileHeld(&slow) // with nothing held, since a process's first move waits for every part anyway
	customer := "c"
	for i := 0; keelwright.Slot(customer) != shard.Slots-1; i++ { // the next to move
		customer = fmt.Sprint("c", i)
	}
	c := b.dial("desk", keelwright.WithTrace(keelwright.Trace{Submit: func(_ context.Context, id keelwright.ID, _ []keelwright.Op) { slow.Store(&id) }}))
	must(patiently(func() (keelwright.ID, error) { return c.Commit(b.ctx(), op(customer+"/held")) }))
	if branch, ok := b.branches[0].(sqlBranch); ok {
		branch.server.Kill()
		check(branch.server.Start())
	}
	b.moveWhileHeld(&slow)
	b.audit(customer + "/held")
}

// moveWhileHeld moves the last slot, and lets the slow part be applied once the mover has had to wait for it.
func (b *bank) moveWhileHeld(slow *atomic.Pointer[keelwright.ID]) {
	ctx, cancel := context.WithCancel(b.ctx())
	defer cancel()
	m, release := b.mover(), sync.OnceFunc(func() { slow.Store(nil) })
	m.Report = func(format string, args ...any) {
		if moved := strings.HasPrefix(format, "moved"); moved && slow.Load() != nil {
			b.Error("the slot moved while a part held it")
			release()
		} else if moved {
			cancel()
		} else if strings.Contains(fmt.Sprint(args...), "has not ended") {
			release()
		}
	}
	b.wantError(m.Spread(ctx, 2), "run the command again")
	check(b.mover().Repair(b.ctx(), 2)) // which deletes the source's rows
}

func TestARestoredShardCannotServeASlotThatItGaveUp(t *testing.T) {
	b := newBank(t, newEmbedded).split(2)
	moved, stayed := customerIn(true), customerIn(false)
	stale, backup := b.dial("desk"), t.TempDir()
	b.deposit(stale, moved+"/first")
	b.deposit(stale, stayed+"/first")
	reopen := func(meanwhile func(dir string) string, generation uint64) {
		old := b.branches[0].(embeddedBranch)
		check(errors.Join(b.served[0].Close(), old.Close()))
		b.branches[0] = openEmbedded(t, meanwhile(old.dir))
		b.stores[0] = b.branches[0].open()
		b.served[0] = b.start(0, b.stores[0], keelwright.WithShards(1), b.word(0, b.stores[0], generation))
		b.cluster.Await(service)
	}
	reopen(func(dir string) string {
		check(os.CopyFS(backup, os.DirFS(dir)))
		return dir
	}, 0)
	check(b.mover().Spread(b.ctx(), 2))
	reopen(func(string) string { return backup }, 2)

	_, err := patiently(func() (keelwright.ID, error) { return stale.Commit(b.ctx(), op(moved+"/early")) })
	b.wantError(err, "keelwright shard repair")
	b.wantError(b.mover().Repair(b.ctx(), 1), "billing.shard-1 exists too")
	check(b.mover().Repair(b.ctx(), 2))
	b.deposit(stale, moved+"/second")
	b.deposit(stale, stayed+"/second")
	b.audit(moved+"/first", stayed+"/first", moved+"/second", stayed+"/second")
}

func TestTwoShardsCannotShareAStore(t *testing.T) {
	b := newBank(t, newEmbedded).split(1)
	b.wantError(b.start(1, b.stores[0]).Wait(), "it belongs to another shard")
}

func TestAWrongCopyFunctionStopsTheMoveAndLosesNothing(t *testing.T) {
	b, source, target := withTheExample(t, "")
	must(source.Exec(`INSERT INTO accounts VALUES ($1, 0), ($2, 0)`, customerIn(true), customerIn(false)))
	must(source.Exec(`INSERT INTO invoices (customer, amount) SELECT customer, 1 FROM accounts, generate_series(1, 1200)`))
	must(target.Exec(`ALTER FUNCTION keelwright_write_row RENAME TO good`))
	b.wantError(b.mover().Spread(b.ctx(), 2), "keelwright_write_row(text, jsonb) does not exist")
	must(target.Exec(`CREATE FUNCTION keelwright_write_row(text, jsonb) RETURNS void LANGUAGE sql AS ''`))
	b.wantError(b.mover().Spread(b.ctx(), 2), "did not read back")

	must(target.Exec(`DROP FUNCTION keelwright_write_row; ALTER FUNCTION good RENAME TO keelwright_write_row`))
	check(b.mover().Spread(b.ctx(), 2))
	for db, customer := range map[*sql.DB]string{source: customerIn(false), target: customerIn(true)} {
		var all, own int
		check(db.QueryRow(`SELECT count(*), count(*) FILTER (WHERE customer = $1) FROM invoices`, customer).Scan(&all, &own))
		if all != 1200 || own != all {
			t.Errorf("the shard of %s has %d invoices, and %d are that customer's", customer, all, own)
		}
		must(db.Exec(`UPDATE accounts SET owed = 1`))
		_, err := db.Exec(`INSERT INTO accounts VALUES ($1, 0)`, customerIn(db == source))
		b.wantError(err, "belongs to another shard")
	}
}

func TestTriesThatMeetAtTheirKeyMakeNoOtherWorkQueue(t *testing.T) {
	b := newBank(t, newEmbedded)
	var slow atomic.Pointer[keelwright.ID]
	db := newEmbedded(t).(embeddedBranch)
	b.start(0, slowCommit{db, db, &slow})
	b.cluster.Await(service)
	c := b.dial("desk", keelwright.WithTrace(keelwright.Trace{Submit: func(_ context.Context, id keelwright.ID, _ []keelwright.Op) { slow.Store(&id) }}))
	must(patiently(func() (keelwright.Result, error) { return byExec(b.ctx(), c, "c/held") }))
	defer slow.Store(nil)

	ctx, cancel := context.WithTimeout(b.ctx(), 300*time.Millisecond)
	defer cancel()
	if _, err := byExec(ctx, c, "c/held"); !errors.Is(err, keelwright.ErrUnknown) {
		t.Fatalf("while its key is held, a second try gave %v", err)
	}
	for n := range 100 { // with a context that has ended, a try gets only a turn that is free
		if _, ok := (*client.Client)(c).Conn().Turns.Take(ctx, []protocol.Op{{Service: service}}, 0); !ok {
			t.Fatalf("a try had to queue with %d in flight", n)
		}
	}
}
