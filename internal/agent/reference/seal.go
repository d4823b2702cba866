package reference

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"

	"github.com/keelwright/keelwright/internal/agent/stream"
)

// unaskedBytes is how much of a body is read before the agent has seen its ticket.
const unaskedBytes = 64 << 10

func sealOf(salt string, body []byte) string {
	return fmt.Sprintf("%s %d %x", salt, len(body), sha256.Sum256(append([]byte(salt), body...)))
}

// askToJoin sends a request's join, with the seal of the body that has arrived. It leaves that body for the handler.
func (l *link) askToJoin(r *http.Request) (*stream.Message, error) {
	join := stream.Request{Op: "join", Ticket: r.Header.Get(ticketHeader), Request: r.Method + " " + r.RequestURI}
	var salt string
	var length uint32
	if _, err := fmt.Sscan(r.Header.Get(sealHeader), &salt, &length); err != nil {
		return l.ask(join)
	}
	join.Seal = r.Header.Get(sealHeader)
	if length > unaskedBytes {
		if reply, err := l.ask(join); err != nil || !reply.Read {
			return reply, err
		}
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, int64(length)+1))
	if err != nil {
		return nil, err
	}
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), r.Body))
	join.Received = sealOf(salt, body)
	return l.ask(join)
}
