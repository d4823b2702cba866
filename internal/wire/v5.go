package wire

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
)

// This file is all that differs in version 5, which no session speaks any more. Disks are still written in it for as
// long as it has room for what they hold. That version has no frames, and its readers hang up on a tag that they do
// not know. So it carries its later facts in earlier fields, and only this file knows where.

// encode5 leaves out a message that version 5 lacks.
func (c *codec) encode5(m protocol.Message) {
	if run, ok := m.(protocol.Run); ok {
		c.runAsProposals(run)
		return
	}
	c.encodeUpTo(lastTagOf5, c.to5(m))
}

func (c *codec) v5() bool { return c.version == protocol.Version5 }

// Version 5 has some messages as a Request or a Response that names no service, and tells those apart by these tags.
const (
	telemetryTag5 = 2
	noticeTag5    = 4 // a PauseNotice, or an UnknownService. Any other is a PauseReport
)

// And it has these sentences in the place of a message or a cause. They must never change.
const (
	retracted5 = "aborted, and still held"
	paused5    = "an operator has paused the service"
	noKey5     = "the service has shards, and the caller gave no key to choose one by, " +
		"so nothing was applied: give it By"
)

// to5 returns the message that stands for m in version 5.
func (c *codec) to5(m protocol.Message) protocol.Message {
	switch m := m.(type) {
	case protocol.Retraction:
		return protocol.Vote{ID: m.ID, Service: m.Service, Cause: protocol.Abandoned, Reason: retracted5}
	case protocol.UnknownService:
		id := m.ID.Bytes()
		return protocol.Response{Tag: noticeTag5, Body: id[:]}
	case protocol.PauseOrder:
		return protocol.Request{Tag: m.Tag, Body: asJSON(m)}
	case protocol.PauseReport:
		return protocol.Response{Tag: m.Tag, Body: asJSON(m)}
	case protocol.PauseNotice:
		return protocol.Response{Tag: noticeTag5, Body: asJSON(m)}
	case protocol.TelemetryWanted:
		return protocol.Response{Tag: telemetryTag5}
	case protocol.Telemetry:
		body := codec{version: protocol.Version5}
		body.telemetry(&m)
		c.lossy = c.lossy || body.lossy
		return protocol.Response{Tag: telemetryTag5, Body: body.buf}
	}
	return m
}

func asJSON(m any) []byte {
	body, _ := json.Marshal(m) // it has nothing that could fail
	return body
}

// fromJSON counts a body's cost as that of items, since its sender may not be trusted.
func (c *codec) fromJSON(body []byte, m any) bool {
	return c.count(len(body)/8) && json.Unmarshal(body, m) == nil
}

// from5 is the inverse of [to5].
func (c *codec) from5(m protocol.Message) protocol.Message {
	switch x := m.(type) {
	case protocol.Vote:
		if x.Cause == protocol.Abandoned && x.Reason == retracted5 {
			return protocol.Retraction{Part: protocol.Part{ID: x.ID, Service: x.Service}}
		}
	case protocol.Request:
		if x.Service == "" {
			order := protocol.PauseOrder{Tag: x.Tag}
			if c.fromJSON(x.Body, &order) {
				return order
			}
		}
	case protocol.Response:
		if x.Service == "" && x.Why == nil {
			return c.fromResponse5(x.Tag, x.Body)
		}
	}
	return m
}

func (c *codec) fromResponse5(tag uint64, body []byte) protocol.Message {
	switch {
	case tag == telemetryTag5 && len(body) == 0:
		return protocol.TelemetryWanted{}
	case tag == telemetryTag5:
		in := codec{buf: body, reading: true, version: protocol.Version5, names: c.names}
		report := read(&in, (*codec).telemetry)
		c.require(!in.failed)
		return report
	case tag == noticeTag5 && len(body) == protocol.IDBytes && !json.Valid(body):
		return protocol.UnknownService{ID: protocol.IDFromBytes([protocol.IDBytes]byte(body))}
	case tag == noticeTag5:
		var notice protocol.PauseNotice
		c.require(c.fromJSON(body, &notice))
		return notice
	}
	report := protocol.PauseReport{Tag: tag}
	c.require(c.fromJSON(body, &report))
	return report
}

// causeOut returns a cause and its reason as they are written.
func (c *codec) causeOut(cause protocol.Cause, reason string) (protocol.Cause, string) {
	switch {
	case !c.v5() || cause <= protocol.Invalid:
		return cause, reason
	case cause == protocol.Paused:
		return protocol.Busy, paused5
	case cause == protocol.NoKey:
		return protocol.Invalid, noKey5
	}
	c.lossy = true
	return cause.General(), reason
}

// causeIn is the inverse of [codec.causeOut].
func (c *codec) causeIn(cause protocol.Cause, reason string) protocol.Cause {
	switch {
	case c.v5() && cause == protocol.Busy && reason == paused5:
		return protocol.Paused
	case c.v5() && cause == protocol.Invalid && reason == noKey5:
		return protocol.NoKey
	}
	return cause
}

