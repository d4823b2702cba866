package embedded

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/storage/wal"
	"github.com/keelwright/keelwright/store/storetest"
)

func TestConformance(t *testing.T) {
	for name, checkpoint := range map[string]bool{"from the log": false, "from the tables": true} {
		t.Run(name, func(t *testing.T) {
			storetest.Run(t, func(t *testing.T) storetest.Subject {
				return newSubject(t, vfs.NewCrashableMem(), checkpoint)
			})
		})
	}
}

func TestAProposalBelowThePromiseIsIgnored(t *testing.T) {
	s, part := newSubject(t, vfs.NewCrashableMem(), false), keelwright.Part{Tx: keelwright.ID{7: 1}, Service: "yard"}
	if err := s.Prepare(t.Context(), keelwright.Request{Part: part, Payload: []byte("k")}); err != nil {
		t.Fatal(err)
	}
	promise := keelwright.Register{Promised: "03"}
	for _, raise := range []keelwright.Register{promise, {Promised: "02", Accepted: "021"}} {
		if got, err := s.Recover(t.Context(), part, raise); err != nil || got.Register != promise {
			t.Fatalf("raising the register by %v gave %v, %v", raise, got.Register, err)
		}
	}
}

type subject struct {
	*DB
	t          *testing.T
	fs         *vfs.MemFS
	checkpoint bool // at each Sync, so that recovery reads the tables
}

func newSubject(t *testing.T, fs *vfs.MemFS, checkpoint bool) subject {
	return subject{open(t, fs, func(ctx context.Context, tx *Tx, req keelwright.Request) error {
		if err := tx.Lock(string(req.Payload)); err != nil {
			return err
		}
		if err := tx.Add(string(req.Payload), 1); err != nil {
			return err
		}
		return storetest.Verdict(ctx)
	}), t, fs, checkpoint}
}

func (s subject) Sync(ctx context.Context) error {
	if s.checkpoint {
		return s.flushAndFree()
	}
	return s.DB.Sync(ctx)
}

func (s subject) Crash() (storetest.Subject, error) {
	return newSubject(s.t, s.fs.CrashClone(vfs.CrashCloneCfg{}), s.checkpoint), nil
}

// flushAndFree also frees the log's trimmed segments.
func (db *DB) flushAndFree() error { return errors.Join(db.flush(), db.log.Maintain()) }

// small makes evictions, flushes and trims happen in short tests.
func small(s *settings) {
	s.cacheBytes, s.log = 8*rowOverhead, wal.Options{SegmentBytes: 64 << 10}
	s.flushBytes, s.fenceParts = 16<<10, smallFenceEpochs*(epochOverhead+100)
}

const smallFenceEpochs = 2

func open(t *testing.T, fs vfs.FS, handler Handler) *DB {
	t.Helper()
	db, err := Open("db", handler, WithFS(fs), small)
	check(t, err)
	t.Cleanup(func() { check(t, db.Close()) })
	return db
}

type scriptKey struct{}

// scripted is a handler that does what each call of prepare says.
func scripted(ctx context.Context, tx *Tx, _ keelwright.Request) error {
	return ctx.Value(scriptKey{}).(func(*Tx) error)(tx)
}

// prepare runs f as part n, which is also its priority.
func prepare(ctx context.Context, db *DB, n uint64, f func(*Tx) error) error {
	return db.Prepare(context.WithValue(ctx, scriptKey{}, f), keelwright.Request{Part: part(n), Priority: n})
}

// part puts a hundred parts in each epoch.
func part(n uint64) keelwright.Part {
	p := keelwright.Part{Service: "s"}
	binary.BigEndian.PutUint32(p.Tx[8:], uint32(n/100))
	binary.BigEndian.PutUint64(p.Tx[20:], n)
	return p
}

func check(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func wantErr(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func wantCount(t *testing.T, db *DB, key string, want int64) {
	t.Helper()
	got, err := db.Count("s", key)
	check(t, err)
	if got != want {
		t.Fatalf("the count of %s is %d, want %d", key, got, want)
	}
}

// The memory of work that has its outcome goes to a later part.
func TestWorkThatHasBeenPreparedCannotTouchALaterPart(t *testing.T) {
	db := open(t, vfs.NewMem(), scripted)
	ctx := context.WithValue(t.Context(), scriptKey{}, add(1))
	work, err := db.Begin(ctx, "s", keelwright.WorkInfo{})
	check(t, err)
	check(t, errors.Join(work.Call(ctx, keelwright.Request{}), work.Prepare(ctx, keelwright.Request{Part: part(1)})))
	for n := uint64(1); n <= 2; n++ {
		called, prepared := work.Call(ctx, keelwright.Request{}), work.Prepare(ctx, keelwright.Request{Part: part(9)})
		if work.Discard(); !errors.Is(called, keelwright.ErrWorkEnded) || prepared == nil {
			t.Fatalf("while part %d is held, Call = %v and Prepare = %v", n, called, prepared)
		}
		check(t, errors.Join(db.Commit(ctx, part(n)), prepare(ctx, db, n+1, add(10))))
	}
	wantCount(t, db, "k", 11)
}
