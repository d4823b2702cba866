package wire

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// AppendTry encodes a try for an acceptor's history.
func AppendTry(b []byte, t *protocol.Try) []byte {
	c := codec{buf: b}
	c.try(t)
	return c.buf
}

// DecodeTry is the inverse of [AppendTry].
func DecodeTry(b []byte) (t protocol.Try) {
	(&codec{buf: b, reading: true}).try(&t)
	return t
}

func (c *codec) telemetry(t *protocol.Telemetry) {
	for i := range atMost(c, &t.Tries, protocol.MaxTriesTold) {
		c.try(&t.Tries[i])
	}
	for i := range atMost(c, &t.Failures, protocol.MaxFailuresTold) {
		f := &t.Failures[i]
		c.name(&f.Service)
		cause, _ := c.causeOut(f.Cause, "")
		c.cause(&cause)
		if c.reading {
			f.Cause = cause
		}
		uvarint(c, &f.Count)
	}
	for i := range atMost(c, &t.Unapplied, protocol.MaxUnappliedTold) {
		u := &t.Unapplied[i]
		c.idAndOutcome(&u.ID, &u.Outcome)
		c.name(&u.Service)
		c.microseconds(&u.Age)
		c.text(&u.Error)
	}
	uvarint(c, &t.UnappliedTotal)
	c.text(&t.StoreError)
	c.added(func() {
		for i := range each(c, &t.Restored, 1) {
			c.name(&t.Restored[i])
		}
		uvarint(c, &t.Declined)
		uvarint(c, &t.Failed)
	})
}

func (c *codec) try(t *protocol.Try) {
	c.idAndOutcome(&t.ID, &t.Outcome)
	cause, reason := c.causeOut(t.Why.Cause, t.Why.Reason)
	c.cause(&cause)
	c.text(&t.Why.Service) // a step may have failed because its service's name is too long
	c.text(&reason)
	if c.reading {
		t.Why.Cause, t.Why.Reason = c.causeIn(cause, reason), reason
	}
	key := t.Key[:min(len(t.Key), protocol.MaxReasonBytes)]
	if c.bytes(&key, protocol.MaxReasonBytes); c.reading {
		t.Key = key
	}
	c.text(&t.Client)
	uvarint(c, &t.Retries)
	c.microseconds(&t.Took)
	for i := range t.Stages {
		c.microseconds(&t.Stages[i])
	}
	for i := range atMost(c, &t.Services, protocol.MaxServices) {
		c.name(&t.Services[i])
	}
	for i := range atMost(c, &t.Times, len(t.Services)) {
		c.microseconds(&t.Times[i])
	}
}

// idAndOutcome has the whole id, since a report has several and no tag to abbreviate them.
func (c *codec) idAndOutcome(id *protocol.ID, outcome *protocol.Outcome) {
	c.epochName(&id.Epoch)
	c.fixed(id.Digest[:])
	uvarint(c, outcome)
	c.require(*outcome <= protocol.Expired)
}

func (c *codec) microseconds(d *time.Duration) {
	n := max(*d, 0) / time.Microsecond
	if uvarint(c, &n); c.reading {
		*d = min(n, protocol.Never/time.Microsecond) * time.Microsecond
	}
}
