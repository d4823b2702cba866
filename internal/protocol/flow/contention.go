package flow

import "time"

// A Contention bounds how many of a client's tries may want locks at once. A [Limit] lets work queue for a quarter of a second,
// which does no harm unless it holds a row meanwhile. If it does, more in flight means longer holds, then conflicts, and then
// retries that add to the queue. So this bound follows conflicts, and can fall to one. journal/hot-rows.md compares the alternatives.
//
// It moves in rounds, each of as many first tries as are in flight. Retries are left out, or one row whose holder is stuck would
// count many times. The steps are in the reciprocal of the bound, so a few conflicts hardly touch a large one, and a collapse
// takes any to a handful at once.
type Contention struct {
	tightness float64 // the reciprocal

	// Cuts counts the times that the bound has fallen. A try shows the effect of only those that came before it.
	Cuts int

	// excuses is how many of the next conflicts are put down to stuck holders; see [Contention.Retried].
	excuses int

	// This round.
	tries, conflicts, excused, quick int
}

// NewContention returns the loosest bound for so many tries. A burst beyond it waits for a round or two, where it holds no locks.
func NewContention(inFlight int) Contention {
	return Contention{tightness: 1 / float64(2*inFlight+shortestRound/2)}
}

// Max is the bound.
func (c *Contention) Max() int { return int(1 / c.tightness) }

// Ended takes a first try that has committed or met a conflict, with the value of Cuts as it began, and how many tries are in flight.
func (c *Contention) Ended(cuts int, took time.Duration, conflict bool, inFlight int) {
	if cuts != c.Cuts {
		return
	}
	if c.tries++; conflict {
		if c.conflicts++; c.excuses > 0 {
			c.excuses, c.excused = c.excuses-1, c.excused+1
		}
	} else if took < quickCommit {
		c.quick++
	}
	turnover := min(inFlight, c.Max(), longestRound)
	telling := c.conflicts - c.excused
	if c.tries < turnover || c.tries < shortestRound && telling < tellingConflicts {
		return
	}
	// If nearly all conflict, any work would keep failing, whoever holds its rows. With fewer, enough succeed at a retry
	// to leave telling conflicts. A bare half would not do: a short round meets that by chance, and a bound of two is a trap.
	if 8*c.conflicts > 7*c.tries {
		telling = c.conflicts
	}
	// The lower the bound, the likelier it is that the conflicts which remain are somebody else's doing.
	share, tolerated := float64(telling)/float64(c.tries), max(toleratedConflicts, toleratedWhenQuick*c.tightness)
	if 2*c.quick > c.tries-c.conflicts { // so it is not queues that keep rows held
		tolerated = toleratedWhenQuick
	}
	if share > tolerated {
		c.tightness = min(c.tightness+(share-toleratedConflicts)*max(share, tighten), c.tightness*deepestCut, 1)
		c.Cuts++
	} else {
		c.tightness = max(c.tightness-loosen*float64(c.tries)/float64(turnover), min(c.tightness, NewContention(inFlight).tightness))
	}
	c.tries, c.conflicts, c.excused, c.quick = 0, 0, 0, 0
}

// Retried takes a retry that has met a conflict. Work that keeps failing while most commits wants a row whose holder is
// stuck, and no bound would help it. Its first try has been counted by now, so a later one is excused in its place.
func (c *Contention) Retried(retries uint8) {
	if retries == HopelessRetries {
		c.excuses = min(c.excuses+1, maxExcuses)
	}
}

// Covers reports whether a try needs room after so many retries. Such hopeless work must not use up the room of the
// rest.
func (c *Contention) Covers(retries uint8) bool { return retries < HopelessRetries || c.Max() <= 2 }
