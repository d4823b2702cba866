package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/store/embedded"
)

// copyFile copies a file of the shell's folder.
func (s shell) copyFile(from, to string) {
	to = filepath.Join(s.dir, to)
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		s.Fatal(err)
	}
	if err := os.WriteFile(to, must(os.ReadFile(filepath.Join(s.dir, from))), 0o600); err != nil {
		s.Fatal(err)
	}
}

// serveThree starts the three acceptors of ./c.
func (s shell) serveThree() (acceptors []*exec.Cmd) {
	for id := range 3 {
		acceptors = append(acceptors, s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id), nil))
	}
	return acceptors
}

// canCommit reports whether a profile can commit a transaction within three seconds.
func (s shell) canCommit(profile string) bool {
	ctx, cancel := context.WithTimeout(s.ctx, 3*time.Second)
	defer cancel()
	client, err := keelwright.Dial(ctx, filepath.Join(s.dir, profile))
	if err != nil {
		return false
	}
	defer client.Close()
	_, err = client.Commit(ctx, op("yard", ""))
	return err == nil
}

// "A revocation cannot be undone" (docs/guides/credentials.md). The folder "old" is a copy from before the
// revocation: a backup, a colleague's, or one that was not copied back from the admin's pod. It is used while
// the acceptors are out of its reach, which the commands report as an error, and then again as they advise.
func TestAnOldCopyOfTheAuthorityCannotUndoARevocation(t *testing.T) {
	for name, c := range map[string]struct {
		unheard    []string // what the old copy tries to revoke while it cannot reach the acceptors
		useProfile bool     // a client then connects with the profile in the old copy's folder
	}{
		"control, one command":                {unheard: []string{"client/one client/two"}},
		"two commands":                        {unheard: []string{"client/one", "client/two"}},
		"one command, and a profile from it ": {unheard: []string{"client/one client/two"}, useProfile: true},
	} {
		t.Run(strings.TrimSpace(name), func(t *testing.T) {
			s := newShell(t)
			s.found(3)
			for _, client := range []string{"stolen", "one", "two"} {
				s.ok("issue client " + client + " --any-service -o " + client + ".toml --authority c/authority.toml")
			}
			s.copyFile("c/authority.toml", "old/authority.toml")
			s.copyFile("c/client.toml", "old/client.toml")
			acceptors := s.serveThree()
			defer s.participate("c/services/yard.toml", nil)()
			s.eventually("status -p c/admin.toml", "0, 1, 2")
			if !s.canCommit("stolen.toml") {
				t.Fatal("set-up: the credential does not work before it is revoked")
			}
			s.ok("revoke client/stolen --authority c/authority.toml", "saved by acceptors 0, 1, 2")
			s.shutOut("stolen.toml")

			for _, a := range acceptors {
				s.terminate(a)
			}
			for _, names := range c.unheard {
				s.fails("revoke "+names+" --authority old/authority.toml", "run this again")
			}
			s.serveThree()
			s.eventually("status -p c/admin.toml", "0, 1, 2")
			s.shutOut("stolen.toml")
			if c.useProfile && !s.canCommit("old/client.toml") {
				t.Fatal("set-up: an honest client cannot commit")
			}
			s.eventually("revoke client/one client/two --authority old/authority.toml", "saved by acceptors 0, 1, 2")

			if s.canCommit("stolen.toml") {
				t.Error("the revoked credential client/stolen has committed a transaction")
			}
		})
	}
}

// Acceptor 2 is down during a revocation. When it returns, an old copy of the authority reaches it before its peers do.
func TestAnAcceptorWithAnOldCopysListStillLearnsOfARevocation(t *testing.T) {
	s := newShell(t)
	s.found(3)
	for _, client := range []string{"stolen", "one", "two"} {
		s.ok("issue client " + client + " --any-service -o " + client + ".toml --authority c/authority.toml")
	}
	s.copyFile("c/authority.toml", "old/authority.toml")
	s.copyFile("c/acceptor-2/acceptor.toml", "old/acceptor.toml")
	acceptors := s.serveThree()
	s.eventually("status -p c/admin.toml", "3 of 3 acceptors are serving")
	s.terminate(acceptors[2])
	s.ok("revoke client/stolen --authority c/authority.toml", "saved by acceptors 0, 1")
	s.terminate(acceptors[0])
	s.terminate(acceptors[1])

	s.copyFile("old/acceptor.toml", "c/acceptor-2/acceptor.toml") // its machine has its own
	s.fails("revoke client/one --authority old/authority.toml", "run this again")
	s.start("serve -p c/acceptor-2/acceptor.toml", nil)
	s.eventually("credentials --json --authority old/authority.toml", `"in_use": true`)
	s.fails("revoke client/two --authority old/authority.toml", "run this again")
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.start("serve -p c/acceptor-1/acceptor.toml", nil)
	defer s.participate("c/services/yard.toml", nil)()
	s.eventually("status -p c/admin.toml", "0, 1, 2")
	if s.canCommit("stolen.toml") {
		t.Error("the revoked credential client/stolen has committed a transaction")
	}
	s.shutOut("stolen.toml")

	s.eventually("revoke client/two --authority c/authority.toml", "saved by acceptors 0, 1, 2")
	s.shutOut("one.toml")
}

