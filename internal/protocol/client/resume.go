// Progress: a mistake in this file can only cost time.

package client

import "github.com/keelwright/keelwright/internal/protocol"

// A caller with a short deadline gives up and calls again, over and over. Each call goes to the same
// first choice of acceptor, and none lasts long enough to ask another. If that acceptor seems well but
// cannot decide, the caller would never be answered. So a call carries on where the last one left off.

// askingProgress is how far the calls for one transaction have got in waiting, and in asking around.
type askingProgress struct {
	began, ended protocol.Time // of the wait for a submission; 0 for a lookup
	bypassed     bool

	sent    bool
	asked   protocol.Members
	askedAt protocol.Time
	roster  protocol.Roster // so that a lookup which follows need not rely on the first service alone
}

func (c *Client) abandon(e *request) {
	p := askingProgress{sent: e.Tried != 0 || e.resumes, asked: e.Asked, askedAt: e.AskedAt, roster: c.ask(e).Roster}
	if len(e.submit.Ops) > 0 {
		p.began, p.ended, p.bypassed = e.began, c.Now, e.bypassed
	}
	c.abandoned.add(e.submit.ID, p)
}

// resume follows the start of a request. Its wait in line and its vote deadline count from the first of the calls.
func (e *request) resume(p askingProgress) {
	if p.sent {
		e.resumes, e.Asked, e.AskedAt, e.roster = true, p.asked, p.askedAt, p.roster
	}
	if e.submit.Again && p.ended != 0 && e.began-p.ended < sameWait {
		e.began, e.bypassed = p.began, p.bypassed
	}
}

// abandoned remembers that for the latest calls that were given up on: between one and two times
// MaxSubmissions of them.
type abandoned struct {
	newer, older map[protocol.ID]askingProgress
}

func (a *abandoned) add(id protocol.ID, p askingProgress) {
	if a.newer == nil || len(a.newer) >= MaxSubmissions {
		a.newer, a.older = map[protocol.ID]askingProgress{}, a.newer
	}
	a.newer[id] = p
}

func (a *abandoned) find(id protocol.ID) (askingProgress, bool) {
	if p, ok := a.newer[id]; ok {
		return p, true
	}
	p, ok := a.older[id]
	return p, ok
}
