// Progress: a mistake in this file can only cost time.

package client

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
)

// Confine has new transactions begin only in some groups, or with none in any. It serves to measure a group by itself.
func (c *Client) Confine(groups []protocol.GroupID) { c.confined = groups }

// publishEpochs tells the owner where new transactions may begin, if that has changed. It also does when acceptors begin to
// serve and have no epoch yet, since that is worth a new wait.
func (c *Client) publishEpochs() {
	epochs, served := make([]protocol.Epoch, 0, 64), false
	for _, id := range c.Online {
		m := c.ContactOf(id)
		if served = served || m.Serving(); c.offers(id) && !(c.isFull(id) && c.roomIn(id.Group())) {
			epochs = append(epochs, m.Notice.Epoch)
		}
	}
	if !slices.Equal(epochs, c.epochs) || served && !c.served && len(epochs) == 0 {
		c.epochs = slices.Clone(epochs)
		for _, w := range c.windows {
			w.offered = false
		}
		for _, epoch := range epochs {
			c.windowOf(epoch.Series.Group()).offered = true
		}
		c.onEpochs(c.epochs)
	}
	c.served = served
}

// offers reports whether an acceptor has an epoch for our new transactions.
func (c *Client) offers(id protocol.AcceptorID) bool {
	m := c.ContactOf(id)
	return m.Serving() && m.Notice.Epoch != protocol.Epoch{} && (len(c.confined) == 0 || slices.Contains(c.confined, id.Group()))
}

// noteFull follows a member's refusal for lack of room. New work still begins there, since to spread it would cost the
// services their batches; see journal/coordinators-in-a-crowd.md. Only what is refused goes elsewhere.
func (c *Client) noteFull(id protocol.AcceptorID, retryAfter time.Duration) {
	c.ContactOf(id).FullUntil = c.Now + min(max(retryAfter, flow.RetryAfterPause), flow.OutageAfter)
}

func (c *Client) isFull(id protocol.AcceptorID) bool { return c.Now < c.ContactOf(id).FullUntil }

// passOn gives a refused transaction one more try, and reports whether it has. To try every member would multiply the
// load. So it goes to the next that has not refused of late, or else to the very next, unless the machines are swamped.
func (c *Client) passOn(e *request, from protocol.AcceptorID) bool {
	series, skipped := e.submit.ID.Epoch.Series, e.Tried
	next := c.Next(series, skipped)
	if next == routing.Nobody || e.Tried.Count() != 1 {
		return false
	}
	for ; next != routing.Nobody && c.isFull(next); next = c.Next(series, skipped) {
		skipped.Add(next.Member())
	}
	if next != routing.Nobody {
		e.Tried = skipped
	} else if c.Swamped(from) {
		return false
	}
	c.dispatch(e)
	return true
}

func (c *Client) roomIn(g protocol.GroupID) bool {
	return slices.ContainsFunc(c.Online, func(id protocol.AcceptorID) bool { return id.Group() == g && c.offers(id) && !c.isFull(id) })
}