// Finishing a rotation drops the old CA's revoked keys from the list, so a later rotation must not bring that CA back.
func TestARevocationOutlastsAReturnToAnEarlierCA(t *testing.T) {
	s := newShell(t)
	s.companyCA()
	s.ok("init c --services yard --ca-cert chain.pem --ca-key key.pem --acceptors " + strings.Join(must(localcluster.FreeAddresses(3)), ","))
	const authority = " --authority c/authority.toml"
	s.ok("issue client stolen --any-service -o stolen.toml" + authority)
	s.serveThree()
	defer s.participate("c/services/yard.toml", nil)()
	s.eventually("status -p c/admin.toml", "0, 1, 2")
	s.ok("revoke client/stolen"+authority, "saved by acceptors 0, 1, 2")
	s.shutOut("stolen.toml")

	rotateAll := func() {
		s.ok("rotate c/client.toml c/services/yard.toml c/admin.toml" + authority)
		s.ok("rotate c/acceptor-0/acceptor.toml c/acceptor-1/acceptor.toml c/acceptor-2/acceptor.toml" + authority)
		s.eventually("rotate-ca --finish"+authority, "Only the CA")
	}
	s.ok("rotate-ca"+authority, "both are trusted")
	rotateAll()
	s.shutOut("stolen.toml")

	if s.command("rotate-ca --ca-cert chain.pem --ca-key key.pem"+authority).Run() != nil {
		return // to refuse is as good as to remember
	}
	rotateAll()
	s.eventually("status -p c/admin.toml", "0, 1, 2")
	if s.canCommit("stolen.toml") {
		t.Error("the revoked credential client/stolen has committed a transaction")
	}
}

