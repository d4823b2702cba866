// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
)

// A shard with no record of a transaction may have had no part in it, or may have lost one. So whoever awaits
// a service must be told which of its shards took part. Either the id says that no service had more than one,
// or the lowest of them keeps their names, and commits that list with its part. See journal/awaiting-shards.md.

var errUnmarkedShards = errors.New("the transaction uses several shards of this service, and its client's release is from before shards: upgrade the client")

// mindsShards reports whether a part may have a list to keep. A service without shards may have them by the time that it is awaited.
func (h *Host) mindsShards(id protocol.ID) bool {
	return h.IsShard() || id.SpansShards() && h.p.cfg.Shards != nil && h.store != nil
}

// shardList returns the list that a part is to keep, or nil if it keeps none.
func (h *Host) shardList(req api.Request) ([]byte, error) {
	id := protocol.IDFromBytes(req.Tx)
	if !h.mindsShards(id) {
		return nil, nil
	}
	service, own := shard.Split(req.Part.Service)
	roster, _ := h.p.tag.Read(id, req.Roster)
	lowest := true
	names := slices.DeleteFunc(roster.Services(id), func(name string) bool {
		whole, n := shard.Split(name)
		lowest = lowest && (whole != service || n >= own)
		return whole != service
	})
	switch marked := id.SpansShards(); {
	case marked && lowest:
		return []byte(strings.Join(names, " ")), nil
	case !marked && len(names) > 1:
		return nil, errUnmarkedShards
	}
	return nil, nil
}

func (h *Host) readShardList(ctx context.Context, work api.Work, service, id string) ([]byte, bool, error) {
	return work.Claim(ctx, api.NewClaimKey('s', service, id), nil)
}

func (h *Host) keepShardList(ctx context.Context, work api.Work, part api.Part, list []byte) error {
	if list == nil {
		return nil
	}
	return h.claimAnew(ctx, work, api.NewClaimKey('s', part.Service, string(part.Tx[:])), list)
}
