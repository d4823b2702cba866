// Package ticket proves that a call which travels outside Keelwright's own links belongs to a transaction.
//
// A header can leak, so a ticket is not a bearer token for the transaction. It is a chain of links, each
// signed with a credential of the cluster, and each good for one call of one service. The client signs
// the first. A service that calls another adds a link to the ticket that it was called with, which only
// the service named in the link before can do. So every call leads back to the client.
//
// A chain begins with the ticket of an earlier call, which must be of no use to whoever sees it. So the last link's
// nonce is the start of the hash of a secret, which is in the ticket, and is erased before a link is added. Signatures
// cover it as zeros.
//
//	ticket  version(1) secret(16) work(16) priority(8) first(1) link...
//	link    issued(8) nonce(8) request(16) length(1) service length(4) certificates signature
//
// Numbers are big-endian. issued is in Unix seconds, and request is the start of a SHA-256 hash. Each
// signature covers all that comes before it, and its size follows from the signer's key: 64 bytes, unless
// that is an external issuer's. The certificates are the signer's, then any intermediates. The whole is written in base64.
package ticket

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/shard"
)

const (
	version = 2
	domain  = "keelwright ticket\x00"

	// MaxLinks is how deep calls may nest.
	MaxLinks = 8
	// MaxSkew is how far a link's time may be from the clock of the service that checks it. Only refusing
	// old tickets depends on clocks, and no outcome does.
	MaxSkew = 30 * time.Second

	maxKnown = 4096 // certificates whose verification is remembered
	// Anybody can append to a good certificate, and each variant would be remembered.
	maxIntermediateBytes = 8 << 10
)

type head struct {
	Version  uint8
	Secret   [16]byte
	Work     [16]byte
	Priority uint64
	First    bool
}

type linkHead struct {
	Issued  int64
	Nonce   uint64
	Request [16]byte
}

// A Chain is a ticket in binary, to which a link can be added.
type Chain []byte

// Begin returns the chain to which a client adds its links.
func Begin(work [16]byte, priority uint64, first bool) Chain {
	chain, _ := binary.Append(nil, binary.BigEndian, head{version, [16]byte{}, work, priority, first})
	return chain
}

// Sign returns a ticket for one call. The service may be a [shard.Address].
func (c Chain) Sign(keyring *config.Keyring, service, request string) (string, error) {
	name, _ := shard.SplitAddress(service)
	if err := pki.CheckServiceName(name); err != nil {
		return "", err
	}
	certificate, key := keyring.Signer()
	request, secret := secretFor(request)
	b := append([]byte(domain), c...)
	b, _ = binary.Append(b, binary.BigEndian, linkHead{keyring.Now().Unix(), nonceOf(secret), digest(request)})
	b = append(append(b, byte(len(service))), service...)
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(certificate))), certificate...)
	signature, err := pki.Sign(key, b)
	if err != nil {
		return "", err
	}
	copy(b[secretAt:], secret[:])
	return base64.RawURLEncoding.EncodeToString(append(b, signature...)[len(domain):]), nil
}

// secretAt is where the secret is, in what is signed.
const secretAt = len(domain) + 1

func nonceOf(secret [16]byte) uint64 {
	sum := sha256.Sum256(secret[:])
	return binary.BigEndian.Uint64(sum[:]) | 1
}

func digest(request string) [16]byte {
	sum := sha256.Sum256([]byte(request))
	return [16]byte(sum[:])
}

// A Call is what a good ticket allows.
type Call struct {
	Work     [16]byte
	Priority uint64
	First    bool   // the client had made no other call, and this is its own
	Client   string // the name in the client's credential
	Service  string
	Slot     shard.Slot // of the caller's key, if it gave one
	Nonce    uint64     // never 0
	Chain    Chain      // for the calls that the service makes in turn

	issued int64 // the last link
	secret [16]byte
	// covered is what the last signature covers. It stands for the ticket, since anybody can turn one ECDSA signature into another.
	covered []byte
}

// A Checker checks tickets. It is safe for concurrent use, and its zero value is ready.
type Checker struct {
	mu    sync.Mutex
	known map[string]signer // by certificate
	used  usedTickets
}

type signer struct {
	pki.Identity
	credential pki.Credential
	key        crypto.PublicKey
}

var errMalformed = errors.New("it is malformed")

