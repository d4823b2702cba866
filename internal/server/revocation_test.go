package server_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/ops/credentials"
	"github.com/keelwright/keelwright/internal/server"
)

// A stolen acceptor key can break every promise "until it is revoked" (docs/concepts/security.md). Here it is used
// after that. Acceptor 1 has lost its disk, and rejoins with the profile in the cluster's folder, a moment before
// acceptor 0 is back. The control keeps its disk.
func TestARevokedAcceptorsKeyCannotReachTheGroupThroughANewDisk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lost, oldProfile, newMachine bool }{
		"control, the disk is kept":                        {},
		"control, the disk is kept and the profile is old": {oldProfile: true},
		"the disk is lost":                                 {lost: true},
		"the disk is lost and the profile is old":          {lost: true, oldProfile: true},
		"the machine is new and the profile is old":        {lost: true, oldProfile: true, newMachine: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.newMachine {
				knownbug.MayFail(t, "guard-5")
			}
			g := found(t)
			handOut := func() string { // a copy of the profile as it is now, which no command updates
				path := filepath.Join(t.TempDir(), "acceptor.toml")
				check(g.members[1].profile.Save(path))
				return path
			}
			onMachine, onNewMachine := handOut(), handOut()
			g.members[1].profile = must(config.Load(onMachine))
			stolen := g.members[2].profile
			g.start(0)
			g.start(1)
			g.await("a majority", func() bool { return g.status(0).Serving && g.status(1).Serving })
			_, _, err := credentials.Operator{Authority: g.Authority(), Timeout: time.Second}.Revoke(g.Context(), credentials.Revocation{Names: []string{"acceptor/acceptor-2"}})
			check(err)
			layout := g.inspector.Layout()
			g.members[0].stop()
			g.members[1].stop()

			// The thief says that another machine has taken the place of acceptor 0.
			layout.Groups = slices.Clone(layout.Groups)
			hosts := slices.Clone(layout.Groups[0].Hosts)
			hosts[0].Generation, layout.Groups[0].Hosts = 1, hosts
			thief := g.intrude(stolen, 1)
			switch {
			case !c.oldProfile:
				g.members[1].profile = must(config.Load(g.Acceptor(1)))
			case c.newMachine, !c.lost:
				g.members[1].profile = must(config.Load(onNewMachine))
			default:
				g.members[1].profile = must(config.Load(onMachine))
			}
			if c.lost {
				check(errors.Join(os.RemoveAll(g.members[1].profile.Server.Dir), server.Rejoin(nil, g.members[1].profile)))
			}
			g.start(1)
			for range 100 {
				if time.Sleep(10 * time.Millisecond); thief.connected() {
					thief.say(layout)
				}
			}

			ctx, cancel := context.WithTimeout(g.Context(), 3*time.Second)
			defer cancel()
			if err := server.Run(ctx, g.members[0].profile, server.Options{Logger: slog.New(slog.DiscardHandler)}); err != nil {
				t.Errorf("the revoked key had %d sessions, and acceptor 0, whose disk has the revocation, has stopped for good: %v", thief.sessions.Load(), err)
			}
		})
	}
}

// Acceptor 1 is a new machine with a profile from before the revocation. The disk of acceptor 0 has failed, so that the thief's
// session is sure to be the first.
func TestANewDiskAsksForRevocationsBeforeItsFirstSession(t *testing.T) {
	t.Parallel()
	g, old := found(t), filepath.Join(t.TempDir(), "acceptor.toml")
	check(g.members[1].profile.Save(old))
	g.start(0)
	g.start(1)
	g.await("a majority", func() bool { return g.status(0).Serving && g.status(1).Serving })
	_, _, err := credentials.Operator{Authority: g.Authority(), Timeout: patience}.Revoke(g.Context(), credentials.Revocation{Names: []string{"acceptor/acceptor-2"}})
	check(err)
	g.members[1].stop()
	g.members[0].fault.Store(new(errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EIO })))
	g.awaitLog(0, "the disk has failed")

	thief := g.intrude(g.members[2].profile, 1)
	g.members[1].profile = must(config.Load(old))
	check(errors.Join(os.RemoveAll(g.path(1)), server.Rejoin(nil, g.members[1].profile)))
	g.start(1)
	g.await("the thief's handshake", func() bool { return thief.sessions.Load() > 0 || g.status(1).Rejected.Revoked > 0 })
	if thief.sessions.Load() > 0 {
		t.Error("the revoked key got a session")
	}
}
