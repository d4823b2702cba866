package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"slices"
	"time"
)

// A KeyID names a credential or a CA: 32 hex digits of the SHA-256 of its public key.
type KeyID string

// KeyOf names the key in a certificate.
func KeyOf(cert *x509.Certificate) KeyID {
	sum := sha256.Sum256(cert.RawSubjectPublicKeyInfo)
	return KeyID(hex.EncodeToString(sum[:16]))
}

// Valid reports whether k is written as [KeyOf] writes it.
func (k KeyID) Valid() bool {
	b, _ := hex.DecodeString(string(k))
	return len(b) == 16 && hex.EncodeToString(b) == string(k)
}

// A Credential describes a certificate.
type Credential struct {
	Holder  string    `json:"holder" toml:"holder"` // ROLE/NAME
	Key     KeyID     `json:"key" toml:"key"`
	CA      KeyID     `json:"ca" toml:"ca"`
	Expires time.Time `json:"expires,omitzero" toml:"expires"` // zero if it never does

	Term     KeyID `json:"-" toml:"term,omitempty"`      // see [Trust.Terms]
	HolderID KeyID `json:"holder_id,omitempty" toml:"-"` // set if an external [Issuer] issued it; CA is then its root
}

// CredentialOf describes id's certificate, which its CAs follow.
func CredentialOf(id Identity, chain ...*x509.Certificate) Credential {
	c := Credential{Holder: id.Holder(), Key: KeyOf(chain[0]), CA: KeyOf(chain[len(chain)-1]), Term: TermOf(chain[0])}
	if end := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter; end.Before(forever) {
		c.Expires = end
	}
	return c
}

// Expired reports whether the credential has a last moment, and that has passed.
func (c Credential) Expired(now time.Time) bool { return !c.Expires.IsZero() && now.After(c.Expires) }
