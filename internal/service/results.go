package service

import (
	"context"
	"errors"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/steps"
)

// An id is no secret, since it is logged and traced. So a result is given only to a client with the name of the one
// whose transaction made it. An empty result tells nothing, and has no owner. See journal/owners-of-results.md.

func resultKey(part api.Part) api.ClaimKey {
	return api.NewClaimKey('r', part.Service, string(part.Tx[:]))
}

// keepResult adds a part's result to its work.
func (h *Host) keepResult(ctx context.Context, work api.Work, part api.Part, client string, value []byte) error {
	key := resultKey(part)
	if err := h.claimAnew(ctx, work, key, value); err != nil || len(value) == 0 {
		return err
	}
	return h.claimAnew(ctx, work, api.OwnerKey(key), []byte(client))
}

// mayHaveResult takes an error of Confirm. A result is committed with its part, and outlasts the receipt. A repair leaves one too.
func mayHaveResult(err error) bool {
	return errors.Is(err, api.ErrForgotten) || errors.Is(err, api.ErrLost)
}

// readResult says whether a query's part has a result. It gives the value only to a fetch, and only by its owner.
func (h *Host) readResult(q *steps.Query) (steps.Reply, error) {
	key := resultKey(publicPart(q.Part))
	return h.read(q.Client, q.Part.Service, func(ctx context.Context, work api.Work) ([]byte, bool, error) {
		value, found, err := work.Claim(ctx, key, nil)
		switch {
		case err != nil || len(value) == 0 || q.Kind != steps.Fetch:
			return nil, found, err
		case h.p.cfg.SharedKeys:
			return value, true, nil
		}
		owner, owned, err := work.Claim(ctx, api.OwnerKey(key), nil)
		if err != nil {
			return nil, false, err
		} else if owned && string(owner) != q.Client {
			return nil, false, errAnothersResult
		}
		return value, true, nil
	})
}

var errAnothersResult = errors.New(steps.AnothersResult + ": " +
	"use a credential of that client's name, or start the service with WithSharedKeys")
