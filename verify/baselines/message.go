package baselines

import (
	"encoding/binary"
	"errors"

	"github.com/keelwright/keelwright"
)

type kind uint8

const (
	hello    kind = iota // coordinator to all, as a heartbeat: id has the epoch to mint ids in
	submit               // client to coordinator: ops, retries
	refusal              // coordinator to client: cause
	prepare              // coordinator to participant: one op, retries
	vote                 // participant to coordinator: service; outcome Aborted and a cause for a no
	inquiry              // anyone to coordinator: a participant names its service
	decision             // coordinator to anyone: outcome, cause, and the participant's service
	ping                 // participant to coordinator, over UDP: an outcome is late
)

// A message is written as follows, with lengths as uvarints. Many travel in one batch.
//
//	kind | outcome | cause | retries | number of ops | id:36 | service | (service | payload) ...
type message struct {
	kind    kind
	outcome keelwright.Outcome
	cause   keelwright.Cause
	retries uint8
	id      keelwright.ID
	service string
	ops     []keelwright.Op
}

const headerBytes = 5 + len(keelwright.ID{})

var errMalformed = errors.New("malformed batch")

func (m *message) appendTo(b []byte) []byte {
	b = append(b, byte(m.kind), byte(m.outcome), byte(m.cause), m.retries, byte(len(m.ops)))
	b = appendField(append(b, m.id[:]...), m.service)
	for _, op := range m.ops {
		b = appendField(appendField(b, op.Service), op.Payload)
	}
	return b
}

func appendField[T string | []byte](b []byte, field T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// decode delivers a batch's messages. Their payloads share its memory.
func decode(batch []byte, deliver func(message)) error {
	intact := true
	field := func() []byte {
		size, n := binary.Uvarint(batch)
		if intact = intact && n > 0 && size <= uint64(len(batch)-n); !intact {
			return nil
		}
		f := batch[n:][:size:size]
		batch = batch[n+len(f):]
		return f
	}
	for len(batch) > 0 {
		if len(batch) < headerBytes {
			return errMalformed
		}
		m := message{
			kind: kind(batch[0]), outcome: keelwright.Outcome(batch[1]), cause: keelwright.Cause(batch[2]),
			retries: batch[3], ops: make([]keelwright.Op, batch[4]), id: keelwright.ID(batch[5:headerBytes]),
		}
		batch = batch[headerBytes:]
		m.service = string(field())
		for i := range m.ops {
			m.ops[i] = keelwright.Op{Service: string(field()), Payload: field()}
		}
		if !intact {
			return errMalformed
		}
		deliver(m)
	}
	return nil
}
