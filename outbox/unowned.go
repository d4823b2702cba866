package outbox

import (
	"context"
	"crypto/sha256"
	"database/sql"
)

// An earlier release could add an event that names no service. The tables look the same whichever service added it,
// so a relay sends it only once an operator has assigned its topic to that relay's service.

// assignmentID returns the id of the row in keelwright_relay that assigns a topic's unowned events to the owner.
func (o owner) assignmentID(topic string) int32 {
	return -positiveID(sha256.Sum256([]byte(o.tag + " " + topic)))
}

// isAssigned goes by the last reading, and asks for another.
func (r *relay) isAssigned(e *row) bool {
	r.metUnowned = true
	return r.assignments[r.owner.assignmentID(e.Topic)]
}

// readAssignments costs nothing unless the relay has met an unowned event.
func (r *relay) readAssignments(ctx context.Context, s session) error {
	if !r.metUnowned {
		r.assignments = nil // or one that the operator has withdrawn would still count
		return nil
	}
	r.assignments, r.metUnowned = map[int32]bool{}, false
	return s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error {
		var id int32
		err := rows.Scan(&id)
		r.assignments[id] = true
		return err
	}, `SELECT id FROM keelwright_relay WHERE id < 0`)
}
