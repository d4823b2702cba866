package client

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/wire"
)

// Transaction is described at the root package's.
type Transaction struct {
	submit protocol.Submit
	waits  *WaitStats // of the acceptor that it was begun at; nil if it was unmarshalled
	isTry  bool       // of a call that tries again, and waits for a pause itself

	// "Refused" promises that nothing will come of a transaction, which is certain only while a
	// single call has ever had it. So it moves only from fresh to held, and from there to refused
	// for good; any other use makes it shared, and a shared one is aborted rather than refused.
	custody atomic.Uint32
	refusal atomic.Pointer[error]

	results atomic.Pointer[protocol.Results] // that came with its commit
}

const (
	fresh uint32 = iota
	held
	shared
	refused
)

// ID returns the transaction's id.
func (t *Transaction) ID() api.ID { return t.submit.ID.Bytes() }

// Ops is described at the root package's.
func (t *Transaction) Ops() []api.Op { return opsOf(&t.submit) }

func opsOf(m *protocol.Submit) []api.Op {
	ops := make([]api.Op, len(m.Ops))
	for i, op := range m.Ops {
		if ops[i] = (api.Op{Service: op.Service, Payload: op.Payload}); m.Replicas != nil {
			in, _ := steps.DecodeInstruction(op.Payload) // one that is malformed has no payload
			ops[i].Payload = in.Payload
		}
	}
	return ops
}

// share gives up sole custody. If the transaction was refused, it returns that error instead.
func (t *Transaction) share() error {
	for {
		switch was := t.custody.Load(); {
		case was == refused:
			return *t.refusal.Load()
		case t.custody.CompareAndSwap(was, shared):
			return nil
		}
	}
}

// refuse makes a refusal final, unless somebody else has had the transaction meanwhile.
func (t *Transaction) refuse(err error) bool {
	t.refusal.Store(&err)
	return t.custody.CompareAndSwap(held, refused)
}

// MarshalBinary is described at the root package's.
func (t *Transaction) MarshalBinary() ([]byte, error) {
	if err := t.share(); err != nil {
		return nil, err
	}
	var e wire.Encoder
	e.AddRecord(t.submit)
	return e.Finish(nil), nil
}

// UnmarshalBinary is the inverse of [Transaction.MarshalBinary].
func (t *Transaction) UnmarshalBinary(data []byte) error {
	var m protocol.Submit
	err := new(wire.Decoder).Decode(append([]byte(nil), data...), func(decoded protocol.Message) {
		m, _ = decoded.(protocol.Submit)
	})
	if errors.Is(err, wire.ErrVersion) {
		return fmt.Errorf("%w: these bytes are not a transaction that this release can read: %w", api.ErrInvalid, err)
	}
	if err != nil || protocol.CheckOps(m.Ops) != nil || m.Roster().ID(m.ID.Epoch) != m.ID {
		return fmt.Errorf("%w: these bytes are not an intact transaction", api.ErrInvalid)
	}
	t.submit = m
	t.custody.Store(shared)
	return nil
}

// copyOps checks operations, and copies them so that the caller cannot change what the id certifies.
func copyOps(ops []api.Op) ([]protocol.Op, error) {
	own, size := make([]protocol.Op, len(ops)), 0
	for i, op := range ops {
		if err := pki.CheckServiceName(op.Service); err != nil {
			return nil, fmt.Errorf("%w: %w", api.ErrInvalid, err)
		}
		own[i], size = protocol.Op{Service: op.Service, Payload: op.Payload}, size+len(op.Payload)
		if op.By != "" { // two operations for one service are refused, even if their keys are in different shards for now
			own[i].Service = shard.Service(op.Service)
		}
	}
	if err := protocol.CheckOps(own); err != nil {
		return nil, fmt.Errorf("%w: %w", api.ErrInvalid, err)
	}
	payloads := make([]byte, 0, size)
	for i := range own {
		payloads = append(payloads, own[i].Payload...)
		own[i].Payload = payloads[len(payloads)-len(own[i].Payload):]
	}
	return own, nil
}
