package service

import (
	"bytes"
	"context"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// answerShort answers a query about a transaction with a short id. The store had applied all its parts when it
// was upgraded, and has no fence for them. Its result is under the hash of the short id, which could not be redone.
// The upgrade could not tell a result from a key's record either, so it gave each the prefix that the record's id needs.
func (h *Host) answerShort(q *steps.Query, short []byte) {
	var err error
	reply := steps.Reply{Found: q.Kind == steps.Fetch}
	if reply.Found && h.store != nil {
		reply, err = h.read(q.Client, q.Part.Service, func(ctx context.Context, work api.Work) ([]byte, bool, error) {
			value, found, err := work.Claim(ctx, api.NewClaimKey('r', q.Part.Service, string(short)), nil)
			return bytes.TrimPrefix(value, []byte(protocol.ShortIDPrefix)), found, err
		})
	}
	if route := h.queries.End(q); err == nil { // or else the client asks again
		h.respond(route, reply.Encode())
	}
}
