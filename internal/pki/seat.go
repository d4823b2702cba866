package pki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// A group gives a seat to a spare with no help from the CA. The machine then shows a seat certificate, which it signs itself:
//
//	keelwright://CLUSTER/acceptor/acceptor-N?generation=G&by=NAME&as=GENERATION
//
// That has the key of the machine's own credential, and that credential inside it. So it expires and is revoked
// as the credential is. It proves only which machine claims the seat. The layout says whether it has been given it.

const sparePrefix = "spare-"

// SpareName names one of a group's spares.
func SpareName(group uint16, n int) string { return fmt.Sprintf("%s%d-%d", sparePrefix, group, n) }

// firstSeatOf returns the first acceptor of a spare's group.
func firstSeatOf(name string) (acceptor uint16, ok bool) {
	group, number, _ := strings.Cut(strings.TrimPrefix(name, sparePrefix), "-")
	g, _ := strconv.ParseUint(group, 10, 12)
	n, _ := strconv.ParseUint(number, 10, 30)
	return uint16(g) << 4, name == SpareName(uint16(g), int(n))
}

// A Machine names the credential of a spare or an acceptor, whatever its key.
type Machine struct {
	Name       string
	Generation uint64
}

// Machine is the one that has the credential.
func (id Identity) Machine() Machine {
	if id.Seated() {
		return id.By
	}
	return Machine{id.Name, id.Generation}
}

// Seated reports whether the identity is that of a seat certificate.
func (id Identity) Seated() bool { return id.By != Machine{} }

// Identity is what the machine's own credential says.
func (m Machine) Identity() Identity {
	role := RoleAcceptor
	if strings.HasPrefix(m.Name, sparePrefix) {
		role = RoleSpare
	}
	id := newIdentity(role.String(), m.Name)
	id.Generation = m.Generation
	return id
}

// Number is the low half of the generation of any seat that the machine is given. It has 28 bits.
func (m Machine) Number() uint32 {
	sum := sha256.Sum256(fmt.Appendf(nil, "keelwright machine\x00%s\x00%d", m.Name, m.Generation))
	return binary.BigEndian.Uint32(sum[:]) >> 4
}

// InSeat is the identity with which the machine claims a seat.
func (m Machine) InSeat(acceptor uint16, generation uint64) Identity {
	return Identity{Role: RoleAcceptor, Acceptor: acceptor, Name: AcceptorName(acceptor), Generation: generation, By: m}
}

// checkSeat keeps a machine to its own group, and to the generations that name it.
func (id Identity) checkSeat() error {
	own := id.By.Identity()
	if err := own.Check(); err != nil {
		return err
	}
	if id.Role != RoleAcceptor || own.Acceptor>>4 != id.Acceptor>>4 || id.Generation>>32 == 0 || uint32(id.Generation) != id.By.Number() {
		return fmt.Errorf("%s cannot have been given that seat", own.Name)
	}
	return nil
}

func (m Machine) query() string {
	return "&by=" + m.Name + "&as=" + strconv.FormatUint(m.Generation, 10)
}

func parseMachine(query string) (m Machine, err error) {
	name, generation, _ := strings.Cut(query, "&as=")
	if m.Generation, err = strconv.ParseUint(generation, 10, 63); name == "" {
		err = errors.New("it names no machine")
	}
	m.Name = name
	return m, err
}

// credentialExtension holds the machine's own chain. Its arc is the one that X.660 keeps for examples, since no other software reads it.
var credentialExtension = asn1.ObjectIdentifier{2, 999, 27493, 1}

// SeatCertificate wraps a machine's credential in a claim to a seat. It is the same whenever it is made, but for its signature.
func SeatCertificate(cluster string, own tls.Certificate, seat Identity) (tls.Certificate, error) {
	if err := seat.Check(); err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{
		Subject:         pkix.Name{CommonName: seat.Name, SerialNumber: string(TermOf(own.Leaf))},
		SerialNumber:    own.Leaf.SerialNumber,
		URIs:            []*url.URL{seat.URI(cluster)},
		NotBefore:       always,
		NotAfter:        own.Leaf.NotAfter,
		ExtraExtensions: []pkix.Extension{{Id: credentialExtension, Value: bytes.Join(own.Certificate, nil)}},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, own.Leaf.PublicKey, own.PrivateKey.(crypto.Signer))
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: own.PrivateKey, Leaf: leaf}, err
}

// maxSeatChain bounds what an unauthenticated peer can have us parse.
const maxSeatChain = 8

// Unwrap returns the chain of the credential inside a seat certificate, which has yet to be verified. It returns nil for any
// other certificate. The handshake has shown that the peer holds the key of both, so the outer signature adds nothing.
func Unwrap(cert *x509.Certificate) ([]*x509.Certificate, error) {
	seat, err := IdentityOf(cert)
	if err != nil || !seat.Seated() {
		return nil, nil
	}
	var chain []*x509.Certificate
	if i := slices.IndexFunc(cert.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(credentialExtension) }); i >= 0 {
		chain, _ = x509.ParseCertificates(cert.Extensions[i].Value)
	}
	if len(chain) == 0 || len(chain) > maxSeatChain || KeyOf(chain[0]) != KeyOf(cert) || TermOf(chain[0]) != TermOf(cert) {
		return nil, fmt.Errorf("%w: it claims a seat, and has no credential with its key", ErrForeign)
	}
	if own, err := IdentityOf(chain[0]); err != nil || own.Seated() || own.Role != seat.By.Identity().Role || own.Machine() != seat.By {
		return nil, fmt.Errorf("%w: it claims a seat for another machine than its credential names", ErrForeign)
	}
	return chain, nil
}
