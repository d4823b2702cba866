package server_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/server"
)

func wantError(t *testing.T, what string, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("%s: got %v, want an error that says %q", what, err, text)
	}
}

func TestTwoServersCannotShareADirectory(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	twin, settings := *g.members[0].profile, *g.members[0].profile.Server
	twin.Server, settings.Listen = &settings, must(localcluster.FreeAddresses(3))[0]

	const want = "is another server using it?"
	wantError(t, "Run", server.Run(g.within(patience), &twin, server.Options{}), want)
	wantError(t, "Rejoin", server.Rejoin(nil, &twin), want)
	wantError(t, "Format", server.Format(nil, &twin), want)
	g.members[1].stop()
	g.book(1) // which needs the first server, unharmed
}

func TestAnothersDirectoryIsLeftAlone(t *testing.T) {
	t.Parallel()
	g, foreign := found(t), found(t)
	p := g.members[0].profile
	for _, owner := range []*member{foreign.members[0], g.members[1]} {
		p.Server.Dir = owner.profile.Server.Dir
		label := string(must(os.ReadFile(filepath.Join(p.Server.Dir, "label"))))
		whose, _, _ := strings.Cut(label, "\n")

		wantError(t, "Run", server.Run(g.within(patience), p, server.Options{}), whose)
		wantError(t, "Rejoin", server.Rejoin(nil, p), whose)
		wantError(t, "Format", server.Format(nil, p), "not empty")
		wantError(t, "its owner's Rejoin", server.Rejoin(nil, owner.profile), "usable as it is")
	}
}

func TestAServerNeverFormats(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(dir string) error{
		"missing":       os.RemoveAll,
		"empty":         func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)) },
		"damaged label": func(dir string) error { return os.Truncate(filepath.Join(dir, "label"), 40) },
	} {
		g := found(t)
		p := g.members[0].profile
		check(harm(p.Server.Dir))
		for range 2 { // the first must leave nothing that the second would accept
			if err := server.Run(g.within(patience), p, server.Options{}); !errors.Is(err, server.ErrNotFormatted) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

// The help of `keelwright serve`: --rejoin-if-empty acts "if the data directory has never been formatted".
func TestRejoinIfEmptyLeavesADirectoryThatIsNotEmptyAlone(t *testing.T) {
	t.Parallel()
	g := found(t)
	p := g.members[0].profile
	p.Server.Dir = g.Join("srv")
	precious := filepath.Join(p.Server.Dir, "archive", "invoices-2026.csv")
	check(errors.Join(os.MkdirAll(filepath.Dir(precious), 0o700), os.WriteFile(precious, []byte("irreplaceable"), 0o600)))

	err := server.Run(g.within(time.Second), p, server.Options{RejoinIfEmpty: true, Logger: slog.New(slog.DiscardHandler)})
	if _, statErr := os.Stat(precious); statErr != nil {
		t.Errorf("the directory was not empty, Run returned %v, and now: %v", err, statErr)
	}
	wantError(t, "Rejoin", server.Rejoin(nil, p), "not empty")
}

// The help of `keelwright serve`: "It does not format its data directory", since "a disk that failed to mount
// would be taken for a lost one". That holds when a failed disk is tried again, too.
func TestARunningServerDoesNotFormatInPlaceOfAVolumeThatHasGone(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	g.book(1)
	failing := errorfs.InjectorFunc(func(errorfs.Op) error { return errorfs.ErrInjected })
	g.members[2].fault.Store(&failing)
	g.awaitLog(2, "out of all quorums until it works again")
	// The failed volume is detached for repair, which leaves nothing at that path.
	check(os.Rename(g.path(2), g.Join("detached")))
	g.members[2].fault.Store(nil)

	time.Sleep(2 * time.Second)
	if st := g.status(2); st.Serving {
		names := must(filepath.Glob(g.path(2, "*")))
		for i := range names {
			names[i] = filepath.Base(names[i])
		}
		t.Errorf("with its volume gone it serves from a directory that it has made, which holds %v, with no label and no lock", names)
	}

	check(os.Rename(g.Join("detached"), g.path(2)))
	g.awaitServing(2)
	g.await("its disk to count as whole", func() bool { return g.status(2).Disk == admin.DiskOK })
}

func TestNothingThatIsSetAsideIsDeleted(t *testing.T) {
	t.Parallel()
	g := found(t)
	marks := []string{"first", "second"}
	for _, mark := range marks {
		for _, folder := range []string{"log", "archive"} {
			check(errors.Join(os.MkdirAll(g.path(0, folder), 0o700), os.WriteFile(g.path(0, folder, mark), nil, 0o600)))
		}
		check(os.Truncate(g.path(0, "label"), 40))
		check(server.Rejoin(nil, g.members[0].profile))
	}
	for _, mark := range marks {
		if kept := must(filepath.Glob(g.path(0, "*.set-aside*", mark))); len(kept) != 2 {
			t.Errorf("of the %s log and archive, only %v are left", mark, kept)
		}
	}
}
