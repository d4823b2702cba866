// Package natspub publishes an outbox's events to NATS JetStream.
package natspub

import (
	"context"
	"errors"
	"fmt"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/outbox/brokers/internal/approval"
)

// A Durability says why an event that JetStream has acknowledged is safe, so that the relay may delete it.
// There is no default. As it is shipped, JetStream syncs every two minutes, and it shows that setting only
// to the system account. See journal/durable-events.md.
type Durability int

const (
	// ServersSyncAlways is your word that every server has "sync_interval: always" in its jetstream block.
	// An event then survives a power cut at all of them.
	ServersSyncAlways Durability = iota + 1

	// Replicated requires a stream with at least three replicas, and saves the wait for their disks. An event
	// can be lost if a server loses power before it has synced and the other servers with the event fail too.
	// Choose it only if the servers are in different zones, and you accept that.
	Replicated
)

// New returns a publisher that uses an event's topic as the subject, which a stream must cover. The
// event's id is the Nats-Msg-Id header, so the stream drops a repeat that comes within its window for
// duplicates, two minutes by default. The key orders the events, and is not sent.
//
// The publisher sends nothing to a stream whose configuration falls short of the given durability.
//
// A stream needs file storage, the default persist mode and acknowledgements, and may not drop a subject's older events
// for its newer ones. One with interest retention gets only the subjects that a lasting consumer wants,
// which takes the right to $JS.API.CONSUMER.LIST.*. In nats-server 2.10 and 2.11, a
// replicated stream that has refused an event goes on refusing it until its window for duplicates has passed. The
// publisher is tested against 2.10 and 2.14.
func New(js jetstream.JetStream, durability Durability) outbox.Publisher {
	durable := approval.Cache{Check: func(ctx context.Context, subject string) error {
		name, err := js.StreamNameBySubject(ctx, subject)
		if err != nil {
			return fmt.Errorf("asking which stream has the subject: %w", err)
		}
		stream, err := js.Stream(ctx, name)
		if err != nil {
			return fmt.Errorf("asking how the stream %s is configured: %w", name, err)
		}
		if err := durability.check(stream.CachedInfo().Config); err != nil {
			return err
		}
		return checkInterest(ctx, stream, subject)
	}}
	return func(ctx context.Context, e outbox.Event) error {
		if err := durable.Require(ctx, e.Topic); err != nil {
			return err
		}
		ack, err := js.PublishMsg(ctx, &nats.Msg{Subject: e.Topic, Data: e.Payload}, jetstream.WithMsgID(e.ID))
		// nats-server 2.10 notes an id before it stores the message, and calls a repeat a duplicate even if it never did.
		if err == nil && ack.Sequence == 0 {
			return fmt.Errorf("the stream %s has seen the event's id, but names no stored message: "+
				"the event may have to wait until the stream's window for duplicates has passed", ack.Stream)
		}
		return err
	}
}

func (d Durability) check(stream jetstream.StreamConfig) error {
	var remedy string
	switch {
	case d != ServersSyncAlways && d != Replicated:
		return errors.New("nothing was sent: give natspub.New either natspub.ServersSyncAlways or natspub.Replicated")
	case stream.NoAck:
		return fmt.Errorf("nothing was sent, since the stream %s never says that it has stored an event: make it without no_ack", stream.Name)
	case stream.Storage != jetstream.FileStorage:
		remedy = "make it with file storage"
	case stream.PersistMode != jetstream.DefaultPersistMode:
		remedy = "make it with the default persist mode"
	case stream.MaxMsgsPerSubject > 0 && !stream.DiscardNewPerSubject: // events of all keys share a subject
		remedy = "make it without max_msgs_per_subject, or with discard_new_per_subject"
	case d == Replicated && stream.Replicas < 3:
		remedy = "give it at least three replicas"
	default:
		return nil
	}
	return fmt.Errorf("nothing was sent, since the stream %s could lose an event that it has acknowledged: %s", stream.Name, remedy)
}
