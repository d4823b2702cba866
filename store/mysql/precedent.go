// Safety: a mistake in this file can give a wrong answer.

package mysql

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// A vote needs to know that no migration has changed its tables since the survey, and to count the server's migrations
// is its dearest step. But in MySQL a prepared transaction keeps a metadata lock on every table that it has used, and
// a migration of a table, of its triggers or of a foreign key to it must wait for that. So a part that is held is a
// precedent for another that has run the same plain statements: both have used the same tables, the held part was
// cleared for them, and nothing can have changed them since. The other has its own locks by then, and is a precedent in
// turn. A migration that waits keeps new statements from its table, and so ends the chain. See journal/xa-precedents.md.

const (
	// chainLife is how long one count serves. It bounds the delay in noticing what no lock covers, such as a new table
	// that has to be reported, or a grant that has been revoked.
	chainLife = 250 * time.Millisecond

	// mostRecorded leaves out a transaction whose statements have their values in their text, and so never come again.
	mostRecorded = 32
)

// A record has the statements that a session has run for the application since its transaction began.
type record struct {
	statements map[string]bool
	isPartial  bool // it lacks one, or one may not have kept its locks
}

// record comes before each statement.
func (c *session) record(statement string) {
	if !c.records || c.inBatch.Load() {
		return
	}
	c.recording.Lock()
	defer c.recording.Unlock()
	if len(c.ran.statements) >= mostRecorded || strings.HasPrefix(statement, "ROLLBACK") { // to a savepoint, which may release locks
		c.ran.isPartial = true
	} else if c.ran.statements != nil {
		c.ran.statements[statement] = true
	}
}

// noteFailure is for any error, since a statement that has failed may never have reached its tables.
func (c *session) noteFailure() {
	c.recording.Lock()
	defer c.recording.Unlock()
	c.ran.isPartial = true
}

// swapRecord begins another.
func (c *session) swapRecord(next record) (last record) {
	c.recording.Lock()
	defer c.recording.Unlock()
	last, c.ran = c.ran, next
	return last
}

// A precedent is what a part's vote has shown. Its zero value covers nothing.
type precedent struct {
	statements map[string]bool
	counted    time.Time // when the count that began its chain was asked for
	prepared   time.Time // when its XA PREPARE was sent
}

// findPrecedent comes after a transaction's last statement, and after it has locked the fence and the floors, whose
// restore the count would have shown. It reports whether each of the statements has a precedent.
func (t *transaction) findPrecedent(statements map[string]bool) (counted time.Time, found bool) {
	s, now := t.store, time.Now()
	if t.survey != s.surveyed.Load() {
		return counted, false
	}
	wanted := slices.Collect(maps.Keys(statements))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, held := range s.attached { // whose outcomes this replica has not begun to apply
		// Another replica could have applied one, but only once its connection had been gone for detachTime.
		if !held.wasSure || held.survey != t.survey || held.life != t.session.life ||
			now.Sub(held.shown.prepared) >= detachTime || now.Sub(held.shown.counted) >= chainLife {
			continue
		}
		before := len(wanted)
		if wanted = slices.DeleteFunc(wanted, func(statement string) bool { return held.shown.statements[statement] }); len(wanted) == before {
			continue
		}
		if counted.IsZero() || held.shown.counted.Before(counted) {
			counted = held.shown.counted
		}
		if len(wanted) == 0 {
			return counted, true
		}
	}
	return counted, false
}
