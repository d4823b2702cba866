package stream

import (
	"fmt"
	"time"

	"github.com/keelwright/keelwright"
)

// A library may say that its process's own server has fallen behind. Payloads and steps pass no queue of that server's, so they would
// take the time that it needs to catch up. The process then gets only a few at once. It still gets those, since a server
// can stay behind for reasons of its own, with time to spare. See journal/overload-through-the-agent.md.
const (
	behindLife  = 500 * time.Millisecond
	behindLoans = 2
)

var errBehind = fmt.Errorf("%w: the application's server has fallen behind, so give it more processes", keelwright.ErrNoRoom)

func (c *connection) noteBehind(r *Request) *Error {
	c.behind.Store(new(time.Now()))
	c.reply(r, &Message{})
	return nil
}

// isSwamped reports whether a library is behind, and has as much work as it may then.
func (c *connection) isSwamped() bool {
	if said := c.behind.Load(); said == nil || time.Since(*said) > behindLife {
		return false
	}
	open := 0
	for _, l := range c.loans.Range {
		if l.(*loan).pushed {
			open++
		}
	}
	return open >= behindLoans
}
