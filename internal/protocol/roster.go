package protocol

import (
	"crypto/sha256"
	"encoding/binary"
)

// A Roster names a transaction's participants, in a form that anybody can check against its id.
// Each participant keeps it with its part, so that any one of them can tell an acceptor who the
// others are, and none can lie about that.
//
//	roster  digest of the nonce and payloads(16) name...
//	name    length(uvarint) byte...
type Roster []byte

// MaxRosterBytes is the size of the longest roster.
const MaxRosterBytes = len(Digest{}) + MaxServices*(1+MaxNameBytes)

// Roster returns the roster of a transaction.
func (m *Submit) Roster() Roster {
	size := len(Digest{})
	for _, op := range m.Ops {
		size += 1 + len(op.Service)
	}
	return appendRoster(make([]byte, 0, size), m.Nonce, m.Ops)
}

func appendRoster(r []byte, nonce Nonce, ops []Op) Roster {
	b := append(make([]byte, 0, 1024), nonce[:]...)
	for _, op := range ops {
		b = append(binary.AppendUvarint(b, uint64(len(op.Payload))), op.Payload...)
	}
	sum := sha256.Sum256(b)
	r = append(r, sum[:len(Digest{})]...)
	for _, op := range ops {
		r = append(binary.AppendUvarint(r, uint64(len(op.Service))), op.Service...)
	}
	return r
}

// ID returns the id that a transaction with this roster has in an epoch.
func (r Roster) ID(epoch Epoch) ID {
	head := ID{Epoch: epoch}.Bytes()
	sum := sha256.Sum256(append(append(make([]byte, 0, 256), head[:len(head)-len(Digest{})]...), r...))
	return ID{epoch, Digest(sum[:len(Digest{})])}
}

// Mint computes the ID of a transaction. Every coordinator checks it, so all of them agree on
// who the participants are without the paper's registrar.
func Mint(epoch Epoch, nonce Nonce, ops []Op) ID {
	return appendRoster(make([]byte, 0, 256), nonce, ops).ID(epoch)
}

// Services returns the participants of a transaction, or nil if this is not its roster.
func (r Roster) Services(id ID) (names []string) {
	if len(r) <= len(Digest{}) || r.ID(id.Epoch) != id {
		return nil
	}
	for rest := r[len(Digest{}):]; len(rest) > 0; {
		n := int(rest[0])
		if n > MaxNameBytes || n >= len(rest) || len(names) == MaxServices {
			return nil
		}
		names, rest = append(names, string(rest[1:1+n])), rest[1+n:]
	}
	return names
}

// A rosterCache keeps the latest rosters that it is given: between one and two times MaxSubmissions.
type rosterCache struct{ newer, older map[ID]Roster }

func (c *rosterCache) add(id ID, r Roster) {
	if c.newer == nil || len(c.newer) >= MaxSubmissions {
		c.newer, c.older = map[ID]Roster{}, c.newer
	}
	c.newer[id] = r
}

func (c *rosterCache) find(id ID) Roster {
	if r, ok := c.newer[id]; ok {
		return r
	}
	return c.older[id]
}
