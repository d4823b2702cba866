package main

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
)

// NewClient starts without the acceptors, so it must not take a bad credential for their outage.
func TestANewClientIsToldOfABadCredential(t *testing.T) {
	s := newShell(t)
	s.found(3)
	s.ok("issue client thief yard --authority c/authority.toml")
	s.copyFile("c/clients/thief.toml", "stolen/thief.toml")
	var addresses []string
	for _, a := range must(config.Load(filepath.Join(s.dir, "c/client.toml"))).Acceptors {
		addresses = append(addresses, a.Address)
	}
	s.ok("init other --services yard --acceptors " + strings.Join(addresses, ","))
	early := must(keelwright.NewClient(s.ctx, filepath.Join(s.dir, "other/client.toml")))
	defer early.Close()

	s.serveThree()
	s.eventually("status -p c/admin.toml", "3 of 3 acceptors are serving")
	s.ok("revoke client/thief --authority c/authority.toml")
	const why = "revoked, expired or another cluster's"
	for _, profile := range []string{"stolen/thief.toml", "other/client.toml"} {
		if _, err := keelwright.NewClient(s.ctx, filepath.Join(s.dir, profile)); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("with %s, NewClient returned %v", profile, err)
		}
	}
	for ; !strings.Contains(early.Ready().Error(), why); time.Sleep(10 * time.Millisecond) {
		if s.ctx.Err() != nil {
			t.Fatalf("a client that started in the outage says: %v", early.Ready())
		}
	}
	if _, err := early.Commit(s.ctx, op("yard", "")); !errors.Is(err, keelwright.ErrRefused) || !strings.Contains(err.Error(), why) {
		t.Errorf("and its Commit returns %v", err)
	}
	control := must(keelwright.NewClient(s.ctx, filepath.Join(s.dir, "c/client.toml")))
	defer control.Close()
}
