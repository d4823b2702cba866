package identity

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

const (
	// MinOutage is the least time for which a database answers no Prepare while an older state of it takes its place,
	// unless some call fails.
	MinOutage = 50 * time.Millisecond

	// maxTrail bounds the parts that wait to be looked for. If there are more, the store has not answered for a while,
	// and it is the earliest that it may have lost.
	maxTrail = 1 << 10
)

// A Trail is the parts that a running process must look for, to know that its store still has every one that it has applied
// since it last looked. A database that goes back loses the end of its log, and then takes later parts as if nothing had
// happened. So a part stands for all that were prepared before it began, but only within one run: a stretch in which the
// store neither paused nor failed. That leaves a few parts for each run, however busy the store is.
type Trail struct {
	run        uint32
	preparedAt protocol.Time

	ended   []protocol.Part // the last of earlier runs
	open    []trailEntry    // and of the run openRun, from openAt on
	openAt  int
	openRun uint32
	last    protocol.Part
}

// A Stamp says when a part was prepared. The zero value is for one that was found in the store.
type Stamp struct {
	run uint32
	at  protocol.Time
}

type trailEntry struct {
	protocol.Part
	at protocol.Time
}

// Prepared returns the stamp of a part that has just been prepared.
func (t *Trail) Prepared(now protocol.Time) Stamp {
	if t.run == 0 || now-t.preparedAt >= MinOutage {
		t.run++
	}
	t.preparedAt = now
	return Stamp{t.run, now}
}

// Break ends a run, because a call of the store has failed.
func (t *Trail) Break() { t.run++ }

// Applied takes a committed part, whose Prepare began at a given time.
func (t *Trail) Applied(part protocol.Part, began protocol.Time, s Stamp) {
	if s.run == 0 || s.run < t.openRun {
		t.end(part)
		return
	}
	if t.last = part; s.run > t.openRun {
		t.close()
		t.openRun = s.run
	}
	for t.openAt < len(t.open) && t.open[t.openAt].at < began {
		t.openAt++
	}
	if t.openAt > len(t.open)/2 {
		t.open, t.openAt = t.open[:copy(t.open, t.open[t.openAt:])], 0
	}
	t.open = append(t.open, trailEntry{part, s.at})
}

func (t *Trail) end(part protocol.Part) {
	if len(t.ended) < maxTrail {
		t.ended = append(t.ended, part)
	}
}

func (t *Trail) close() {
	for _, e := range t.open[t.openAt:] {
		t.end(e.Part)
	}
	t.open, t.openAt = t.open[:0], 0
}

// Pending returns the parts to look for. They stay until [Trail.Found] is called. With no new one it returns the last, since
// to raise a mark hides the loss of its previous count.
func (t *Trail) Pending() []protocol.Part {
	if t.close(); len(t.ended) == 0 && t.last != (protocol.Part{}) {
		t.end(t.last)
	}
	return t.ended[:len(t.ended):len(t.ended)]
}

// Found drops the first n parts.
func (t *Trail) Found(n int) { t.ended = t.ended[n:] }
