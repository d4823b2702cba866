// Progress: a mistake in this file can only cost time.

package client

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Confine has new transactions begin only in some groups, or with none in any. It serves to measure a group by itself.
func (c *Client) Confine(groups []protocol.GroupID) { c.confined = groups }

// publishEpochs tells the owner where new transactions may begin, if that has changed.
func (c *Client) publishEpochs() {
	epochs := make([]protocol.Epoch, 0, 64)
	for _, id := range c.Online {
		if c.offers(id) {
			epochs = append(epochs, c.ContactOf(id).Notice.Epoch)
		}
	}
	if !slices.Equal(epochs, c.epochs) {
		c.epochs = slices.Clone(epochs)
		c.onEpochs(c.epochs)
	}
}

// offers reports whether an acceptor has an epoch for our new transactions.
func (c *Client) offers(id protocol.AcceptorID) bool {
	m := c.ContactOf(id)
	return m.Serving() && m.Notice.Epoch != protocol.Epoch{} && (len(c.confined) == 0 || slices.Contains(c.confined, id.Group()))
}
