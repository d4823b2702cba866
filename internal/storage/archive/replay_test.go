package archive_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/internal/storage/archive"
	"github.com/keelwright/keelwright/internal/storage/wal"
	"github.com/keelwright/keelwright/internal/wire"
	"github.com/keelwright/keelwright/store/embedded"
)

// An acceptor with a new disk copies the others' lists, and logs each one. Its log keeps about 25 seconds
// of them. A restart replays them all into the archive, which must not fall 128 MiB behind meanwhile.
//
// This test is not in package server, whose tests shorten the epochs. Everything here has its production
// settings. The new disk writes 125 MB a second, as a common cloud volume does. It takes about 70 s.
func TestAnAcceptorThatIsRestartedWhileCopyingListsStartsAgain(t *testing.T) {
	for name, copying := range map[string]time.Duration{"control: after 5 s of copying": 5 * time.Second, "after 29 s of copying": 29 * time.Second} {
		t.Run(name, func(t *testing.T) { restartWhileCopying(t, copying) })
	}
}

func restartWhileCopying(t *testing.T, copying time.Duration) {
	folder := provision.Folder(t.TempDir())
	must(provision.Create(folder, must(localcluster.FreeAddresses(3)), config.ServerSettings{Services: []string{"yard"}}))
	var profiles [3]*config.Profile
	for i := range profiles {
		profiles[i] = must(config.Load(folder.Acceptor(uint16(i))))
	}
	// Acceptors 0 and 1 have the lists of eight minutes at the customer's peak. Acceptor 2 has lost its disk.
	giveLists(7200, profiles[0].Server.Dir, profiles[1].Server.Dir)
	check(errors.Join(os.RemoveAll(profiles[2].Server.Dir), server.Rejoin(nil, profiles[2])))

	var logs [3]logBuffer
	start := func(i int) (stop func()) {
		ctx, cancel := context.WithCancel(context.Background())
		ended, opts := make(chan error, 1), server.Options{Logger: slog.New(slog.NewTextHandler(&logs[i], nil))}
		if i == 2 {
			opts.FS = cloudVolume{vfs.Default}
		}
		go func() { ended <- server.Run(ctx, profiles[i], opts) }()
		stop = sync.OnceFunc(func() {
			cancel()
			check(<-ended)
		})
		t.Cleanup(stop)
		return stop
	}
	inspector := must(admin.NewClient(must(config.Load(folder.Admin()))))
	status := func(i int) admin.Status {
		if view := inspector.Status(t.Context())[i].View; view != nil {
			return *view
		}
		return admin.Status{}
	}
	serves := func(i int) bool {
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
			if status(i).Serving {
				return true
			}
		}
		return false
	}
	start(0)
	start(1)
	stop := start(2)
	if !serves(0) || !serves(1) || !serves(2) {
		t.Fatal("the set-up failed: the group does not serve")
	}

	// Ten bookings a second keep some epochs open, as any traffic does.
	store := must(embedded.Open(folder.Join("store"), func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error {
		return tx.Add("booked", 1)
	}))
	defer store.Close()
	defer must(keelwright.Start(t.Context(), folder.Service("yard"), store)).Close()
	client := must(keelwright.Dial(t.Context(), folder.Client()))
	defer client.Close()
	for began := time.Now(); time.Since(began) < copying; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		_, _ = client.Commit(ctx, keelwright.Op{Service: "yard"})
		cancel()
	}

	missing := status(2).MissingLists
	stop() // as SIGTERM does
	var logBytes int64
	for _, path := range must(filepath.Glob(filepath.Join(profiles[2].Server.Dir, "log", "*"))) {
		logBytes += must(os.Stat(path)).Size()
	}
	t.Logf("stopped with %d lists still to copy, and %d MiB in its log's folder", missing, logBytes>>20)
	start(2)
	if !serves(2) {
		t.Fatalf("the acceptor has not served for 30 s after a clean restart on a sound disk; it says of its disk: %s\n%s", status(2).Disk, logs[2].String())
	}
}

// giveLists adds a series of closed epochs to some acceptors that have not run yet. Each has the
// usual 2,048 commits, among 400 services.
func giveLists(n uint32, dirs ...string) {
	series := protocol.Series{ID: 1, Incarnations: make([]protocol.Incarnation, 3), Reach: n, Current: n, Closed: protocol.Ranges{{From: 0, To: n}}}
	list := protocol.List{Committed: make([]protocol.Digest, 2048)}
	for i := range list.Committed {
		rand.Read(list.Committed[i][:])
	}
	slices.SortFunc(list.Committed, protocol.Digest.Compare)
	for i := range 400 {
		list.Services = append(list.Services, fmt.Sprintf("service-%03d", i))
	}
	for _, dir := range dirs {
		lists := must(archive.Open(vfs.Default, filepath.Join(dir, "archive")))
		check(lists.Put(0, 0, []byte{5}))
		for number := range n {
			if check(lists.Put(uint64(series.ID), 2*number, wire.EncodeList(list))); number%1000 == 0 {
				check(lists.Flush())
			}
		}
		check(errors.Join(lists.Flush(), lists.Close()))
		log := must(wal.Open(vfs.Default, filepath.Join(dir, "log"), wal.Options{}, func(uint64, []byte) error { return nil }))
		var encoder wire.Encoder
		encoder.Add(protocol.SeriesRecord{Series: series})
		log.Append(encoder.Finish(nil))
		check(log.Close())
	}
}

// A cloudVolume is the real file system, on which syncing a new file takes as long as its bytes need.
type cloudVolume struct{ vfs.FS }

const cloudBytesPerSecond = 125_000_000

func (v cloudVolume) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := v.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &cloudFile{File: f}, nil
}

type cloudFile struct {
	vfs.File
	unsynced int
}

func (f *cloudFile) Write(p []byte) (int, error) {
	f.unsynced += len(p)
	return f.File.Write(p)
}

func (f *cloudFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *cloudFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *cloudFile) sync(sync func() error) error {
	done := time.Now().Add(time.Duration(f.unsynced) * time.Second / cloudBytesPerSecond)
	f.unsynced = 0
	defer func() { time.Sleep(time.Until(done)) }()
	return sync()
}

type logBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *logBuffer) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *logBuffer) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.TrimSpace(l.text.String())
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
