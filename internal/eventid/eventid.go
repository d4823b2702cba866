// Safety: a mistake in this file can give a wrong answer.

// Package eventid gives an outbox's event the same id in a lost part and in its repair, so that a consumer drops the second.
//
// The id is a hash of the transaction's id, the service, the event's topic, key and payload, and how many events with those
// the part has added before it. So only equal events ever share an id, whatever else a part or its repair adds or undoes.
//
// The outbox only writes a statement, so it passes an [ID] as the first argument, and the store that runs it fills that in. Steps and
// joined calls run before their transaction has an id. Their events get a provisional one, which the store replaces as it prepares.
package eventid

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"database/sql/driver"
	"encoding/base32"
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard"
)

// An ID is the argument for an event's id. It stays random outside a Keelwright transaction.
type ID struct {
	text, tag string
	asHex     bool
	line      line

	of     *Events // that have counted it
	number uint32  // in its line
	seqs   []int64
}

type line struct {
	topic, key string
	payload    [sha256.Size]byte
}

// New takes the tag of the event's service, and whether the statement wants its arguments in hexadecimal.
func New(tag, topic, key string, payload []byte, asHex bool) *ID {
	return &ID{text: rand.Text()[:shard.EventRandomLength], tag: tag, asHex: asHex, line: line{topic, key, sha256.Sum256(payload)}}
}

// Value implements [driver.Valuer].
func (id *ID) Value() (driver.Value, error) {
	if id.asHex {
		return hex.EncodeToString([]byte(id.text + id.tag)), nil
	}
	return id.text + id.tag, nil
}

func (id *ID) in(part api.Part) string {
	sum := sha256.Sum256(fmt.Appendf(part.Tx[:], "%q%q%q%x%d", part.Service, id.line.topic, id.line.key, id.line.payload, id.number))
	return base32.StdEncoding.EncodeToString(sum[:])[:shard.EventRandomLength]
}

// Events are those of one part. The zero value has none, and nil counts none.
type Events struct {
	mu          sync.Mutex
	part        api.Part
	counts      map[line]uint32
	provisional []*ID
}

// For takes the part of a handler that is about to run, whose Tx is zero in a step.
func (e *Events) For(part api.Part) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.part = part
}

// Note takes the arguments of each of the part's statements before it is sent, and returns the event that it adds, if any.
func (e *Events) Note(args []any) *ID {
	if e == nil || len(args) == 0 {
		return nil
	}
	id, _ := args[0].(*ID)
	if id == nil || id.of == e { // the store may repeat a statement
		return id
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.counts == nil {
		e.counts = map[line]uint32{}
	}
	id.of, id.number, id.seqs = e, e.counts[id.line], nil
	if e.counts[id.line]++; e.part.Tx != (api.ID{}) {
		id.text = id.in(e.part)
	} else {
		e.provisional = append(e.provisional, id)
		id.text = fmt.Sprintf("-%07d%s", len(e.provisional), rand.Text())[:shard.EventRandomLength] // PostgreSQL reads this place
	}
	return id
}

// Inserted takes the result of the statement that [Events.Note] returned the id for. Only MySQL's says where the row is.
func (id *ID) Inserted(result interface{ LastInsertId() (int64, error) }) {
	if id == nil || result == nil {
		return
	}
	if seq, err := result.LastInsertId(); err == nil {
		id.seqs = append(id.seqs, seq)
	}
}

// A Change is an event whose id is provisional. A savepoint may have undone it.
type Change struct {
	From, To string
	Seqs     []int64
}

// Changes returns those in their order, for a part that is being prepared with that context.
func (e *Events) Changes(ctx context.Context, part api.Part) (changes []Change) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.provisional) == 0 {
		return nil
	}
	if lost, is := api.RepairOf(ctx); is {
		part.Tx = lost
	}
	for _, id := range e.provisional {
		changes = append(changes, Change{id.text + id.tag, id.in(part) + id.tag, id.seqs})
	}
	return changes
}
