package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/keelwright/keelwright/internal/config"
)

func TestRejoinNeedsAPeerOrTheAuthorityToVouchForItsProfile(t *testing.T) {
	s := newShell(t)
	s.found(3)
	s.copyFile("c/acceptor-1/acceptor.toml", "new-machine/acceptor.toml")
	first, second := s.start(serve0, nil), s.start(serve1, nil)
	s.eventually("revoke acceptor/acceptor-2 --authority c/authority.toml", "saved by acceptors")
	s.terminate(first)
	s.terminate(second)

	const rejoin = "rejoin -p new-machine/acceptor.toml"
	s.fails(rejoin, "--authority")
	s.ok(rejoin + " --authority c/authority.toml")
	if _, err := os.Stat(filepath.Join(s.dir, "new-machine/acceptor.toml.revoked")); err != nil {
		t.Errorf("the new machine has not learned of the revocation: %v", err)
	}
}

// A thief of either credential could give the shared name to another store, and so stop the other name's service.
func TestNoTwoCredentialsShareOnlySomeNames(t *testing.T) {
	s := newShell(t)
	s.found(1)
	const authority = " --authority c/authority.toml"
	s.fails("issue service port yard"+authority, "service/yard serves yard")
	s.ok("issue service depot reefer" + authority)
	s.ok("issue service reefer depot --out replica.toml" + authority)
	s.ok("rotate replica.toml" + authority)
	s.fails("issue service reefer --out part.toml"+authority, "serves depot, reefer")

	s.ok("issue service reefer --out part.toml --replace" + authority)
	for _, issue := range must(config.LoadAuthority(filepath.Join(s.dir, "c/authority.toml"))).Issued {
		if len(issue.Services) > 1 && !issue.Replaced {
			t.Errorf("revoke --replaced would leave %s", issue.Holder)
		}
	}
}

// --replace never overwrites the old profile, so that is still there when every profile is rotated.
func TestARotationRevivesNoCredentialWhoseNamesWereChanged(t *testing.T) {
	s := newShell(t)
	s.found(1)
	const authority = " --authority c/authority.toml"
	s.ok("issue service yard reefer --replace --out both.toml" + authority)
	s.fails("rotate both.toml c/services/yard.toml"+authority, "serves reefer, yard")
	s.ok("rotate both.toml" + authority)
	s.ok("issue service yard reefer --out replica.toml" + authority)
}
