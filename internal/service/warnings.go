package service

import (
	"log/slog"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A warningLimit bounds the lines that are logged about single parts. While a store is down, every part
// fails again and again, and the lines would cost more than the work and bury everything else.
type warningLimit struct {
	mu      sync.Mutex
	since   time.Time
	logged  int // since then
	omitted int // since the last line
}

// warn logs a line unless there have been too many of late. A line says how many were left out before it.
func (w *warningLimit) warn(logger *slog.Logger, message string, args ...any) {
	if omitted, ok := w.admit(time.Now()); ok {
		if omitted > 0 {
			args = append(args, "omitted", omitted)
		}
		logger.Warn(message, args...)
	}
}

func (w *warningLimit) admit(now time.Time) (omitted int, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Sub(w.since) >= warningInterval {
		w.since, w.logged = now, 0
	}
	if w.logged == warningsPerInterval {
		w.omitted++
		return 0, false
	}
	omitted, w.omitted = w.omitted, 0
	w.logged++
	return omitted, true
}

// overdueParts finds the parts that a store has held for too long. If the acceptors have lost a part's epoch, only
// its store has the id that an operator needs to force it.
type overdueParts struct {
	since map[protocol.Part]time.Time // zero once the part has been named
}

// review takes all that the store holds, and returns the parts to name now.
func (o *overdueParts) review(now time.Time, held []protocol.Part) (overdue []protocol.Part) {
	next := make(map[protocol.Part]time.Time, len(held))
	for _, part := range held {
		since, seen := o.since[part]
		if !seen {
			since = now
		} else if !since.IsZero() && now.Sub(since) >= overdueAfter && len(overdue) < overduePerReview {
			since, overdue = time.Time{}, append(overdue, part)
		}
		next[part] = since
	}
	o.since = next
	return overdue
}
