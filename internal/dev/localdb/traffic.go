package localdb

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
)

// Traffic is what has passed through a [Proxy], on all of its connections. It leaves out the renewals of a PostgreSQL store's lease.
// Those go by the clock, at most ten times a second, so on a slow machine every part would seem to have one.
type Traffic struct {
	RoundTrips int // the times that a client has sent something after it last heard from the server
	Statements int // that PostgreSQL has completed or failed; MariaDB counts its own, as Questions
}

// Since returns what has passed since an earlier reading.
func (t Traffic) Since(earlier Traffic) Traffic {
	return Traffic{t.RoundTrips - earlier.RoundTrips, t.Statements - earlier.Statements}
}

// Traffic reads the proxy's counts.
func (p *Proxy) Traffic() Traffic {
	return Traffic{int(p.roundTrips.Load()), int(p.statements.Load())}
}

// A meter counts one connection's traffic. It is written what the server says, before the client hears that.
type meter struct {
	proxy   *Proxy
	waiting atomic.Bool // the client has spoken last
	ignored atomic.Bool // what it said
	unread  []byte      // the start of a message of PostgreSQL's
}

func (m *meter) sent(b []byte) {
	m.ignored.Store(bytes.Contains(b, []byte("keelwright: is this the primary?")))
	if !m.waiting.Swap(true) && !m.ignored.Load() {
		m.proxy.roundTrips.Add(1)
	}
}

func (m *meter) Write(b []byte) (int, error) {
	if m.waiting.Store(false); m.proxy.Kind != Postgres {
		return len(b), nil
	}
	// A message is a letter, a length that includes itself, and the rest. The refusal of TLS is a letter alone.
	if m.unread == nil && string(b) == "N" {
		return len(b), nil
	}
	for m.unread = append(m.unread, b...); len(m.unread) >= 5; {
		size := 1 + int(binary.BigEndian.Uint32(m.unread[1:]))
		if len(m.unread) < size {
			break
		}
		if (m.unread[0] == 'C' || m.unread[0] == 'E') && !m.ignored.Load() { // CommandComplete or ErrorResponse
			m.proxy.statements.Add(1)
		}
		m.unread = m.unread[size:]
	}
	return len(b), nil
}
