package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
)

func TestOnlyARevokedShardWithNoSlotsIsLeftOut(t *testing.T) {
	for name, hasSlots := range map[string]bool{"it was started by mistake": false, "it has slots": true} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			s.found(1)
			acceptor := s.start("serve -p c/acceptor-0/acceptor.toml", nil)
			s.eventually("status -p c/admin.toml", "1 of 1")
			s.ok("issue service yard.shard-1 --authority c/authority.toml")
			first := must(keelwright.Start(s.ctx, filepath.Join(s.dir, "c/services/yard.toml"), openEmptyStore(t), keelwright.WithShards(1)))
			defer first.Close()
			second := must(keelwright.Start(s.ctx, filepath.Join(s.dir, "c/services/yard.shard-1.toml"), openEmptyStore(t)))
			defer second.Close()
			if hasSlots {
				s.ok("issue client " + shard.Mover + " yard --authority c/authority.toml --out mover.toml")
				s.ok("shard add yard.shard-1 --profile mover.toml")
			}
			const pause, impatient = "pause yard -p c/admin.toml -- true", "pause yard -p c/admin.toml --timeout 4s -- true"
			s.ok(pause)

			if err := second.Close(); err != nil {
				t.Fatal(err)
			}
			s.eventually("status -p c/admin.toml", "yard.shard-1: acceptor 0 says")
			s.fails(impatient, "yard.shard-1")
			s.ok("revoke service/yard.shard-1 --authority c/authority.toml")
			status := func(serving int) {
				s.await("the first shard at each acceptor", func() bool {
					return strings.Count(s.ok("status --json -p c/admin.toml"), `"connected": true`) == serving
				})
				if hasSlots {
					s.fails("status -p c/admin.toml yard", "may have slots")
				} else {
					s.ok("status -p c/admin.toml yard")
				}
			}
			check := func(serving int) {
				if status(serving); hasSlots {
					s.fails(impatient, "yard.shard-1")
				} else {
					s.ok(pause)
				}
			}
			check(1)

			add := "add c --acceptors " + freeAddress()
			s.interrupt(add, "starting")
			added := s.start("serve -p c/acceptor-16/acceptor.toml", nil)
			s.ok(add, "group 1 is taking transactions")
			s.terminate(acceptor) // after which it does not list the shard
			s.start("serve -p c/acceptor-0/acceptor.toml", nil)
			s.eventually("status -p c/admin.toml", "2 of 2")
			check(2)
			s.terminate(added)
			status(1)
		})
	}
}

func TestStatusFailsForAShardThatHasNeverReachedOneAcceptor(t *testing.T) {
	first, second := admin.Service{Name: "yard", Connected: true}, admin.Service{Name: "yard.shard-1", Connected: true}
	report := statusReport{
		Groups: admin.Groups{{Stage: protocol.Active}},
		Acceptors: []admin.Answer[admin.Status]{
			{Acceptor: 0, View: &admin.Status{Serving: true, Services: []admin.Service{first, second}}},
			{Acceptor: 1, View: &admin.Status{Serving: true, Services: []admin.Service{first}, GoneStores: []string{second.Name}}},
		},
	}
	if err := report.requireSlots(t.Context(), []string{"yard"}, time.Second); err == nil || !strings.Contains(err.Error(), second.Name) {
		t.Errorf("the command gave %v", err)
	}
}
