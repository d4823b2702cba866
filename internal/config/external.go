package config

import (
	"crypto/x509"
	"fmt"

	"github.com/keelwright/keelwright/internal/pki"
)

// maxKnownChains is far more intermediates than an issuer has in use at once.
const maxKnownChains = 1024

// verifyExternal decides on a certificate with a SPIFFE ID. A session keeps only its peer's own
// certificate, so the keyring remembers the intermediates from each good handshake, for when it is
// checked again. If they have been forgotten, that session is ended and the peer dials again.
func (k *Keyring) verifyExternal(cert *x509.Certificate, serverName string, intermediates []*x509.Certificate) (pki.Credential, error) {
	signer := string(cert.RawIssuer) + string(cert.AuthorityKeyId)
	k.mu.Lock()
	issuer, trust, shown := k.profile.issuer, k.trust, len(intermediates) > 0
	if !shown {
		intermediates = k.chains[signer]
	}
	k.mu.Unlock()

	c, err := issuer.Verify(trust.Cluster, append([]*x509.Certificate{cert}, intermediates...), serverName, k.clock())
	if err != nil {
		return c, err
	}
	if trust.Bars(c) {
		return c, fmt.Errorf("%w: %s, key %s", pki.ErrRevoked, c.Holder, c.Key)
	}
	if shown {
		k.mu.Lock()
		defer k.mu.Unlock()
		if k.chains == nil || len(k.chains) == maxKnownChains {
			k.chains = map[string][]*x509.Certificate{}
		}
		k.chains[signer] = intermediates
	}
	return c, nil
}
