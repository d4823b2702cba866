package config

import (
	"crypto"
	"slices"
	"time"
)

// Signer returns the latest credential's certificate and any intermediates, in DER and one after
// another, and its key for [pki.Sign].
func (k *Keyring) Signer() (chain []byte, key crypto.PrivateKey) {
	credential := k.latest().credential
	return slices.Concat(credential.Certificate...), credential.PrivateKey
}

// Now reads the wall clock by which the keyring judges credentials.
func (k *Keyring) Now() time.Time { return k.clock() }
