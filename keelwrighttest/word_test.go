package keelwrighttest_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// backUp opens a copy of a store that is open.
func backUp(t *testing.T, db *embedded.DB, dir string) *embedded.DB {
	t.Helper()
	copyDir := t.TempDir()
	if err := errors.Join(db.Sync(t.Context()), snapshot(copyDir, dir)); err != nil {
		t.Fatal(err)
	}
	return openVesselIn(t, copyDir)
}

func TestAWordServesOnlyTheStoreAndServiceThatWereRefused(t *testing.T) {
	t.Parallel()
	cluster, dir := keelwrighttest.New(t), t.TempDir()
	vessel, original := cluster.ServiceProfile("vessel"), openVesselIn(t, dir)
	mustStart(t, vessel, original).Close()
	refused, unseen := backUp(t, original, dir), backUp(t, original, dir)
	mustStart(t, vessel, original).Close()
	cluster.Serve(openVessel(t), "yard")

	_, refusal := start(t, vessel, refused, keelwright.WithStoreGeneration(1))
	if !needsGeneration(refusal, "1") {
		t.Fatalf("with a number set in advance, Serve returned %v", refusal)
	}
	if _, again := start(t, vessel, refused); again == nil || again.Error() != refusal.Error() {
		t.Errorf("the first refusal is %q, and the second %q", refusal, again)
	}
	for range 2 { // as its supervisor would
		if _, err := start(t, vessel, unseen, word.In(refusal)); !needsGeneration(err, "1") {
			t.Fatalf("with the word for another copy, Serve returned %v", err)
		}
	}
	mustStart(t, vessel, refused, word.In(refusal)).Close()
	if _, err := start(t, cluster.ServiceProfile("yard"), refused, word.In(refusal)); !needsGeneration(err, "1") {
		t.Fatalf("with the word for another service, Serve returned %v", err)
	}
	mustStart(t, vessel, refused, word.In(refusal)).Close()
	mustStart(t, vessel, refused, keelwright.WithStoreGeneration(1)) // as an earlier release may have left it
}

// A logLines is a log that a test reads.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

func TestAnOperatorCanAskForTheWordOfAStoreThatIsServed(t *testing.T) {
	t.Parallel()
	cluster, db, log := keelwrighttest.New(t), openVessel(t), make(logLines, 100)
	profile := cluster.ServiceProfile("vessel")
	service := mustStart(t, profile, db, keelwright.WithStoreGeneration(1), keelwright.WithLogger(slog.New(slog.NewTextHandler(log, nil))))
	var line string
	for ctx := patiently(t); !strings.Contains(line, "start it with"); {
		select {
		case line = <-log:
		case <-ctx.Done():
			t.Fatal("no word is logged")
		}
	}
	service.Close()
	mustStart(t, profile, db, word.In(errors.New(line)))
	if _, err := start(t, profile, openVessel(t)); !needsGeneration(err, "2") {
		t.Errorf("another store is then told %v", err)
	}
}

