package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/ops/credentials"
)

// companyCA writes chain.pem, an intermediate and its root, and key.pem.
func (s shell) companyCA() { s.companyCAUntil(time.Now().AddDate(1, 0, 0)) }

func (s shell) companyCAUntil(end time.Time) {
	var (
		chain  []byte
		parent *x509.Certificate
		signer *ecdsa.PrivateKey
	)
	for _, name := range []string{"root", "intermediate"} {
		key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: end, IsCA: true, BasicConstraintsValid: true}
		if parent == nil {
			parent, signer = template, key
		}
		der := must(x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer))
		chain = append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), chain...)
		parent, signer = must(x509.ParseCertificate(der)), key
	}
	key := pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: must(x509.MarshalECPrivateKey(signer))})
	if err := errors.Join(os.WriteFile(filepath.Join(s.dir, "chain.pem"), chain, 0o600), os.WriteFile(filepath.Join(s.dir, "key.pem"), key, 0o600)); err != nil {
		s.Fatal(err)
	}
}

// keepCommitting goes on until end, and fails the test if a commit fails.
func (s shell) keepCommitting(client *keelwright.Client) (end func()) {
	ctx, stop := context.WithCancel(s.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		n, longest := 0, time.Duration(0)
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			began := time.Now()
			if _, err := client.Commit(s.ctx, op("yard", "")); err != nil {
				s.Errorf("after %d commits: %v", n, err)
				return
			}
			n, longest = n+1, max(longest, time.Since(began))
		}
		s.Logf("%d commits, the slowest in %v", n, longest)
	}()
	return func() {
		stop()
		<-done
	}
}

func (s shell) shutOut(profile string) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if client, err := keelwright.Dial(ctx, filepath.Join(s.dir, profile)); err == nil {
		client.Close()
		s.Errorf("%s still connects", profile)
	}
}

func TestEveryCredentialIsExchangedWhileItRuns(t *testing.T) {
	s := newShell(t)
	s.companyCA()
	s.ok("init c --services yard --ca-cert chain.pem --ca-key key.pem --valid-for 24h --acceptors " + strings.Join(must(localcluster.FreeAddresses(3)), ","))
	for id := range 3 {
		s.start(fmt.Sprintf("serve -p c/acceptor-%d/acceptor.toml", id), nil)
	}
	const authority, status = " --authority c/authority.toml", "status -p c/admin.toml"
	defer s.participate("c/services/yard.toml", nil)()
	s.eventually(status, "0, 1, 2")
	defer s.keepCommitting(s.dial("c/client.toml"))()
	keepCopy := func(profile, as string) {
		if err := os.WriteFile(filepath.Join(s.dir, as), must(os.ReadFile(filepath.Join(s.dir, profile))), 0o600); err != nil {
			t.Fatal(err)
		}
	}

	s.fails("issue client quotes"+authority, "list the services that it may address")
	s.fails("issue client quotes yard --any-service"+authority, "nothing was issued")
	s.ok("issue client quotes yard --valid-for 1h -o quotes.toml" + authority)
	must(s.dial("quotes.toml").Commit(s.ctx, op("yard", "")))
	s.fails("revoke client/nobody"+authority, "is not a holder")
	s.ok("revoke client/quotes"+authority, "saved by acceptors 0, 1, 2")
	s.shutOut("quotes.toml")

	// A process whose file is not replaced goes on with its old key.
	keepCopy("c/client.toml", "leaked.toml")
	straggler := s.dial("leaked.toml")
	s.ok("rotate c/client.toml c/services/yard.toml"+authority, "service/yard now has the key")
	s.fails("revoke --replaced"+authority, "still uses its old key")
	straggler.Close()
	s.eventually("revoke --replaced"+authority, "saved by acceptors 0, 1, 2")
	s.shutOut("leaked.toml")

	keepCopy("c/client.toml", "old-ca.toml")
	s.ok("rotate-ca"+authority, "both are trusted")
	s.ok("rotate c/client.toml c/services/yard.toml c/admin.toml" + authority)
	s.fails("rotate-ca --finish --force"+authority, "acceptor/acceptor-0, acceptor/acceptor-1, acceptor/acceptor-2")
	s.ok("rotate c/acceptor-0/acceptor.toml c/acceptor-1/acceptor.toml c/acceptor-2/acceptor.toml" + authority)
	s.eventually("rotate-ca --finish"+authority, "Only the CA")
	s.shutOut("old-ca.toml")
	s.eventually(status, "3 of 3 acceptors are serving")

	var listed credentials.Ledger
	if err := json.Unmarshal([]byte(s.ok("credentials --json"+authority)), &listed); err != nil || len(listed.Entries) != 6 {
		t.Fatalf("%+v (%v)", listed, err)
	}
	for _, c := range listed.Entries {
		if c.CA != listed.CA || c.State != credentials.Good || c.InUse == (c.Holder == "admin/admin") || time.Until(c.Expires).Round(time.Hour) != 24*time.Hour {
			t.Errorf("%+v", c)
		}
	}
}

func TestARevocationThatNobodyHeardFails(t *testing.T) {
	s := newShell(t)
	s.found(1)
	const revoke = "revoke c/services/yard.toml --authority c/authority.toml"
	s.fails(revoke, "no majority of group 0 has saved it")
	s.start("serve -p c/acceptor-0/acceptor.toml", nil)
	s.eventually(revoke, "Trust list 1 is saved by acceptors 0.")
}
