// Package natspub publishes an outbox's events to NATS JetStream.
package natspub

import (
	"context"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/keelwright/keelwright/outbox"
)

// New returns a publisher that uses an event's topic as the subject, which a stream must cover. The
// event's id is the Nats-Msg-Id header, so the stream drops a repeat that comes within its window for
// duplicates, two minutes by default. The key orders the events, and is not sent.
func New(js jetstream.Publisher) outbox.Publisher {
	return func(ctx context.Context, e outbox.Event) error {
		_, err := js.PublishMsg(ctx, &nats.Msg{Subject: e.Topic, Data: e.Payload}, jetstream.WithMsgID(e.ID))
		return err
	}
}
