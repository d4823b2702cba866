// Safety: a mistake in this file can give a wrong answer.

package reserve

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// An outbox orders events by the numbers that they take when they are inserted. Here that is on the commit, after the client has
// been told, so the next transaction's event could be inserted first. A part that adds an event therefore also locks its topic and key.

const (
	outboxTable = "keelwright_outbox"
	// outboxInsert is in each statement that package outbox gives for PostgreSQL.
	outboxInsert = "INSERT INTO " + outboxTable + " (id, topic, event_key, payload) VALUES ($1, $2, $3, $4)"
)

// eventArgs has the places of an event's topic and key among the arguments of a use.
type eventArgs struct{ topic, key int }

// eventIn returns nil unless some [Rows] are events that can have a key.
func (r *Rows) eventIn(t *table) *eventArgs {
	at := eventArgs{slices.Index(r.Columns, "topic"), slices.Index(r.Columns, "event_key")}
	if t.name[strings.LastIndex(t.name, ".")+1:] != outboxTable || at.topic < 0 || at.key < 0 {
		return nil
	}
	return &at
}

// event returns nil unless a commit adds an event. It fails if the topic and key cannot be told.
func (c *Custom) event() (*eventArgs, error) {
	switch rest := strings.Replace(c.Confirm, outboxInsert, "", 1); {
	case insertsEvent.MatchString(rest):
		return nil, fmt.Errorf("the Confirm of %q inserts into %s in a way of its own, so its events could be published out of order: "+
			"use the statement that the outbox gives, or declare that table as Rows", c.Name, outboxTable)
	case rest != c.Confirm:
		return &eventArgs{topic: 1, key: 2}, nil
	}
	return nil, nil
}

var insertsEvent = regexp.MustCompile(`(?i)\bINTO\s+(\S+\.)?"?` + outboxTable + `\b`)

// lockEvent is given the values of a use that adds an event. One without a key has no order to keep.
func (h *Hold) lockEvent(at *eventArgs, values []any) {
	name := "\x00event" // which is unlike an application's names
	for _, i := range []int{at.topic, at.key} {
		var text string
		switch v := reflect.ValueOf(values[i]); {
		case v.Kind() == reflect.String:
			text = v.String()
		case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
			text = string(v.Bytes())
		default:
			h.fail(fmt.Errorf("an event's topic and key must be strings or bytes, and one is a %T", values[i]))
		}
		if text == "" {
			return
		}
		name += " " + text
	}
	h.Lock(name)
}
