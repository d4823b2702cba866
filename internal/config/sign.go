package config

import (
	"crypto/ed25519"
	"errors"
	"time"
)

// Signer returns the latest credential's certificate, in DER, and its key. Whatever is signed with the
// key must begin with text of its own, so that it cannot be taken for a message of TLS.
func (k *Keyring) Signer() (certificate []byte, key ed25519.PrivateKey, err error) {
	credential := k.latest().credential
	key, ok := credential.PrivateKey.(ed25519.PrivateKey)
	if !ok {
		return nil, nil, errors.New("the credential's key is not Ed25519")
	}
	return credential.Leaf.Raw, key, nil
}

// Now reads the wall clock by which the keyring judges credentials.
func (k *Keyring) Now() time.Time { return k.clock() }
