// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Buckets are the upper bounds of a [Histogram]'s buckets. They are closest together where a
// healthy commit falls.
var Buckets = [...]time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond, 750 * time.Microsecond,
	time.Millisecond, 1500 * time.Microsecond, 2 * time.Millisecond, 3 * time.Millisecond,
	4 * time.Millisecond, 6 * time.Millisecond, 8 * time.Millisecond, 12 * time.Millisecond,
	16 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2500 * time.Millisecond, 5 * time.Second,
}

// A Histogram counts durations. Only its acceptor's turns touch it, so it needs no atomics.
type Histogram struct {
	Counts  [len(Buckets) + 1]uint64 // the last is for what exceeds every bound
	Seconds float64                  // the sum, which would overflow a Duration within days
}

func (h *Histogram) add(d time.Duration) {
	i := 0
	for i < len(Buckets) && d > Buckets[i] {
		i++
	}
	h.Counts[i]++
	h.Seconds += float64(d) * 1e-9
}

// Measures is what an acceptor keeps for its operator. The protocol never reads it.
type Measures struct {
	Wait Histogram // from admitting a transaction until its outcome is saved
	Sync Histogram // how long the log's syncs take

	Aborts, Refusals [protocol.Invalid + 1]uint64 // by cause
}

// ServiceMeasures is the same for one service.
type ServiceMeasures struct {
	Votes            uint64  // prepared
	VoteSeconds      float64 // how long those took, in all
	Aborts, Refusals uint64  // that name this service
}

// Decided describes a transaction to [Config.OnDecided], and is valid only during that call.
type Decided struct {
	protocol.Try          // it has no services if we were only asked about its id
	Instructions [][]byte // its payloads, if they are those of package steps
	Submitter    string   // the holder of the credential that submitted it to us, if any did
	Notes        *[]byte  // room for whatever should come back in the epoch's [Remains]
}

// voteTimes counts a vote that has not come until now.
func (c *coordination) voteTimes(now protocol.Time, into []time.Duration) []time.Duration {
	for i := range c.parts {
		if p := &c.parts[i]; p.awaited {
			into = append(into, now-p.askedAt)
		} else {
			into = append(into, p.took)
		}
	}
	return into
}

func (c *coordination) instructions(into [][]byte) [][]byte {
	for i := 0; c.stepped != nil && i < len(c.parts); i++ {
		into = append(into, c.parts[i].Payload)
	}
	return into
}

func (svc *service) measureVote(took time.Duration) {
	svc.measures.Votes++
	svc.measures.VoteSeconds += float64(took) * 1e-9
}

func (an *announcer) measureDecision(c *coordination, outcome protocol.Outcome, why protocol.Why) {
	if len(c.parts) > 0 {
		an.measures.Wait.add(an.now - c.enteredAt)
	}
	if an.cfg.OnDecided != nil && outcome != protocol.Expired {
		d, took := &an.decided, an.now-c.enteredAt
		d.Try = protocol.Try{ID: c.id, Outcome: outcome, Why: why, Retries: c.retries, Took: c.queued + took, Services: c.Services(), Times: c.voteTimes(an.now, d.Times[:0])}
		d.Stages[protocol.Queued], d.Stages[protocol.Deciding], d.Instructions = c.queued, took, c.instructions(d.Instructions[:0])
		if d.Submitter, d.Notes = "", &c.epoch.notes; c.payer != nil {
			d.Submitter = c.payer.holder
		}
		an.cfg.OnDecided(&an.decided)
	}
	if outcome != protocol.Aborted {
		return
	}
	an.measures.Aborts[why.Cause.General()]++
	if svc := an.peers.services[why.Service]; svc != nil {
		svc.measures.Aborts++
	}
}

func (co *collector) measureRefusal(why protocol.Why) {
	co.measures.Refusals[why.Cause.General()]++
	if svc := co.peers.services[why.Service]; svc != nil {
		svc.measures.Refusals++
	}
}
