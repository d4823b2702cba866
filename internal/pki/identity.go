package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// A Role is what the holder of a credential may do.
type Role uint8

// The roles. The zero Role is none of them, so an empty Identity may do nothing.
const (
	RoleAcceptor Role = iota + 1 // keeps votes and coordinates
	RoleService                  // votes, for the services that it names
	RoleClient                   // submits transactions and looks them up
	RoleAdmin                    // uses the admin API and looks transactions up
	RoleSpare                    // waits for its group to give it a seat; see seat.go
)

var roleNames = []string{"none", "acceptor", "service", "client", "admin", "spare"}

func (r Role) String() string {
	if int(r) >= len(roleNames) {
		return roleNames[0]
	}
	return roleNames[r]
}

const (
	// MaxNameBytes bounds the name of a service, a client or a zone.
	MaxNameBytes = 64
	// MaxServices keeps a certificate well within what a TLS handshake will carry.
	MaxServices = 2048
)

// An Identity is what a certificate says of its holder. It is written there as one URI:
//
//	keelwright://CLUSTER/ROLE/NAME?services=A,B
//
// An acceptor's NAME is its [AcceptorName], which is also its certificate's DNS name. One that
// replaces a machine has ?generation=N in place of the services. An external [Issuer] writes
// the same as a SPIFFE ID; see [Identity.SPIFFEID].
type Identity struct {
	Role     Role
	Acceptor uint16   // for an acceptor, its id; for a spare, the first of its group
	Services []string // those that a service serves, or that a client may address (none means all)
	Name     string   // for logs

	Generation uint64  // for an acceptor; it rises when its machine is replaced
	By         Machine // for a seat certificate, the machine that claims the seat
}

const (
	uriScheme      = "keelwright"
	acceptorPrefix = "acceptor-"
)

// AcceptorName returns the TLS server name of an acceptor.
func AcceptorName(id uint16) string { return acceptorPrefix + strconv.Itoa(int(id)) }

// CheckServiceName reports whether a name is 1 to 64 letters, digits, dots, dashes and underscores.
func CheckServiceName(name string) error { return CheckName("service name", name) }

// CheckName is like [CheckServiceName], for any kind of name. Its error calls the name what.
func CheckName(what, name string) error {
	ok := len(name) > 0 && len(name) <= MaxNameBytes
	for i := 0; ok && i < len(name); i++ {
		c := name[i]
		ok = 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '.' || c == '_' || c == '-'
	}
	if !ok {
		return fmt.Errorf("the %s %.80q is not 1 to %d letters, digits, dots, dashes and underscores", what, name, MaxNameBytes)
	}
	return nil
}

// IdentityOf reads the identity in a certificate. It does not verify the certificate: the TLS
// handshake has.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	if External(cert) {
		id, _, err := parseSPIFFE(cert.URIs[0])
		return id, err
	}
	if cert == nil || len(cert.URIs) != 1 || cert.URIs[0].Scheme != uriScheme {
		return Identity{}, errors.New("the certificate does not carry exactly one keelwright: URI, so it has no role")
	}
	uri := cert.URIs[0]
	role, name, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	id := newIdentity(role, name)
	if generation, ok := strings.CutPrefix(uri.RawQuery, "generation="); ok && id.Role == RoleAcceptor {
		generation, by, seated := strings.Cut(generation, "&by=")
		var err error
		if seated {
			if id.By, err = parseMachine(by); err != nil {
				return Identity{}, fmt.Errorf("the certificate's claim to a seat: %w", err)
			}
		}
		if id.Generation, err = strconv.ParseUint(generation, 10, 63); err != nil {
			return Identity{}, fmt.Errorf("the certificate's generation: %w", err)
		}
	} else if uri.RawQuery != "" {
		services, ok := strings.CutPrefix(uri.RawQuery, "services=")
		if !ok {
			return Identity{}, fmt.Errorf("the certificate's URI has an unknown query %.80q", uri.RawQuery)
		}
		id.Services = strings.Split(services, ",")
	}
	if err := id.Check(); err != nil {
		return Identity{}, fmt.Errorf("the certificate's identity: %w", err)
	}
	return id, nil
}

// newIdentity leaves it to [Identity.Check] to refuse an unknown role, or an acceptor's name that is not a number.
func newIdentity(role, name string) Identity {
	id := Identity{Role: Role(max(slices.Index(roleNames, role), 0)), Name: name}
	if id.Role == RoleAcceptor {
		n, _ := strconv.ParseUint(strings.TrimPrefix(name, acceptorPrefix), 10, 16)
		id.Acceptor = uint16(n)
	} else if id.Role == RoleSpare {
		id.Acceptor, _ = firstSeatOf(name)
	}
	return id
}

// Holder is ROLE/NAME.
func (id Identity) Holder() string { return id.Role.String() + "/" + id.Name }

// IsAcceptor reports whether an [Identity.Holder] is an acceptor.
func IsAcceptor(holder string) bool { return strings.HasPrefix(holder, RoleAcceptor.String()+"/") }

// CheckHolder reports whether a text is the [Identity.Holder] of some identity.
func CheckHolder(holder string) error {
	role, name, _ := strings.Cut(holder, "/")
	id := newIdentity(role, name)
	if id.Role == RoleService {
		id.Services = []string{name}
	}
	return id.Check()
}

// URI is how a certificate of the cluster's own carries the identity.
func (id Identity) URI(cluster string) *url.URL {
	uri := &url.URL{Scheme: uriScheme, Host: cluster, Path: "/" + id.Role.String() + "/" + id.Name}
	if len(id.Services) > 0 {
		uri.RawQuery = "services=" + strings.Join(id.Services, ",")
	} else if id.Generation > 0 {
		uri.RawQuery = "generation=" + strconv.FormatUint(id.Generation, 10)
	}
	if id.Seated() {
		uri.RawQuery += id.By.query()
	}
	return uri
}

// Check reports whether a certificate may carry the identity.
func (id Identity) Check() error {
	if id.Seated() {
		if err := id.checkSeat(); err != nil {
			return err
		}
	}
	switch _, spareName := firstSeatOf(id.Name); {
	case id.Role < RoleAcceptor || id.Role > RoleSpare:
		return errors.New("the role is not acceptor, service, client, admin or spare")
	case id.Role == RoleSpare && (!spareName || len(id.Services) > 0 || id.Generation > 0):
		return fmt.Errorf("a spare's credential has only a name, such as %s, and %.80q is none", SpareName(0, 0), id.Name)
	case id.Role == RoleAcceptor && id.Name != AcceptorName(id.Acceptor):
		return fmt.Errorf("%.80q is not an acceptor's name, such as %s", id.Name, AcceptorName(id.Acceptor))
	case id.Role == RoleService && len(id.Services) == 0:
		return errors.New("a service's credential must name at least one service")
	case (id.Role == RoleAcceptor || id.Role == RoleAdmin) && len(id.Services) > 0:
		return fmt.Errorf("an %s's credential cannot name services", id.Role)
	case len(id.Services) > MaxServices:
		return fmt.Errorf("a credential may name at most %d services, not %d", MaxServices, len(id.Services))
	}
	if err := CheckServices(id.Services); err != nil {
		return err
	}
	return CheckName("name", id.Name)
}

// CheckServices reports whether the names are valid and distinct.
func CheckServices(names []string) error {
	seen := make(map[string]bool, len(names))
	for _, name := range names {
		if err := CheckServiceName(name); err != nil {
			return err
		}
		if seen[name] {
			return fmt.Errorf("the service %q is named twice", name)
		}
		seen[name] = true
	}
	return nil
}
