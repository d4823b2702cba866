package outbox

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"fmt"
	"maps"
	"slices"

	"github.com/keelwright/keelwright"
)

// A relay cannot tell whose an event is if an earlier release added it, or if either pool is not a store's. It adopts such an event
// while the database shows no second service. From then on it needs the operator's word for the event's topic.

// neighbours is what a relay last saw of that.
type neighbours struct {
	exist bool
	words map[int32]bool // the rows of keelwright_relay that have negative ids
}

// wordFor returns the id of the row by which an operator gives the owner's relay such events of a topic.
func (o owner) wordFor(topic string) int32 {
	return -positiveID(sha256.Sum256([]byte(o.tag + " " + topic)))
}

// mayAdopt goes by the last look, so a batch is sent only if the next finds the same.
func (r *relay) mayAdopt(e *row) bool {
	r.mustLook = true
	return !r.neighbours.exist || r.neighbours.words[r.owner.wordFor(e.Topic)]
}

// lookForNeighbours follows the reading of a batch, and so sees all that was committed with its events.
func (r *relay) lookForNeighbours(ctx context.Context, s session) (changed bool, _ error) {
	if !r.mustLook {
		return false, nil
	}
	found, others := neighbours{words: map[int32]bool{}}, 0
	err := s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error {
		var id int32
		err := rows.Scan(&id)
		if id < 0 {
			found.words[id] = true
		} else if id > 0 && !slices.Contains(r.owner.leaseIDs, id) {
			others++
		}
		return err
	}, `SELECT id FROM keelwright_relay`)
	if err != nil {
		return false, err
	}
	if r.owner.tag == "" { // one of them may be its own
		found.exist = others > 1
	} else if found.exist = others > 0 || r.neighbours.exist; !found.exist {
		if found.exist, err = r.findInFence(ctx, s); err != nil {
			return false, fmt.Errorf("looking for other services in the store: %w", err)
		}
	}
	changed = found.exist != r.neighbours.exist || !maps.Equal(found.words, r.neighbours.words)
	r.neighbours, r.mustLook = found, false
	return changed, nil
}

// findInFence finds a service that has no lease, by its recent parts. It gives it one, since those are soon pruned.
func (r *relay) findInFence(ctx context.Context, s session) (found bool, _ error) {
	var others []int32
	err := s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error {
		var service []byte
		err := rows.Scan(&service)
		if _, id := namesOf(string(service)); !slices.Contains(r.owner.leaseIDs, id) {
			others = append(others, id)
		}
		return err
	}, fmt.Sprintf(`SELECT DISTINCT SUBSTR(part, %d) FROM keelwright_fence WHERE NOT vetoed`, len(keelwright.ID{})+1))
	if err == nil && others != nil {
		_, err = s.ensureLease(ctx, others[0]) // if it may not, only this relay remembers
	}
	return others != nil, err
}
