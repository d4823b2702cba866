package server

import "github.com/keelwright/keelwright/internal/protocol"

// An input is a message, or else news of a session, or else its queue's next vote.
type input struct {
	from    protocol.Peer
	message protocol.Message
	news    func(now protocol.Time)
}

// An output with no message is its queue's next prepare.
type output struct {
	to      protocol.Peer
	message protocol.Message
}

// A queue is passed between a shard and the state machine, and is then filled again. Every part of a transaction has a
// prepare and a vote, so those are kept by value, and make no garbage.
type queue[Item, Value any] struct {
	items  []Item
	values []Value
}

type (
	inputQueue  = queue[input, protocol.Vote]
	outputQueue = queue[output, protocol.Prepare]
)

func (q *queue[Item, Value]) len() int { return len(q.items) }

func (q *queue[Item, Value]) add(item Item) { q.items = append(q.items, item) }

func (q *queue[Item, Value]) addValue(item Item, value Value) {
	q.items, q.values = append(q.items, item), append(q.values, value)
}

// take adds all that another queue has, and empties that.
func (q *queue[Item, Value]) take(from *queue[Item, Value]) {
	if q.len() == 0 {
		*q, *from = *from, *q
		return
	}
	q.items, q.values = append(q.items, from.items...), append(q.values, from.values...)
	from.empty()
}

func (q *queue[Item, Value]) empty() { q.items, q.values = emptied(q.items), emptied(q.values) }

func emptied[T any](items []T) []T {
	clear(items)
	return items[:0]
}
