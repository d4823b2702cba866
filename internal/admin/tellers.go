package admin

import (
	"crypto/x509"
	"errors"
	"slices"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// A client whose profile is older than a revocation may hear the revoked acceptor first. So it keeps who told it
// what of the groups, and while it hears no majority, no layout stops it from asking the others.

// A teller is one certificate, and all that its holder has said of the groups.
type teller struct {
	acceptor config.Acceptor
	cert     *x509.Certificate
	passed   *pki.Trust // the latest list that does not revoke it
	layout   protocol.Layout
}

// learn adds what an acceptor has said, and forgets what revoked ones did.
func (c *Client) learn(from config.Acceptor, cert *x509.Certificate, groups Groups) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.tellers, func(t *teller) bool { return t.cert.Equal(cert) })
	if i < 0 {
		i, c.tellers = len(c.tellers), append(c.tellers, &teller{acceptor: from, cert: cert})
	}
	c.tellers[i].layout, _ = c.tellers[i].layout.Merge(groups.Layout())
	c.layout, _ = c.layout.Merge(groups.Layout())
	c.forgetRevoked()
}

// forgetRevoked needs c.mu.
func (c *Client) forgetRevoked() {
	before := len(c.tellers)
	if c.tellers = slices.DeleteFunc(c.tellers, c.isRevoked); len(c.tellers) == before {
		return
	}
	c.layout = protocol.Layout{}
	for _, t := range c.tellers {
		c.layout, _ = c.layout.Merge(t.layout)
	}
}

func (c *Client) isRevoked(t *teller) bool {
	if trust, _ := c.keyring.Trust(); trust != t.passed {
		if _, err := c.keyring.Verify(t.cert, ""); errors.Is(err, pki.ErrRevoked) {
			return true
		}
		t.passed = trust
	}
	return false
}

// witnesses are those whom a round asks whatever a layout says of them: nobody if the last heard a majority, and
// otherwise the profile's acceptors and all that have ever answered.
func (c *Client) witnesses() []config.Acceptor {
	if c.heardMajority.Load() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	all := slices.Clone(c.profile.Acceptors)
	for _, t := range c.tellers {
		all = append(all, t.acceptor)
	}
	return all
}

// fromMajority reports whether a majority of some group has answered. One of them then has every revocation.
func fromMajority[T any](answers []Answer[T]) bool {
	lead := map[protocol.GroupID]int{}
	for _, a := range answers {
		if a.View != nil {
			lead[a.Group()]++
		} else {
			lead[a.Group()]--
		}
	}
	return slices.ContainsFunc(answers, func(a Answer[T]) bool { return lead[a.Group()] > 0 })
}
