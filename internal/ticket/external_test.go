package ticket_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/issuer"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/ticket"
)

func TestTicketsSignedWithExternalCertificates(t *testing.T) {
	authority, ca := newAuthority(), issuer.New()
	authority.SetIssuer(must(pki.NewIssuer("example.com", ca.Root)))
	external := func(holder string, key crypto.Signer) *config.Keyring {
		dir := t.TempDir()
		if err := errors.Join(
			ca.Issue("spiffe://example.com/keelwright/"+authority.Cluster+"/"+holder, key).Write(dir),
			must(authority.Client("template")).Save(dir+"/template.toml"),
			must(authority.WithPEM(dir+"/template.toml", config.PEMFiles{Certificate: "tls.crt", Key: "tls.key", Bundle: "ca.crt"})).Save(dir+"/profile.toml"),
		); err != nil {
			t.Fatal(err)
		}
		return ring(config.Load(dir + "/profile.toml"))
	}
	vessel, billing := external("service/vessel", issuer.NewKey()), ring(authority.Service("billing"))
	var checker ticket.Checker
	var nested string
	for _, key := range []crypto.Signer{must(rsa.GenerateKey(rand.Reader, 2048)), must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))} {
		first := must(checker.Check(vessel, must(ticket.Begin([16]byte{7}, 9, false).Sign(external("client/desk", key), "vessel", request)), request))
		nested = must(first.Chain.Sign(vessel, "billing", request))
		if call, err := checker.Check(billing, nested, request); err != nil || call.Client != "desk" {
			t.Fatalf("with a %T, a nested call is %+v, %v", key, call, err)
		}
		for _, good := range []string{base64.RawURLEncoding.EncodeToString(first.Chain), nested} {
			bytes := must(base64.RawURLEncoding.DecodeString(good))
			bytes[1]++ // another transaction
			if _, err := checker.Check(billing, base64.RawURLEncoding.EncodeToString(bytes), request); err == nil {
				t.Errorf("with a %T, an altered ticket was accepted", key)
			}
		}
	}
	if err := errors.Join(authority.Revoke(authority.HolderIDs("client/desk")...), billing.Offer(authority.Trust().Signed)); err != nil {
		t.Fatal(err)
	}
	if _, err := checker.Check(billing, nested, request); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("after its client was revoked: %v", err)
	}
}

// Anybody who has seen an ECDSA signature (r, s) can make a second good one, (r, -s).
func TestAUsedTicketIsKnownUnderAnotherSignature(t *testing.T) {
	authority, ca, dir := newAuthority(), issuer.New(), t.TempDir()
	authority.SetIssuer(must(pki.NewIssuer("example.com", ca.Root)))
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	if err := errors.Join(
		ca.Issue("spiffe://example.com/keelwright/"+authority.Cluster+"/client/desk", key).Write(dir),
		must(authority.Client("template")).Save(dir+"/template.toml"),
		must(authority.WithPEM(dir+"/template.toml", config.PEMFiles{Certificate: "tls.crt", Key: "tls.key", Bundle: "ca.crt"})).Save(dir+"/profile.toml"),
	); err != nil {
		t.Fatal(err)
	}
	var checker ticket.Checker
	vessel := ring(authority.Service("vessel"))
	text := must(ticket.Begin([16]byte{7}, 9, false).Sign(ring(config.Load(dir+"/profile.toml")), "vessel", request))
	checker.NoteUsed(must(checker.Check(vessel, text, request)), time.Now())

	altered := must(base64.RawURLEncoding.DecodeString(text))
	s := altered[len(altered)-32:]
	new(big.Int).Sub(key.Params().N, new(big.Int).SetBytes(s)).FillBytes(s)
	if call, err := checker.Check(vessel, base64.RawURLEncoding.EncodeToString(altered), request); err == nil && !checker.Used(call) {
		t.Error("it would be admitted again")
	}
}