// revoke --help: it revokes "all that have been issued to a holder".
func TestRevokingAHolderFromAnOldFolderDoesNotClaimTooMuch(t *testing.T) {
	c := newFleet(t, 1)
	defer c.participate("yard.toml", nil)()
	c.ok("issue client quotes --any-service --authority c/authority.toml")
	if err := os.MkdirAll(filepath.Join(c.dir, "backup"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(c.dir, "backup/authority.toml"), must(os.ReadFile(filepath.Join(c.dir, "c/authority.toml"))), 0o600); err != nil {
		t.Fatal(err)
	}
	c.ok("rotate c/clients/quotes.toml --authority c/authority.toml")
	c.ok("revoke --replaced --authority c/authority.toml")

	said, err := c.try("revoke client/quotes --authority backup/authority.toml", 10*time.Second)
	if err != nil {
		return // a refusal is a right answer
	}
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	client, err := keelwright.Dial(ctx, filepath.Join(c.dir, "c/clients/quotes.toml"))
	if err != nil {
		return
	}
	defer client.Close()
	if _, err := client.Commit(ctx, op("yard", "")); err == nil {
		t.Errorf("the holder commits, after the command said:\n%s", said)
	}
}

// No list is signed between the copy and the revocation, so nothing tells the copy that it is old.
func TestRevokingAHolderShutsOutKeysThatThisCopyNeverIssued(t *testing.T) {
	s := newShell(t)
	s.found(3)
	s.serveThree()
	defer s.participate("c/services/yard.toml", nil)()
	s.eventually("status -p c/admin.toml", "0, 1, 2")
	s.ok("issue client quotes --any-service -o quotes.toml --authority c/authority.toml")
	s.copyFile("c/authority.toml", "old/authority.toml")
	s.ok("rotate quotes.toml --authority c/authority.toml")
	s.ok("issue client rates --any-service -o rates.toml --authority c/authority.toml")

	s.fails("revoke client/rates --authority old/authority.toml", "is not a holder")
	s.ok("revoke client/quotes client/rates --force --authority old/authority.toml", "saved by acceptors 0, 1, 2")
	s.shutOut("quotes.toml")
	s.shutOut("rates.toml")

	// The name is not lost for good, and the next key can be revoked from the other copy too.
	s.ok("rotate quotes.toml --authority old/authority.toml")
	must(s.dial("quotes.toml").Commit(s.ctx, op("yard", "")))
	s.ok("revoke client/quotes --authority c/authority.toml", "saved by acceptors 0, 1, 2")
	s.shutOut("quotes.toml")
}

// The list that ends a rotation is taken even though it drops revocations.
func TestARotationIsNotFinishedWithoutHearingFromAMajority(t *testing.T) {
	s := newShell(t)
	s.found(1)
	const authority = " --authority c/authority.toml"
	acceptor := s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("rotate-ca"+authority, "both are trusted")
	s.ok("rotate c/acceptor-0/acceptor.toml" + authority)
	s.terminate(acceptor)
	s.fails("rotate-ca --finish --force"+authority, "nothing was changed")
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually("rotate-ca --finish --force"+authority, "Only the CA")
}

// One copy of the authority signs the end of a rotation, and dies before it has told anybody. The other then revokes
// a key of the new CA. When the first is used again, its list drops that key among those of the old CA.
func TestTheLateEndOfARotationUndoesNoRevocation(t *testing.T) {
	s := newShell(t)
	s.found(1)
	const authority, serve = " --authority c/authority.toml", "serve -p c/acceptor-0/acceptor.toml"
	acceptor := s.start(serve, nil)
	s.eventually("rotate-ca"+authority, "both are trusted")
	s.ok("rotate c/acceptor-0/acceptor.toml c/admin.toml" + authority)
	for _, client := range []string{"stolen", "other", "honest"} {
		s.ok("issue client " + client + " --any-service -o " + client + ".toml" + authority)
	}
	late := must(config.LoadAuthority(filepath.Join(s.dir, "c/authority.toml")))
	if err := errors.Join(late.FinishRotation(), late.Revoke(late.CurrentTerms("client/other")...), late.Save(filepath.Join(s.dir, "late/authority.toml"))); err != nil {
		t.Fatal(err)
	}
	s.copyFile("c/acceptor-0/acceptor.toml", "machine.toml")
	s.copyFile("c/admin.toml", "admin.toml")
	s.ok("revoke client/stolen"+authority, "saved by")
	restart := func() {
		s.terminate(acceptor)
		s.copyFile("machine.toml", "c/acceptor-0/acceptor.toml") // a machine has its own, which no command rewrites
		acceptor = s.start(serve, nil)
		s.eventually("status -p admin.toml", "1 of 1")
	}
	restart()
	s.ok("revoke client/other --authority late/authority.toml", "saved by")
	restart()
	s.dial("honest.toml")
	s.shutOut("stolen.toml")
}

// A folder holds a store of the service "yard".
type folder struct {
	shell
	path string
}

func (s shell) newFolder() folder { return folder{s, s.TempDir()} }

// serve runs the store until it is turned away, or else until a commit has reached it.
func (f folder) serve(cluster string, generation uint64) (served bool) {
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	db := must(embedded.Open(f.path, func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
	defer db.Close()
	stopped := make(chan error, 1)
	go func() {
		profile := filepath.Join(f.dir, cluster, "services/yard.toml")
		stopped <- keelwright.Serve(ctx, profile, db, word.For(profile, db, generation))
	}()
	for len(stopped) == 0 && !served {
		served = f.canCommit(cluster + "/client.toml")
	}
	cancel()
	if err := <-stopped; !served && !errors.Is(err, keelwright.ErrWrongStore) {
		f.Fatalf("the store was neither served nor turned away: %v", err)
	}
	return served
}

// The second store may be an operator's or a thief's, and the first is the first to start with the new key.
func TestARevocationFreesNoName(t *testing.T) {
	const authority = " --authority c/authority.toml"
	for name, c := range map[string]struct{ issuer, revoke string }{
		"as replaced":       {"c", "--replaced --force"},
		"by its file":       {"c", "old.toml"},
		"by its holder":     {"c", "service/yard"},
		"by its term alone": {"copy", "service/yard"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			s.found(3)
			s.serveThree()
			s.copyFile("c/authority.toml", "copy/authority.toml")
			s.ok("rotate c/services/yard.toml --authority " + c.issuer + "/authority.toml")
			s.copyFile("c/services/yard.toml", "old.toml")
			first, second := s.newFolder(), s.newFolder()
			if !first.serve("c", 0) || !second.serve("c", 1) {
				t.Fatal("set-up: the name has not gone from one store to the other")
			}
			s.ok("rotate c/services/yard.toml" + authority)
			s.eventually("revoke "+c.revoke+authority, "saved by acceptors 0, 1, 2")
			s.ok("rotate c/services/yard.toml" + authority) // since revoking the holder shuts out the new key too
			if first.serve("c", 0) {
				t.Fatal("the store that was replaced has been given the name")
			}
			if !second.serve("c", 1) {
				t.Fatal("the right store has lost its name")
			}
			// The control: the operator finds that the second store is a thief's after all.
			if !first.serve("c", 2) {
				t.Error("the first store does not have the name again")
			}
		})
	}
}

func TestAStoreOfAnotherClusterDoesNotGetANameAfterATheft(t *testing.T) {
	s := newShell(t)
	s.found(3)
	s.serveThree()
	s.start("dev --json --acceptors 1 --services yard", new(listing)) // which, unlike others, does not tie a store to itself
	right, wrong := s.newFolder(), s.newFolder()
	if !right.serve("c", 0) || !wrong.serve("keelwright-dev", 0) {
		t.Fatal("set-up: each store has not served its own cluster")
	}
	s.eventually("revoke service/yard --authority c/authority.toml", "saved by acceptors 0, 1, 2")
	s.ok("rotate c/services/yard.toml --authority c/authority.toml")
	if wrong.serve("c", 0) {
		t.Fatal("a store that has only served another cluster has been given the name")
	}
	if !right.serve("c", 0) {
		t.Error("the right store does not have its name back")
	}
}
