package wire

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// EncodeTelemetry returns the body of a response that has [protocol.TelemetryTag].
func EncodeTelemetry(t protocol.Telemetry) []byte {
	c := codec{buf: make([]byte, 0, 16+128*len(t.Tries))}
	c.telemetry(&t)
	return c.buf
}

// DecodeTelemetry is the inverse of [EncodeTelemetry]. It ignores bytes at the end, where a later release may add fields.
func (d *Decoder) DecodeTelemetry(body []byte) (t protocol.Telemetry, err error) {
	if d.c.names == nil {
		d.c.names = map[string]interned{}
	}
	c := codec{buf: body, reading: true, names: d.c.names}
	if c.telemetry(&t); c.failed {
		return protocol.Telemetry{}, ErrMalformed
	}
	return t, nil
}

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
		c.cause(&f.Cause)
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
}

func (c *codec) try(t *protocol.Try) {
	c.idAndOutcome(&t.ID, &t.Outcome)
	c.cause(&t.Why.Cause)
	c.text(&t.Why.Service) // a step may have failed because its service's name is too long
	c.text(&t.Why.Reason)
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
