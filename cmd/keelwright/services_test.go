package main

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
)

func TestAServiceIssuedLaterIsRememberedUntilItIsRevoked(t *testing.T) {
	s := newShell(t)
	s.found(1)
	const serve, status = "serve -p c/acceptor-0/acceptor.toml", "status --json -p c/admin.toml"
	acceptor := s.start(serve, nil)
	s.ok("issue service reefer --authority c/authority.toml")
	stop := s.participate("c/services/reefer.toml", nil)
	s.eventually(status, `"name": "reefer"`)
	stop()

	bookAfterARestart := func() error {
		s.terminate(acceptor)
		acceptor = s.start(serve, nil)
		_, err := s.dial("c/client.toml").Commit(s.ctx, op("reefer", ""))
		return err
	}
	if err := bookAfterARestart(); !errors.Is(err, keelwright.ErrRefused) {
		t.Errorf("while the service is down: got %v, want ErrRefused", err)
	}
	s.ok("revoke service/reefer --authority c/authority.toml")
	if err := bookAfterARestart(); !errors.Is(err, keelwright.ErrInvalid) {
		t.Errorf("once it is revoked: got %v, want ErrInvalid", err)
	}
}