func record(t *testing.T, db *embedded.DB, entries int) {
	t.Helper()
	for range entries {
		if err := db.Update(t.Context(), "vessel", func(tx *embedded.Tx) error { tx.Record([]byte("sold")); return nil }); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALedgersConsumerSkipsNothingAfterARestore(t *testing.T) {
	t.Parallel()
	cluster, dir := keelwrighttest.New(t), t.TempDir()
	profile, original := cluster.ServiceProfile("vessel"), openVesselIn(t, dir)
	mustStart(t, profile, original).Close()
	record(t, original, 2)
	backup := backUp(t, original, dir)
	mustStart(t, profile, original).Close()
	record(t, original, 3)
	const kept, position = 2, 6
	read := func(db *embedded.DB, from uint64) (n int, err error) {
		for _, err = range db.Ledger(from) {
			n++
		}
		return n, errors.Join(err, db.TrimLedger(from))
	}
	if n, err := read(original, position); n != 0 || err != nil {
		t.Errorf("at the end of its ledger, a consumer gets %d entries and %v", n, err)
	}
	if _, err := read(backup, position); !errors.Is(err, embedded.ErrLedgerLost) {
		t.Errorf("before the loss is accepted, it gets %v", err)
	}
	_, refusal := start(t, profile, backup)
	mustStart(t, profile, backup, word.In(refusal))
	record(t, backup, 5)
	if n, err := read(backup, position); n != 1 || !errors.Is(err, embedded.ErrLedgerLost) {
		t.Errorf("afterwards it gets %d answers and %v", n, err)
	}
	if n, err := read(backup, kept+1); n != 5 || err != nil {
		t.Errorf("from the end of the copy it gets %d entries and %v", n, err)
	}
}

func TestAWordRenumbersTheEntriesSinceTheRestoreOnlyOnce(t *testing.T) {
	t.Parallel()
	cluster, dir := keelwrighttest.New(t), t.TempDir()
	profile, original := cluster.ServiceProfile("vessel"), openVesselIn(t, dir)
	mustStart(t, profile, original).Close()
	record(t, original, 1)
	backup := backUp(t, original, dir)
	mustStart(t, profile, original).Close()
	record(t, backup, 1)
	_, refusal := start(t, profile, backup)
	var indexes [2][]uint64
	for i := range indexes {
		mustStart(t, profile, backup, word.In(refusal)).Close()
		record(t, backup, 1)
		for e, err := range backup.Ledger(1) {
			if indexes[i] = append(indexes[i], e.Index); err != nil {
				t.Fatal(err)
			}
		}
	}
	if leapt := indexes[0][1]; leapt == 2 || !slices.Equal(indexes[1], []uint64{1, leapt, leapt + 1, leapt + 2}) {
		t.Errorf("after each start with the word, the indexes are %v", indexes)
	}
}

func TestABackupThatLacksAnUpdateIsRefusedAfterACleanStop(t *testing.T) {
	t.Parallel()
	cluster, dir := keelwrighttest.New(t), t.TempDir()
	profile, original := cluster.ServiceProfile("vessel"), openVesselIn(t, dir)
	service := mustStart(t, profile, original)
	backup := backUp(t, original, dir)
	record(t, original, 1)
	service.Close()
	if _, err := start(t, profile, backup); !needsGeneration(err, "1") {
		t.Fatalf("Serve returned %v", err)
	}
	mustStart(t, profile, backUp(t, original, dir)) // the control
}

// The test above is the control. To close the store first leaves no last mark, as a crash does.
func TestABackupThatLacksAnUpdateIsRefusedAfterACrash(t *testing.T) {
	t.Parallel()
	cluster, dir := keelwrighttest.New(t), t.TempDir()
	profile, original := cluster.ServiceProfile("vessel"), openVesselIn(t, dir)
	service := mustStart(t, profile, original)
	backup := backUp(t, original, dir)
	record(t, original, 1)
	original.Close()
	service.Close()
	if _, err := start(t, profile, backup); !needsGeneration(err, "1") {
		t.Errorf("Serve returned %v", err)
	}
}

// unread keeps its service from reading the store's identity, as a slow start does.
type unread struct{ *embedded.DB }

func (unread) Identity(ctx context.Context, _ uint64) (uint64, error) {
	return 0, errors.New("not yet")
}

func TestAnUpdateJustAfterStartIsNotConfirmedOffTheRecord(t *testing.T) {
	t.Parallel()
	cluster, db := keelwrighttest.New(t), openVesselIn(t, t.TempDir())
	service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("vessel"), unread{db})
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	defer db.Close() // which stops it at once
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	err = db.Update(ctx, "vessel", func(tx *embedded.Tx) error {
		t.Error("the update ran on a store that may be the wrong one")
		return tx.Add("slots", 1)
	})
	if err == nil {
		t.Errorf("no acceptor has heard of the store, and Update = %v", err)
	}
}

// The change stays, so the error must not let its caller repeat it.
func TestAnUpdateThatNoAcceptorHearsOfIsUnknown(t *testing.T) {
	t.Parallel()
	cluster, db := keelwrighttest.New(t), openVesselIn(t, t.TempDir())
	defer mustStart(t, cluster.ServiceProfile("vessel"), db).Close()
	defer db.Close() // which stops it at once
	record(t, db, 1)
	for i := range 3 {
		cluster.StopAcceptor(i)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := db.Update(ctx, "vessel", func(tx *embedded.Tx) error {
		defer cancel()
		return tx.Add("unheard", 1)
	})
	if !errors.Is(err, keelwright.ErrUnknown) {
		t.Errorf("no acceptor has heard of the change, and Update = %v", err)
	}
	if n, err := db.Count("vessel", "unheard"); n != 1 || err != nil {
		t.Errorf("the count is %d, %v", n, err)
	}
}
