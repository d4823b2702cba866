package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/keelwright/keelwright/internal/pki"
)

// authorityWithNames is the version of an authority whose ledger has a credential with several names.
// Any other is still written as version 1, which earlier releases read.
const authorityWithNames = 2

// authorityFile is an Authority as it is written.
type authorityFile struct {
	Version   int             `toml:"version"`
	Cluster   string          `toml:"cluster"`
	GroupSize int             `toml:"group_size"`
	ValidFor  string          `toml:"valid_for" comment:"How long new credentials last. 0s is as long as the CA."`
	Acceptors []Acceptor      `toml:"acceptors"`
	Retired   []Retirement    `toml:"retired,omitempty"`
	Authority credentialFile  `toml:"authority"`
	Outgoing  *credentialFile `toml:"outgoing,omitempty"`
	Issuer    *issuerFile     `toml:"issuer,omitempty"`
	Services  []string        `toml:"services,omitempty"`
	Issued    []Issue         `toml:"issued"`
}

// Save writes the authority to a new file that only its owner can read. It never overwrites.
func (a *Authority) Save(path string) error {
	key, err := keyPEM(a.ca.Signer)
	if err != nil {
		return err
	}
	f := authorityFile{Version: pki.FormatVersion, Cluster: a.Cluster, GroupSize: largestGroup(a.Acceptors), ValidFor: a.ValidFor.String(), Acceptors: a.Acceptors, Retired: a.Retired, Issued: a.Issued, Services: a.services}
	if slices.ContainsFunc(a.Issued, func(i Issue) bool { return i.Services != nil }) {
		f.Version = authorityWithNames
	}
	f.Authority = credentialFile{CA: certificatePEM(a.ca.Cert), Key: key, Trust: trustPEM(a.trust)}
	f.Issuer = issuerFileOf(a.issuer, "")
	if a.Rotating() {
		if key, err = keyPEM(a.outgoing.Signer); err != nil {
			return err
		}
		f.Outgoing = &credentialFile{CA: certificatePEM(a.outgoing.Cert), Key: key}
	}
	return writeSecret(path, "A Keelwright cluster's authority, which can issue any credential.", f)
}

// LoadAuthority reads what [Authority.Save] wrote.
func LoadAuthority(path string) (*Authority, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the authority: %w", err)
	}
	a, err := parseAuthority(text)
	if errors.Is(err, pki.ErrVersion) {
		return nil, fmt.Errorf("authority %s: %w", path, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s is not a cluster's authority: %w", path, err)
	}
	return a, nil
}

func parseAuthority(text []byte) (*Authority, error) {
	var f authorityFile
	if err := decode(text, &f, authorityWithNames); err != nil {
		return nil, err
	}
	if size := largestGroup(f.Acceptors); cmp.Or(f.GroupSize, size) != size {
		return nil, fmt.Errorf("group_size is %d, but its largest group lists %d acceptors", f.GroupSize, size)
	}
	if err := checkWholeGroups(f.Acceptors); err != nil {
		return nil, err
	}
	a := &Authority{Cluster: f.Cluster, Acceptors: f.Acceptors, Retired: f.Retired, Issued: f.Issued, services: f.Services}
	var err error
	if a.ValidFor, err = parseDuration("valid_for", f.ValidFor, 0); err != nil {
		return nil, err
	}
	if a.ca, err = f.Authority.parseCA(); err != nil {
		return nil, err
	}
	if f.Outgoing != nil {
		if a.outgoing, err = f.Outgoing.parseCA(); err != nil {
			return nil, err
		}
	}
	if a.issuer, err = f.Issuer.parse(sourceBeside("")); err != nil {
		return nil, err
	}
	if a.trust, err = f.Authority.parseTrust(f.Cluster, a.ca.Cert); err != nil {
		return nil, err
	}
	return a, nil
}
