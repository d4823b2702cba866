package ticket

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

// A caller that has its request's body at hand makes the ticket good for that body alone. It sends a seal
// beside the ticket, and derives the ticket's secret from it. The signature covers the secret through the nonce,
// so nobody can change the seal or leave it out. A service that cannot see the body still accepts the ticket.

// A Seal is a random salt, the length of a body, and a hash of the two.
type Seal string

// sealedMark begins a secret that comes from a seal.
const sealedMark = "sealed"

// NewSeal seals a body.
func NewSeal(body []byte) Seal { return sealOf(rand.Text(), body) }

func sealOf(salt string, body []byte) Seal {
	hash := sha256.New()
	hash.Write([]byte(salt))
	hash.Write(body)
	return Seal(fmt.Sprintf("%s %d %x", salt, len(body), hash.Sum(nil)))
}

// sealForm is what every language can parse and put in a header.
var sealForm = regexp.MustCompile(`^([0-9A-Za-z]{16,64}) (0|[1-9][0-9]{0,14}) [0-9a-f]{64}$`)

func (s Seal) parse() (salt string, length int64, err error) {
	fields := sealForm.FindStringSubmatch(string(s))
	if fields == nil {
		return "", 0, errors.New("a seal is a salt of 16 to 64 letters and digits, the body's length and a SHA-256 hash")
	}
	length, err = strconv.ParseInt(fields[2], 10, 64)
	return fields[1], length, err
}

// Validate returns an error unless the seal, which a library has made, is well formed.
func (s Seal) Validate() error {
	_, _, err := s.parse()
	return err
}

// On returns what to give [Chain.Sign] in place of a request.
func (s Seal) On(request string) string { return request + sealSeparator + string(s) }

const sealSeparator = "\x00sealed\x00"

// secretFor takes any seal off a request, and makes the secret of its ticket.
func secretFor(sealed string) (request string, secret [16]byte) {
	request, seal, found := strings.Cut(sealed, sealSeparator)
	if found {
		return request, Seal(seal).secret()
	}
	rand.Read(secret[:])
	return request, secret
}

func (s Seal) secret() [16]byte {
	sum := sha256.Sum256([]byte(s))
	copy(sum[:], sealedMark)
	return [16]byte(sum[:])
}

// A Body is that of a request which has arrived.
type Body struct {
	Seal   Seal      // as it arrived, if it did
	Reader io.Reader // [Call.CheckBody] replaces it, if it has read from it

	// Received stands in for a Reader if the body is in another process, as a library's is. It is the seal that
	// this process has made of the body, with the salt of Seal.
	Received Seal
}

// ErrBodyUnread says that a ticket is good so far, but its [Body] has a seal and nothing to compare that with.
var ErrBodyUnread = errors.New("its body has not been read")

// CheckBody reads the request's body, if that is given and the ticket is sealed.
// It reads no more than the sender has signed for.
func (c Call) CheckBody(b *Body) error {
	sealed := bytes.HasPrefix(c.secret[:], []byte(sealedMark))
	switch {
	case b == nil:
		return nil
	case sealed && b.Seal.secret() != c.secret:
		return errors.New("it is for another body, or a proxy has dropped one of the headers that begin with Keelwright")
	case b.Reader == nil && b.Seal != "" && b.Received == "":
		return ErrBodyUnread
	case !sealed:
		return nil
	}
	received, err := b.received()
	if err != nil {
		return fmt.Errorf("its body cannot be read: %w", err)
	} else if received != b.Seal {
		return errors.New("it is for another body, which a proxy may have rewritten")
	}
	return nil
}

// shortBody is the most that is read of a call before it is known that there is room for it.
const shortBody = 4096

// IsShort reports whether [Call.CheckBody] would read only a little.
func (b *Body) IsShort() bool {
	if b == nil || b.Reader == nil || b.Seal == "" {
		return true
	}
	_, length, err := b.Seal.parse()
	return err == nil && length <= shortBody
}

// received returns the seal of the body that has arrived.
func (b *Body) received() (Seal, error) {
	if b.Reader == nil {
		return b.Received, nil
	}
	salt, length, err := b.Seal.parse()
	if err != nil {
		return "", err
	}
	body, err := io.ReadAll(io.LimitReader(b.Reader, length+1))
	b.Reader = io.MultiReader(bytes.NewReader(body), b.Reader)
	return sealOf(salt, body), err
}
