package flow

import (
	"container/list"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Line is where a client's new work waits for room under a [Limit]. There it holds no lock, and can still
// be refused. Work is refused when it has waited in line for as long as it may. Once that has happened, or
// the line is nearly full, the overload is a lasting one, and the line is kept short by refusing newcomers
// at once.
//
// The owner puts work in the line and takes it out. The line says when to refuse it.
type Line struct {
	Limit
	InFlight int
	Waiting  list.List

	sheddingUntil protocol.Time // the line is kept short until then
}

// Shedding reports whether the overload is a lasting one.
func (l *Line) Shedding(now protocol.Time) bool { return now < l.sheddingUntil }

// Arrive notes that work has come. It returns the longest that the work should wait, if it has to.
func (l *Line) Arrive(now protocol.Time) (maxWait time.Duration) {
	if l.Waiting.Len()+l.InFlight >= MaxHeld*3/4 || l.Shedding(now) && l.Waiting.Len() >= l.shortLength()/2 {
		l.sheddingUntil = now + OutageAfter
	}
	if l.Shedding(now) {
		return MinWait // under lasting overload a long wait is unlikely to end in a commit
	}
	return OutageAfter
}

// Room is how much more work may join the line. It is negative if the line is already too long.
func (l *Line) Room(now protocol.Time) int {
	if l.Shedding(now) {
		return l.shortLength() - l.Waiting.Len()
	}
	return MaxHeld - l.Waiting.Len()
}

// Refused notes that work was refused after waiting so long. It is no sign that the line is too slow if
// a caller was in a hurry.
func (l *Line) Refused(now protocol.Time, waited time.Duration) {
	if l.Shedding(now) || waited >= OutageAfter {
		l.sheddingUntil = now + OutageAfter
	}
}

// shortLength is the longest line under lasting overload. It is enough to refill the limit between turns.
func (l *Line) shortLength() int { return max(l.Max/4, leastShortLine) }
