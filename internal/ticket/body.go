package ticket

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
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
}

type bodyKey struct{}

// WithBody returns the context in which to admit a request.
func WithBody(ctx context.Context, b *Body) context.Context {
	return context.WithValue(ctx, bodyKey{}, b)
}

// CheckBody reads the context's body, if it has one and the ticket is sealed. It reads no more than the sender has signed for.
func (c Call) CheckBody(ctx context.Context) error {
	b, _ := ctx.Value(bodyKey{}).(*Body)
	if b == nil || !bytes.HasPrefix(c.secret[:], []byte(sealedMark)) {
		return nil
	}
	var salt string
	var length int64
	if _, err := fmt.Sscan(string(b.Seal), &salt, &length); err != nil || b.Seal.secret() != c.secret {
		return errors.New("it is for another body, or a proxy has dropped one of the headers that begin with Keelwright")
	}
	body, err := io.ReadAll(io.LimitReader(b.Reader, length+1))
	b.Reader = io.MultiReader(bytes.NewReader(body), b.Reader)
	if err != nil {
		return fmt.Errorf("its body cannot be read: %w", err)
	} else if sealOf(salt, body) != b.Seal {
		return errors.New("it is for another body, which a proxy may have rewritten")
	}
	return nil
}
