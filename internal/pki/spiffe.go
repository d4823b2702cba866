package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// A certificate from an external [Issuer] carries its identity as a SPIFFE ID, which can have no query:
//
//	spiffe://TRUST-DOMAIN/keelwright/CLUSTER/ROLE/NAME
//
// Further segments name the services, or an acceptor's generation. A service that names none serves NAME.
//
// The scheme alone says who must have issued a certificate. So an external issuer can never pass for the
// cluster's own CA, even if a bundle holds that CA.
const spiffeScheme = "spiffe"

// ErrSeveralNames is why an external certificate serves one service. Nothing keeps its issuer from giving another
// holder some of the same names, and that holder could then stop the rest.
var ErrSeveralNames = errors.New("several services, and an external certificate may serve only one: " +
	"use a credential of the cluster's own authority for a store that serves several")

// External reports whether a certificate has to come from an [Issuer], and not from a CA on the trust list.
func External(cert *x509.Certificate) bool {
	return cert != nil && len(cert.URIs) == 1 && cert.URIs[0].Scheme == spiffeScheme
}

// SPIFFEID is the URI that an external issuer must put in the holder's certificate.
func (id Identity) SPIFFEID(trustDomain, cluster string) string {
	segments := []string{spiffeScheme + "://" + trustDomain, uriScheme, cluster, id.Holder()}
	if id.Generation > 0 {
		segments = append(segments, strconv.FormatUint(id.Generation, 10))
	} else if id.Role != RoleService || !slices.Equal(id.Services, []string{id.Name}) {
		segments = append(segments, id.Services...)
	}
	return strings.Join(segments, "/")
}

func parseSPIFFE(uri *url.URL) (id Identity, cluster string, err error) {
	segments := strings.Split(strings.TrimPrefix(uri.Path, "/"), "/")
	plain := uri.String() == spiffeScheme+"://"+uri.Host+uri.Path // no user, query, fragment or escapes
	if !plain || len(segments) < 4 || segments[0] != uriScheme {
		return id, "", fmt.Errorf("the SPIFFE ID %.200q is not of the form spiffe://DOMAIN/keelwright/CLUSTER/ROLE/NAME", uri)
	}
	id = newIdentity(segments[2], segments[3])
	switch rest := segments[4:]; {
	case id.Role == RoleAcceptor && len(rest) == 1:
		if id.Generation, err = strconv.ParseUint(rest[0], 10, 63); err != nil {
			return Identity{}, "", fmt.Errorf("the certificate's generation: %w", err)
		}
	case id.Role == RoleService && len(rest) > 1:
		return Identity{}, "", fmt.Errorf("the SPIFFE ID %.200q names %w", uri, ErrSeveralNames)
	case len(rest) > 0:
		id.Services = rest
	case id.Role == RoleService:
		id.Services = []string{id.Name}
	}
	if err := id.Check(); err != nil {
		return Identity{}, "", fmt.Errorf("the certificate's identity: %w", err)
	}
	return id, segments[1], nil
}

// HolderID stands for every external certificate of one holder, whatever its key, and goes on the trust
// list as a key does. An issuer renews keys by itself, so revoking one key shuts nobody out for long.
// An acceptor's generation is part of it, so that its replacement is another holder.
func HolderID(holder string, generation uint64) KeyID {
	return listEntry("keelwright holder\x00%s\x00%d", holder, generation)
}

// OtherMachines, on the trust list, bars every generation of an acceptor whose [HolderID] is not [Ordered].
// Without it a revoked machine could ask its issuer for a generation of its own.
func OtherMachines(holder string) KeyID { return listEntry("keelwright other machines\x00%s", holder) }

// Ordered, on the trust list, excepts a machine from [OtherMachines]. It undoes no revocation of that machine's own.
func Ordered(holderID KeyID) KeyID { return listEntry("keelwright ordered\x00%s", holderID) }

// Activating, on the trust list, says that a group may have been made active.
func Activating(group uint16, token uint64) KeyID {
	return listEntry("keelwright activating\x00%d %d", group, token)
}

// listEntry makes a statement into something that goes on the trust list as a key does.
func listEntry(format string, args ...any) KeyID {
	sum := sha256.Sum256(fmt.Appendf(nil, format, args...))
	return KeyID(hex.EncodeToString(sum[:16]))
}

// AccountOf names whoever answers for what is sent under a certificate: its key, or if it is external
// its holder, who could otherwise get a new share of an acceptor with each new key.
func AccountOf(id Identity, cert *x509.Certificate) KeyID {
	if External(cert) {
		return HolderID(id.Holder(), id.Generation)
	}
	return KeyOf(cert)
}