// Check returns the call that a ticket allows, if that is the given request. The caller must still see
// that it is the service, and that the call has not been [Checker.Used].
func (c *Checker) Check(keyring *config.Keyring, ticket, request string) (Call, error) {
	signed, err := base64.RawURLEncoding.AppendDecode([]byte(domain), []byte(ticket))
	rest := bytes.NewBuffer(signed[len(domain):])
	var h head
	if err != nil || binary.Read(rest, binary.BigEndian, &h) != nil || rest.Len() == 0 {
		return Call{}, errMalformed
	}
	if h.Version != version {
		return Call{}, fmt.Errorf("it has version %d, and this release knows only %d", h.Version, version)
	}
	clear(signed[secretAt:][:len(h.Secret)])
	call := Call{Work: h.Work, Priority: h.Priority, Chain: signed[len(domain):], secret: h.Secret}
	var client signer
	var l link
	for depth := 0; rest.Len() > 0; depth++ {
		if depth == MaxLinks {
			return Call{}, fmt.Errorf("its calls are nested more than %d deep", MaxLinks)
		}
		if l, err = readLink(rest); err != nil {
			return Call{}, err
		}
		by, err := c.signer(keyring, l.certificate)
		if err != nil {
			return Call{}, err
		}
		covered, size := signed[:len(signed)-rest.Len()], pki.SignatureSize(by.key)
		if rest.Len() < size {
			return Call{}, errMalformed
		}
		if depth == 0 {
			client = by
		}
		switch skew := keyring.Now().Sub(time.Unix(l.Issued, 0)).Abs(); {
		case !pki.Signed(by.key, covered, rest.Next(size)):
			return Call{}, errors.New("its signature is wrong")
		case client.Role != pki.RoleClient:
			return Call{}, fmt.Errorf("it was begun by %s, which is not a client", by.credential.Holder)
		case depth > 0 && (by.Role != pki.RoleService || !serves(by.Services, call.Service)):
			return Call{}, fmt.Errorf("it was passed on by %s, but had been given to %s", by.credential.Holder, call.Service)
		case len(client.Services) > 0 && !slices.Contains(client.Services, l.service):
			return Call{}, fmt.Errorf("the client %s may not address %s", client.Name, l.service)
		case skew > MaxSkew:
			return Call{}, fmt.Errorf("it is old, or the clocks of the two machines differ: by this one, it was signed %v away from now", skew.Round(time.Second))
		}
		call.Client, call.Service, call.Nonce, call.First = client.Name, l.service, l.Nonce, h.First && depth == 0
		call.Slot, call.covered = l.slot, covered
	}
	if l.Nonce != nonceOf(h.Secret) {
		return Call{}, errors.New("it is only the beginning of another ticket")
	}
	if call.issued = l.Issued; l.Request != digest(request) {
		return Call{}, fmt.Errorf("it is for another request than %.200q, which a proxy may have rewritten", request)
	}
	return call, nil
}

func serves(names []string, service string) bool {
	_, ok := shard.Among(names, service)
	return ok
}

type link struct {
	linkHead
	service     string
	slot        shard.Slot
	certificate []byte
}

// readLink stops before the signature.
func readLink(b *bytes.Buffer) (l link, _ error) {
	var serviceBytes uint8
	var certificateBytes uint32
	if binary.Read(b, binary.BigEndian, &l.linkHead) != nil || binary.Read(b, binary.BigEndian, &serviceBytes) != nil {
		return l, errMalformed
	}
	l.service, l.slot = shard.SplitAddress(string(b.Next(int(serviceBytes))))
	if binary.Read(b, binary.BigEndian, &certificateBytes) != nil || l.Nonce == 0 || int64(b.Len()) < int64(certificateBytes) {
		return l, errMalformed
	}
	l.certificate = b.Next(int(certificateBytes))
	return l, nil
}

// signer verifies a certificate once. After that it only checks that it has not expired or been revoked.
// One that has is verified afresh, since its root may have been renewed.
func (c *Checker) signer(keyring *config.Keyring, der []byte) (signer, error) {
	c.mu.Lock()
	s, ok := c.known[string(der)]
	c.mu.Unlock()
	if ok && keyring.Accepts(s.credential) {
		return s, nil
	}
	chain, err := x509.ParseCertificates(bytes.Clone(der))
	if err != nil || len(chain) == 0 || len(chain) > 1 && !pki.External(chain[0]) || len(der)-len(chain[0].Raw) > maxIntermediateBytes {
		return s, errMalformed
	}
	if s.credential, err = keyring.Verify(chain[0], "", chain[1:]...); err != nil {
		return s, err
	}
	if s.Identity, err = pki.IdentityOf(chain[0]); err != nil {
		return s, err
	}
	s.key = chain[0].PublicKey
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil || len(c.known) == maxKnown {
		c.known = map[string]signer{}
	}
	c.known[string(der)] = s
	return s, nil
}
