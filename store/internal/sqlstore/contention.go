package sqlstore

import "time"

const (
	window = 100 * time.Millisecond

	// lasting is how many windows in a row begin or end contention. The failover of a coordinator makes
	// conflicts for less time than that, and retries are the right answer to those.
	lasting = 3

	// Contention begins when one part in beginShare conflicts. With several parts to a transaction, that
	// is more than the clients' budget can retry. Without the retries there are far fewer conflicts, so
	// it ends only below one in endShare.
	beginShare, endShare = 12, 40
	leastConflicts       = 3 // in a window, for it to count at all
)

// A contention says whether rows are wanted more often than they can be given. A retry then wins one only
// by taking it from somebody else, and the load that it adds makes every row be held for longer.
type contention struct {
	on     bool
	streak int // of windows that disagreed with on

	began            time.Time // this window
	parts, conflicts int
}

// Conflicts that come with a surge of new work will not pass by themselves, so they need not have lasted. Waiting
// until they had would let the retries overload the servers, which then take a second to recover.
func (c *contention) note(now time.Time, conflict, surging bool) {
	if since := now.Sub(c.began); since >= lasting*window {
		*c = contention{began: now} // idle, or stalled
	} else if since >= window {
		c.endWindow()
		c.began, c.parts, c.conflicts = now, 0, 0
	}
	if c.parts++; conflict {
		c.conflicts++
	}
	if surging && c.conflicts >= leastConflicts && c.conflicts*endShare >= c.parts {
		c.on, c.streak = true, 0
	}
}

func (c *contention) endWindow() {
	share := beginShare
	if c.on {
		share = endShare
	}
	if high := c.conflicts >= leastConflicts && c.conflicts*share >= c.parts; high == c.on {
		c.streak = 0
	} else if c.streak++; c.streak == lasting {
		c.on, c.streak = high, 0
	}
}
