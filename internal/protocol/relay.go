package protocol

import (
	"slices"
	"time"
)

// A Replica names one run of one of a service's processes, or of a client's. Zero stands for any of them.
type Replica uint64

// Between clients, acceptors and participants.
type (
	// Introduce tells an acceptor which replica is at the other end of a session.
	Introduce struct{ Replica Replica }

	// Welcome answers an Introduce.
	Welcome struct{ Retention time.Duration }

	// Request is a client's call of a service. It may be dropped, so the client repeats it.
	Request struct {
		Tag      uint64 // comes back in the Response
		Service  string
		Replica  Replica
		Affinity uint16 // requests for any replica go to the same one if they agree in this
		Body     []byte
		Span     *Span

		// Filled in by the acceptor.
		Client string // the holder of the sender's credential
		From   Peer
	}

	// Response answers a Request. One from the acceptor itself has a Why in place of a Body.
	Response struct {
		Tag     uint64
		Service string
		To      Peer // the request's From
		Body    []byte
		Why     *Why
	}
)

// OperatorsQuestion begins the body of the only [Request] that an admin may send at any time. A service runs no handler for it.
const OperatorsQuestion = 0x40

// IsOperators reports whether a request is one of those.
func (m *Request) IsOperators() bool { return len(m.Body) > 0 && m.Body[0] == OperatorsQuestion }

// HoldsLocks reports whether some service already holds work for the transaction.
func (m *Submit) HoldsLocks() bool {
	return slices.ContainsFunc(m.Replicas, func(r Replica) bool { return r != 0 })
}

// HoldsLocksAt reports whether a given service does.
func (m *Submit) HoldsLocksAt(service string) bool {
	for i, r := range m.Replicas {
		if r != 0 && m.Ops[i].Service == service {
			return true
		}
	}
	return false
}

// ResultFor returns the vote's result, unless that is another client's. Whoever has a copy of a transaction can
// submit it too, and its coordinator then hears the same vote.
func (v *Vote) ResultFor(client string) string {
	if v.Client != "" && v.Client != client {
		return ""
	}
	return v.Result
}

// Results holds the Result of each service's Vote, in the order of the transaction's operations.
type Results struct{ Values []string }

// MaxVoteResultBytes bounds the result in a vote. The client asks the service for a longer one.
const MaxVoteResultBytes = 512

// MaxBodyBytes leaves a request or a response room for a full payload.
const MaxBodyBytes = MaxPayloadBytes + 1<<10

func (Introduce) message() {}
func (Welcome) message()   {}
func (Request) message()   {}
func (Response) message()  {}
