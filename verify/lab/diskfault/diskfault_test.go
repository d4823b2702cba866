package diskfault

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright/internal/storage/wal"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDisk(t testing.TB) *Disk {
	d, err := Open(filepath.Join(t.TempDir(), "disk"))
	must(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

func sectors(fill byte, n int) []byte { return bytes.Repeat([]byte{fill}, n*sectorBytes) }

// write writes through a handle of its own, as a new process would.
func write(t *testing.T, d *Disk, name string, data []byte, sector int64, sync bool) {
	t.Helper()
	f, err := d.FS().OpenReadWrite(filepath.Join(d.dir, name), vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt(data, sector*sectorBytes)
	if must(t, err); sync {
		must(t, f.SyncData())
	}
	must(t, f.Close())
}

func read(t *testing.T, dir, name string) []byte {
	t.Helper()
	b, err := os.ReadFile(filepath.Join(dir, name))
	must(t, err)
	return b
}

func TestPowerLossTakesOnlyUnsyncedWrites(t *testing.T) {
	var lost, torn int
	for seed := range uint64(20) {
		var results [2][]byte
		for i := range results {
			d := newDisk(t)
			write(t, d, "old", sectors('a', 16), 0, false)
			write(t, d, "old", sectors('s', 16), 0, true)
			write(t, d, "old", sectors('x', 8), 8, false)
			must(t, d.FS().Rename(filepath.Join(d.dir, "old"), filepath.Join(d.dir, "new")))
			write(t, d, "new", sectors('u', 16), 8, false)
			if !bytes.Equal(read(t, d.dir, "new"), append(sectors('s', 8), sectors('u', 16)...)) {
				t.Fatal("unsynced writes did not survive a plain kill")
			}
			must(t, d.PowerLoss(seed))
			results[i] = read(t, d.dir, "new")
		}
		got := results[0]
		switch {
		case !bytes.Equal(got, results[1]):
			t.Fatalf("seed %d does not replay", seed)
		case len(got) < 16*sectorBytes || !bytes.HasPrefix(got, sectors('s', 8)) || bytes.ContainsAny(got[:16*sectorBytes], "ax\x00"):
			t.Fatalf("seed %d harmed synced data", seed)
		case bytes.Equal(got, sectors('s', 16)):
			lost++
		case bytes.Contains(got, []byte("us")):
			torn++
		}
	}
	if lost == 0 || torn == 0 {
		t.Errorf("writes were lost %d times and torn %d times", lost, torn)
	}
}

func TestNewFileDoesNotInheritUnsyncedWrites(t *testing.T) {
	d := newDisk(t)
	write(t, d, "f", sectors('u', 1), 0, false)
	must(t, os.Remove(filepath.Join(d.dir, "f")))
	must(t, os.WriteFile(filepath.Join(d.dir, "f"), sectors('s', 1), 0o600))
	must(t, d.PowerLoss(1))
	if !bytes.Equal(read(t, d.dir, "f"), sectors('s', 1)) {
		t.Error("a file that was written behind the Disk's back was harmed")
	}
}

func TestControlsReachAnotherHandle(t *testing.T) {
	lab := newDisk(t)
	process, err := Open(lab.dir)
	must(t, err)
	defer process.Close()
	f, err := process.FS().Create(filepath.Join(lab.dir, "f"), vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()

	lab.SetFull(true)
	if _, err := f.Write([]byte("no")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write to a full disk: %v", err)
	}
	lab.SetFull(false)
	_, err = f.Write([]byte("yes"))
	must(t, err)

	const delay = 30 * time.Millisecond
	lab.SetSyncDelay(delay)
	start := time.Now()
	must(t, f.Sync())
	if took := time.Since(start); took < delay || lab.Syncs() != 1 {
		t.Errorf("%d syncs took %v", lab.Syncs(), took)
	}
	if n, err := Usage(lab.dir); n != 3 || err != nil {
		t.Errorf("Usage is %d: %v", n, err)
	}
	must(t, lab.Wipe())
	if n, err := Usage(lab.dir); n != 0 || err != nil {
		t.Errorf("Usage after Wipe is %d: %v", n, err)
	}
}

func TestCorruptHitsDataRatherThanPadding(t *testing.T) {
	for seed := range uint64(5) {
		d := newDisk(t)
		write(t, d, "f", append(sectors('d', 1), sectors(0, 500)...), 0, true)
		harmed, err := Corrupt(d.dir, seed)
		got := read(t, d.dir, "f")
		if err != nil || len(harmed) != 1 || bytes.HasPrefix(got, sectors('d', 1)) || !bytes.HasSuffix(got, sectors(0, 500)) {
			t.Errorf("seed %d harmed %v: %v", seed, harmed, err)
		}
	}
}

var logOptions = wal.Options{SegmentBytes: 64 << 10}

// TestMain doubles as a process that writes a log until it is killed, and puts
// the last synced index in a file outside the disk.
func TestMain(m *testing.M) {
	dir := os.Getenv("DISKFAULT_WRITER")
	if dir == "" {
		os.Exit(m.Run())
	}
	d, err := Open(dir)
	if err != nil {
		panic(err)
	}
	progress, err := os.OpenFile(dir+".progress", os.O_WRONLY, 0)
	if err != nil {
		panic(err)
	}
	l, err := wal.Open(d.FS(), dir, logOptions, func(uint64, []byte) error { return nil })
	if err != nil {
		panic(err)
	}
	go func() {
		for l.Maintain() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	for {
		index := l.Append(sectors('r', 9))
		_, err := l.Sync()
		if err == nil {
			_, err = progress.WriteAt(binary.BigEndian.AppendUint64(nil, index), 0)
		}
		if err := errors.Join(err, l.Trim(max(index, 100)-100)); err != nil {
			panic(err)
		}
	}
}

// startWriter returns once the writer has synced some records.
func startWriter(t *testing.T, d *Disk) (cmd *exec.Cmd, synced func() uint64) {
	must(t, wal.Create(d.FS(), d.dir))
	must(t, os.WriteFile(d.dir+".progress", make([]byte, 8), 0o600))
	cmd = exec.CommandContext(t.Context(), os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), "DISKFAULT_WRITER="+d.dir), os.Stderr
	must(t, cmd.Start())
	synced = func() uint64 { return binary.BigEndian.Uint64(read(t, "", d.dir+".progress")) }
	await(t, func() bool { return synced() >= 50 })
	return cmd, synced
}

func await(t *testing.T, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the writer is stuck")
		}
	}
}

func kill(t *testing.T, cmd *exec.Cmd) {
	must(t, cmd.Process.Kill())
	_ = cmd.Wait() // It reports the kill.
}

func lastRecord(t *testing.T, dir string) uint64 {
	t.Helper()
	l, err := wal.Open(vfs.Default, dir, logOptions, func(uint64, []byte) error { return nil })
	must(t, err)
	defer l.Close()
	return l.Last()
}

func TestPowerLossOfAStoppedProcess(t *testing.T) {
	lostRecords := uint64(0)
	for seed := range uint64(6) {
		d := newDisk(t)
		cmd, synced := startWriter(t, d)
		// Stop the writer between a write and its sync.
		d.SetSyncDelay(time.Hour)
		for syncs := uint64(0); syncs != d.Syncs(); time.Sleep(50 * time.Millisecond) {
			syncs = d.Syncs()
		}
		must(t, cmd.Process.Signal(syscall.SIGSTOP))
		cached := filepath.Join(t.TempDir(), "cached")
		must(t, d.Snapshot(cached))
		kill(t, cmd)
		must(t, d.PowerLoss(seed))
		last := lastRecord(t, d.dir)
		if last < synced() {
			t.Fatalf("the log ends at %d, but %d was synced", last, synced())
		}
		lostRecords += lastRecord(t, cached) - last
	}
	if lostRecords == 0 {
		t.Error("no unsynced record was ever lost")
	}
}

func TestSnapshotsOfARunningProcess(t *testing.T) {
	d := newDisk(t)
	cmd, synced := startWriter(t, d)
	type snapshot struct {
		path          string
		before, after uint64
	}
	var snapshots []snapshot
	for i := range 20 {
		s := snapshot{path: d.dir + "." + strconv.Itoa(i), before: synced()}
		must(t, d.Snapshot(s.path))
		s.after = synced()
		snapshots = append(snapshots, s)
		await(t, func() bool { return synced() > s.after+10 })
	}
	kill(t, cmd)
	for _, s := range snapshots {
		must(t, d.Restore(s.path))
		if last := lastRecord(t, d.dir); last < s.before || last > s.after+1 {
			t.Errorf("a snapshot taken between records %d and %d ends at %d", s.before, s.after, last)
		}
	}
}

// BenchmarkOverhead times what the undo log adds to a write of one block and its sync.
func BenchmarkOverhead(b *testing.B) {
	d := newDisk(b)
	f, err := d.FS().Create(filepath.Join(d.dir, "f"), vfs.WriteCategoryUnspecified)
	must(b, err)
	defer f.Close()
	_, err = f.Write(sectors(0, 8))
	must(b, errors.Join(err, f.Sync()))
	for undo := f.(*file).undo; b.Loop(); {
		must(b, errors.Join(undo.save(f, 0, 8*sectorBytes), undo.reset()))
	}
}
