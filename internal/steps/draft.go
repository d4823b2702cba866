package steps

import (
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
)

// A Draft is the transaction that ends a try: one instruction for each service.
type Draft struct {
	services     []string
	replicas     []protocol.Replica
	instructions []Instruction
}

// NewDraft returns the draft that runs some whole operations, and prepares the work in a [Tally.Summary].
// The services of the whole operations come first.
func NewDraft(whole []protocol.Op, name Name, summary []Receipt) *Draft {
	n := len(whole) + len(summary)
	d := &Draft{make([]string, 0, n), make([]protocol.Replica, 0, n), make([]Instruction, 0, n)}
	for _, op := range whole {
		i := d.index(op.Service)
		d.instructions[i].Whole, d.instructions[i].Payload = true, op.Payload
	}
	for _, r := range summary {
		i := d.index(r.Service)
		in := &d.instructions[i]
		d.replicas[i], in.Name, in.Opening, in.Calls = r.Replica, name, r.Opening, r.Call
	}
	return d
}

func (d *Draft) index(service string) int {
	if i := slices.Index(d.services, service); i >= 0 {
		return i
	}
	d.services, d.replicas, d.instructions = append(d.services, service), append(d.replicas, 0), append(d.instructions, Instruction{})
	return len(d.services) - 1
}

// Services returns the transaction's services, in the order of its operations.
func (d *Draft) Services() []string { return d.services }

// Place gives the whole operations their slots, if they have any, and says whether their results are wanted.
func (d *Draft) Place(slots []shard.Slot, results bool) {
	for i, slot := range slots {
		d.instructions[i].Slot, d.instructions[i].NoResult = slot, !results
	}
}

// SetKey has the service that has reserved a key keep a record under it. The others keep a copy of the key, if they have room.
func (d *Draft) SetKey(service, key string, record Record) {
	i := d.index(service)
	for other, hash := 0, CopyOfKey(service, key); other < len(d.instructions); other++ {
		if in := &d.instructions[other]; other != i && in.room()+len(hash)+2 <= protocol.MaxPayloadBytes {
			in.KeyCopy = hash
		}
	}
	d.instructions[i].Key, d.instructions[i].Record = key, record.Encode()
}

// MakeLasting lets a repeat read its writes for as long as its key is kept.
func (d *Draft) MakeLasting() {
	for i := range d.instructions {
		d.instructions[i].Lasting = true
	}
}

// Operations returns what goes in a [protocol.Submit], or why the draft cannot be a transaction.
func (d *Draft) Operations() ([]protocol.Op, []protocol.Replica, error) {
	ops, room := make([]protocol.Op, len(d.services)), 0
	for i := range d.instructions {
		room += d.instructions[i].room()
	}
	payloads := make([]byte, 0, room)
	for i := range d.instructions {
		start := len(payloads)
		payloads = d.instructions[i].appendTo(payloads)
		ops[i] = protocol.Op{Service: d.services[i], Payload: slices.Clip(payloads[start:])}
		if len(ops[i].Payload) > protocol.MaxPayloadBytes {
			return nil, nil, fmt.Errorf("the payload for service %q, with any key and results that it is to keep, takes %d bytes, and the limit is %d",
				d.services[i], len(ops[i].Payload), protocol.MaxPayloadBytes)
		}
	}
	return ops, d.replicas, protocol.CheckOps(ops)
}