// leaveOut takes the place of fields that the version lacks.
func (c *codec) leaveOut(fields func()) {
	if c.reading {
		return
	}
	at := len(c.buf)
	fields()
	c.lossy = c.lossy || slices.ContainsFunc(c.buf[at:], func(b byte) bool { return b != 0 })
	c.buf = c.buf[:at]
}

func (c *codec) helloVersion5(m *protocol.Hello) {
	const flag = 1 << 40
	version := m.Version | flag
	uvarint(c, &version)
	if c.reading {
		m.Version = version &^ flag
	}
}

// leftOutMark ends a series' unconfirmed incarnations in version 5, if it leaves members out. They follow it in the
// lowest bits. No disk has such an incarnation, since those are odd.
const leftOutMark protocol.Incarnation = 0x6c65_6674_6f74 << 16

// seats5 has release 3970b333 take a member that is left out for one that has lost its disk, which has no say in
// ballot 0 either. For that it scrambles every incarnation that the member could hold, in a way that differs for each
// series, since a disk claims those that it has caught up with. That release passes them on as they are. So it is safe
// to roll an acceptor back at any time, and its log stays in format 5.
func (c *codec) seats5(m *protocol.Series) {
	seats, others := m.Incarnations, m.Unconfirmed
	if !c.reading && m.LeftOut != 0 {
		seats, others = scrambleSeats(m.ID, m.LeftOut, seats, others)
		others = append(others, leftOutMark|protocol.Incarnation(m.LeftOut)<<1)
	}
	c.incarnations(&seats)
	c.incarnations(&others)
	if !c.reading {
		return
	}
	if n := len(others) - 1; n >= 0 && others[n]&^0xfffe == leftOutMark && others[n] != leftOutMark {
		m.LeftOut = protocol.Members(others[n]) >> 1
		seats, others = scrambleSeats(m.ID, m.LeftOut, seats, others[:n])
	}
	m.Incarnations, m.Unconfirmed = seats, others
}

// scrambleSeats is its own inverse.
func scrambleSeats(id protocol.SeriesID, leftOut protocol.Members, seats, others []protocol.Incarnation) (
	newSeats, newOthers []protocol.Incarnation,
) {
	key := protocol.Incarnation(id)*0x9e37_79b9_7f4a_7c15 | 1
	for i, b := range seats {
		if i < protocol.MaxMembers && leftOut.Has(protocol.Member(i)) {
			b ^= key
		}
		newSeats = append(newSeats, b)
	}
	for _, b := range others {
		newOthers = append(newOthers, b^key)
	}
	return newSeats, newOthers
}

// binding5 ends with two texts. A Bound has its second shard in the first, and the other was a credential's key.
func (c *codec) binding5(b *protocol.Binding, secondShard *string) {
	c.plainBinding(b)
	c.text(secondShard)
	c.text(new(string))
}

// storeMark5 has the epochs that were given up in the place of the mark's key, which never begins as they do.
func (c *codec) storeMark5(m *protocol.StoreMark) {
	key := string(m.GivenUp)
	c.keyedMark5(m, &key)
	if c.reading && strings.HasPrefix(key, string(protocol.NoEpochs)) {
		m.GivenUp = protocol.Past(key)
	}
}

func (c *codec) keyedMark5(m *protocol.StoreMark, key *string) {
	c.plainMark(m)
	c.textWithin(key, protocol.MaxEpochsBytes+protocol.MaxReasonBytes)
	c.bool(&m.Live)
}

// ownMark5 is the start of a Post. The mark's judge stands for the former mark, its key holds six more fields, and
// Live is the release's flag.
func (c *codec) ownMark5(m *protocol.Post) {
	var key string
	if !c.reading && m.Check != 0 {
		var out codec
		out.keyOfPost5(m)
		key = string(out.buf)
	}
	own := m.Own
	own.Judge, own.Live = m.Former, true
	c.keyedMark5(&own, &key)
	if !c.reading {
		return
	}
	m.Former, own.Judge, own.Live = own.Judge, 0, false
	m.Own = own
	if key != "" {
		in := codec{buf: []byte(key), reading: true}
		in.keyOfPost5(m)
		c.require(!in.failed && m.Check != 0)
	}
}

func (c *codec) keyOfPost5(m *protocol.Post) {
	uvarint(c, &m.Check)
	uvarint(c, &m.Covers)
	c.textWithin((*string)(&m.Own.GivenUp), protocol.MaxEpochsBytes)
	c.text((*string)(&m.Doubted))
	if m.Awaited || m.InMinority || c.reading && len(c.buf) > 0 {
		c.bool(&m.Awaited)
	}
	if m.InMinority || c.reading && len(c.buf) > 0 {
		c.bool(&m.InMinority)
	}
}
