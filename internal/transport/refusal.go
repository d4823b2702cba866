package transport

import (
	"fmt"
	"time"
)

// A refusal is why one end will not have a session. It follows the header of the goodbye.
type refusal string

const maxRefusalBytes = 512

func (r refusal) Error() string { return string(r) }

// Refuse is like Close, but the peer is told why, and the dialer waits a while before it dials again.
func (e *Endpoint) Refuse(p Peer, why error) {
	if s, text := e.byPeer.Get(p), why.Error(); s != nil {
		e.end(s, refusal(text[:min(len(text), maxRefusalBytes)]))
	}
}

// Refusals has an error for each dial that has no session because its last was refused.
func (e *Endpoint) Refusals() (all []error) {
	for _, d := range e.dials {
		if d.session == nil && d.refusal != "" {
			all = append(all, fmt.Errorf("%s refused the session: %w", d.serverName, d.refusal))
		}
	}
	return all
}

// rejectedAfter is how many handshakes in a row must fail before a restart of the listener no longer explains it.
const rejectedAfter = 4

// Rejections is [Endpoint.Refusals], and also has an error for each dial whose listener answers, and yet whose
// handshakes keep failing, as they do if either end does not trust the other.
func (e *Endpoint) Rejections() []error {
	all := e.Refusals()
	for _, d := range e.dials {
		if d.session == nil && d.refusal == "" && d.failures >= rejectedAfter && d.failure != errHandshakeTimeout {
			all = append(all, fmt.Errorf("no session can be made with %s, so the profile may be revoked, expired or another cluster's: %w", d.serverName, d.failure))
		}
	}
	return all
}

// noteRefusal follows the end of each of a dial's sessions.
func (d *dial) noteRefusal(now time.Duration, r refusal) {
	if r != "" && r != d.refusal {
		d.e.cfg.Logger.Error("the session was refused; still trying", "name", d.serverName, "address", d.addr, "error", r)
	}
	if d.refusal = r; r != "" {
		d.retryAt = now + refusedGap
	}
}
