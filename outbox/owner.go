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
// An owner is known only from a store's pool. That of any other pool is the zero value. See neighbours.go for the events whose owner a relay cannot tell.
type owner struct {
	tag     string // ends the id of each of its events
	leaseID int32

	// These are of all its services, since a credential may gain a name that comes first.
	tags     []string
	leaseIDs []int32
}

// An id with a tag fills MariaDB's column.
const randomLength, tagLength = 26, 6

// ownerOf takes a driver's connection.
func ownerOf(conn any) (o owner) {
	pool, ok := conn.(interface{ Services() []string })
	if !ok || len(pool.Services()) == 0 {
		return o
	}
	for _, name := range slices.Sorted(slices.Values(pool.Services())) {
		tag, leaseID := namesOf(name)
		o.tags, o.leaseIDs = append(o.tags, tag), append(o.leaseIDs, leaseID)
	}
	o.tag, o.leaseID = o.tags[0], o.leaseIDs[0]
	return o
}

// namesOf gives the shards of a service the same.
func namesOf(service string) (tag string, leaseID int32) {
	sum := sha256.Sum256([]byte(shard.Service(service)))
	return base32.StdEncoding.EncodeToString(sum[:])[:tagLength], positiveID(sum)
}

func positiveID(sum [sha256.Size]byte) int32 { return int32(binary.BigEndian.Uint32(sum[:])>>2 + 1) }

// canTell reports whether the owner knows whose an event is.
func (o owner) canTell(e *row) bool { return o.tag != "" && len(e.ID) == randomLength+tagLength }

// ensureLease makes a service's row, if it is not there.
func (s session) ensureLease(ctx context.Context, id int32) (refusal, _ error) {
	if n, err := s.number(ctx, fmt.Sprint(`SELECT COUNT(*) FROM keelwright_relay WHERE id = `, id)); n > 0 || err != nil {
		return nil, err
	}
	_, refusal = s.exec(ctx, fmt.Sprintf(s.addLease, id))
	return refusal, nil
}

// findLease returns the id of the owner's lease. A user who may not make that still has the first lease, which will do for one service.
func (r *relay) findLease(ctx context.Context, s session) (int32, error) {
	if r.owner.leaseID == 0 {
		return 0, nil
	}
	refusal, err := s.ensureLease(ctx, r.owner.leaseID)
	if refusal != nil {
		r.warn(ctx, "the outbox's relay shares its lease with any other service in the database, whose events may then wait: grant it INSERT on keelwright_relay", "err", refusal)
		return 0, nil
	}
	return r.owner.leaseID, err
}

// onlyOwn keeps a chooser from the events that are or may be other services', and from those that must follow one.
func (r *relay) onlyOwn(ctx context.Context, choose func(*row) bool) func(*row) bool {
	theirs := map[line]bool{}
	return func(e *row) bool {
		known := r.owner.canTell(e)
		if known && slices.Contains(r.owner.tags, e.ID[randomLength:]) || !known && r.mayAdopt(e) {
			return !theirs[e.line] && choose(e)
		}
		if !known {
			r.warn(ctx, "the outbox holds events that may be another service's, since several share its database", "id", e.ID, "topic", e.Topic,
				"if all such events of that topic are for this relay's broker, run", fmt.Sprintf(r.addLease, r.owner.wordFor(e.Topic)))
		} else if len(theirs) == 0 && e.ID != r.passed {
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
