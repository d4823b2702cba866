package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
