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
}

// CredentialOf describes a certificate that ca issued to id.
func CredentialOf(id Identity, cert, ca *x509.Certificate) Credential {
	c := Credential{Holder: id.Role.String() + "/" + id.Name, Key: KeyOf(cert), CA: KeyOf(ca)}
	if end := slices.MinFunc([]time.Time{cert.NotAfter, ca.NotAfter}, time.Time.Compare); end.Before(forever) {
		c.Expires = end
	}
	return c
}

// Expired reports whether the credential has a last moment, and that has passed.
func (c Credential) Expired(now time.Time) bool { return !c.Expires.IsZero() && now.After(c.Expires) }
