package main

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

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
