package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/server"
)

// The client asks as a console does, with a profile from before the revocation. The revoked acceptor is the first to answer,
// and its profile says that acceptor 0 has been replaced.
func TestACommandForgetsARevokedAcceptorsLayoutOnceItKnowsOfTheRevocation(t *testing.T) {
	for name, edited := range map[string]bool{"control, the layout is true": false, "it is false": true} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			console := s.leaveOnlyARevokedAcceptor(edited)
			s.start(serve0, nil)
			s.start(serve1, nil)
			s.await("news of the revocation", func() bool { return strings.Contains(console.Status(s.ctx)[2].Error, "revoked") })
			if group, known := console.Layout().Group(0); known && group.Hosts[0].Generation > 0 {
				t.Errorf("the client still believes that acceptor 0 was replaced: %+v", group.Hosts[0])
			}
		})
	}
}

const serve0, serve1 = "serve -p c/acceptor-0/acceptor.toml", "serve -p c/acceptor-1/acceptor.toml"

// leaveOnlyARevokedAcceptor returns a console that has heard it, and not of its revocation. An edited one hides the others.
func (s shell) leaveOnlyARevokedAcceptor(edited bool) *admin.Client {
	s.found(3)
	s.copyFile("c/admin.toml", "old.toml")
	s.copyFile("c/client.toml", "old-client.toml")
	if err := os.Rename(filepath.Join(s.dir, "c/acceptor-2"), filepath.Join(s.dir, "revoked")); err != nil {
		s.Fatal(err)
	}
	console := must(admin.NewClient(must(config.Load(filepath.Join(s.dir, "old.toml")))))
	first, second := s.start(serve0, nil), s.start(serve1, nil)
	s.await("a majority", func() bool { return len(admin.Silent(console.Status(s.ctx))) == 1 })
	s.eventually("revoke acceptor/acceptor-2 --authority c/authority.toml", "saved by acceptors")
	s.terminate(first)
	s.terminate(second)

	path := filepath.Join(s.dir, "revoked/acceptor.toml")
	profile := must(config.Load(path))
	if edited {
		for i, dead := range must(localcluster.FreeAddresses(2)) {
			profile.Acceptors[i].Generation, profile.Acceptors[i].Address = 9<<32, dead
		}
	}
	if err := errors.Join(os.Remove(path), profile.Save(path), os.RemoveAll(profile.Server.Dir)); err != nil {
		s.Fatal(err)
	}
	if err := server.Rejoin(nil, must(config.Load(path))); err != nil { // a thief skips the command's checks
		s.Fatal(err)
	}
	s.start("serve -p revoked/acceptor.toml", nil)
	s.await("the revoked acceptor to answer", func() bool { return len(admin.Silent(console.Status(s.ctx))) == 2 })
	return console
}

func TestAClientForgetsARevokedAcceptorsLayout(t *testing.T) {
	for name, edited := range map[string]bool{"control, the layout is true": false, "it is false": true} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			s.leaveOnlyARevokedAcceptor(edited)
			ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
			defer cancel()
			begun := make(chan error, 1)
			go func() {
				client, err := keelwright.Dial(ctx, filepath.Join(s.dir, "old-client.toml"))
				if err == nil {
					defer client.Close()
					for _, err = client.Begin(ctx, op("yard", "")); err != nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
						_, err = client.Begin(ctx, op("yard", ""))
					}
				}
				begun <- err
			}()
			time.Sleep(time.Second) // in which it hears the revoked one alone
			s.start(serve0, nil)
			s.start(serve1, nil)
			if err := <-begun; err != nil {
				t.Error(err)
			}
		})
	}
}
