package outbox

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/shard"
)

// Services that share a database may have different brokers. So each marks its events, and has a lease of its own.
// An owner is known only from a store's pool. That of any other pool is the zero value, whose relay publishes every event.
type owner struct {
	tag     string   // ends the id of each of its events
	tags    []string // of all its services, since a credential may gain a name that comes first
	leaseID int32
}

// An id with a tag fills MariaDB's column.
const randomLength, tagLength = 26, 6

// ownerOf takes a driver's connection. The shards of a service are one owner.
func ownerOf(conn any) owner {
	pool, ok := conn.(interface{ Services() []string })
	if !ok || len(pool.Services()) == 0 {
		return owner{}
	}
	var o owner
	for i, name := range slices.Sorted(slices.Values(pool.Services())) {
		sum := sha256.Sum256([]byte(shard.Service(name)))
		if o.tags = append(o.tags, base32.StdEncoding.EncodeToString(sum[:])[:tagLength]); i == 0 {
			o.tag, o.leaseID = o.tags[0], int32(binary.BigEndian.Uint32(sum[:])>>2+1)
		}
	}
	return o
}

func (o owner) mayPublish(e *row) bool {
	return o.tag == "" || len(e.ID) != randomLength+tagLength || slices.Contains(o.tags, e.ID[randomLength:])
}

// findLease returns the id of the owner's lease, and makes that if need be. A user who may not still has the first lease, which will do for one service.
func (r *relay) findLease(ctx context.Context, s session) (int32, error) {
	if r.owner.leaseID == 0 {
		return 0, nil
	}
	if n, err := s.number(ctx, fmt.Sprint(`SELECT COUNT(*) FROM keelwright_relay WHERE id = `, r.owner.leaseID)); n > 0 || err != nil {
		return r.owner.leaseID, err
	}
	if _, err := s.exec(ctx, fmt.Sprintf(r.addLease, r.owner.leaseID)); err != nil {
		r.warn(ctx, "the outbox's relay shares its lease with any other service in the database, whose events may then wait: grant it INSERT on keelwright_relay", "err", err)
		return 0, nil
	}
	return r.owner.leaseID, nil
}

// onlyOwn keeps a chooser from the events of other services, and from those that must follow one.
func (r *relay) onlyOwn(ctx context.Context, choose func(*row) bool) func(*row) bool {
	theirs := map[line]bool{}
	return func(e *row) bool {
		if r.owner.mayPublish(e) {
			return !theirs[e.line] && choose(e)
		}
		if len(theirs) == 0 && e.ID != r.passed {
			r.passed, r.passedSince = e.ID, time.Now()
		} else if len(theirs) == 0 && time.Since(r.passedSince) > callLimit {
			r.warn(ctx, "the outbox has an event of another service, which only that service's relay will publish", "id", e.ID, "topic", e.Topic,
				"if that service has gone", "put its name back in a credential, and run that one's relay until its events have gone")
		}
		theirs[e.line] = true
		return false
	}
}

// warn logs at most once a minute.
func (r *relay) warn(ctx context.Context, message string, args ...any) {
	if time.Since(r.warned) > time.Minute && ctx.Err() == nil {
		r.warned = time.Now()
		slog.WarnContext(ctx, message, args...)
	}
}
