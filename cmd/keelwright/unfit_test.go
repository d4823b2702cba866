package main

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

type unfitStore struct{ *embedded.DB }

func (unfitStore) CheckFit(context.Context) error { return errors.New("accept the risk first") }

func TestStatusFailsForAConnectedServiceThatTakesNoWork(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	defer db.Close()
	defer must(keelwright.Start(s.ctx, filepath.Join(s.dir, "c/services/yard.toml"), unfitStore{db})).Close()
	s.eventually("status --json -p c/admin.toml", `"connected": true`)
	s.eventually("status -p c/admin.toml", "accept the risk first")
	s.fails("status -p c/admin.toml yard", "takes no work")
}

func TestStatusFailsForAShardThatIsDownUntilItIsRevoked(t *testing.T) {
	s := newShell(t)
	s.found(1)
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("status -p c/admin.toml", "1 of 1")
	s.ok("issue service yard.shard-1 --authority c/authority.toml")
	db := must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	defer db.Close()
	defer must(keelwright.Start(s.ctx, filepath.Join(s.dir, "c/services/yard.toml"), db, keelwright.WithShards(1))).Close()
	stop := s.participate("c/services/yard.shard-1.toml", nil)
	passes := func(line string) {
		for s.command(line).Run() != nil && s.ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		s.ok(line)
	}
	passes("status -p c/admin.toml yard yard.shard-1")
	stop()
	s.eventually("status -p c/admin.toml", "yard.shard-1: acceptor 0 says")
	s.fails("status -p c/admin.toml yard", "keelwright revoke service/yard.shard-1")
	s.ok("revoke service/yard.shard-1 --authority c/authority.toml")
	passes("status -p c/admin.toml yard")
}
