package ticket_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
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
		return ring(externalProfile(t, authority, ca, holder, key), nil)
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

func externalProfile(t *testing.T, authority *config.Authority, ca *issuer.CA, holder string, key crypto.Signer, adjust ...func(*x509.Certificate)) *config.Profile {
	dir := t.TempDir()
	if err := errors.Join(
		ca.Issue("spiffe://example.com/keelwright/"+authority.Cluster+"/"+holder, key, adjust...).Write(dir),
		must(authority.Client("template")).Save(dir+"/template.toml"),
		must(authority.WithPEM(dir+"/template.toml", config.PEMFiles{Certificate: "tls.crt", Key: "tls.key", Bundle: "ca.crt"})).Save(dir+"/profile.toml"),
	); err != nil {
		t.Fatal(err)
	}
	return must(config.Load(dir + "/profile.toml"))
}

func TestACertificateFromAClockThatIsALittleAheadIsGoodAtOnce(t *testing.T) {
	authority, ca := newAuthority(), issuer.New()
	authority.SetIssuer(must(pki.NewIssuer("example.com", ca.Root)))
	for lead, want := range map[time.Duration]error{30 * time.Second: nil, 10 * time.Minute: pki.ErrExpired} {
		desk := externalProfile(t, authority, ca, "client/desk", issuer.NewKey(), func(c *x509.Certificate) { c.NotBefore = time.Now().Add(lead) })
		text := must(ticket.Begin([16]byte{7}, 9, false).Sign(ring(desk, nil), "vessel", request))
		if _, err := new(ticket.Checker).Check(ring(authority.Service("vessel")), text, request); !errors.Is(err, want) {
			t.Errorf("from %v ahead: got %v, want %v", lead, err, want)
		}
	}
}

func TestAKnownCallerOutlastsARootThatHasBeenRenewed(t *testing.T) {
	authority, root, now := newAuthority(), (*issuer.CA)(nil).Intermediate(), time.Now()
	clock, nextWeek := func() time.Time { return now }, now.AddDate(0, 0, 7)
	authority.SetIssuer(must(pki.NewIssuer("example.com", root.Root)))
	desk := config.NewKeyring(externalProfile(t, authority, root, "client/desk", issuer.NewKey(), func(c *x509.Certificate) { c.NotAfter = nextWeek }), clock)
	var checker ticket.Checker
	call := func() error {
		vessel := config.NewKeyring(must(authority.Service("vessel")), clock)
		_, err := checker.Check(vessel, must(ticket.Begin([16]byte{7}, 9, false).Sign(desk, "vessel", request)), request)
		return err
	}
	if err := call(); err != nil {
		t.Fatal(err)
	}
	now = now.AddDate(0, 0, 2)
	if err := call(); !errors.Is(err, pki.ErrExpired) {
		t.Errorf("once the root has ended: %v", err)
	}
	authority.SetIssuer(must(pki.NewIssuer("example.com", root.Renewed(nextWeek))))
	if err := call(); err != nil {
		t.Errorf("with the renewed root: %v", err)
	}
}
