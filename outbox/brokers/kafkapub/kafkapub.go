// Package kafkapub publishes an outbox's events to a broker that speaks Kafka's protocol.
package kafkapub

import (
	"context"
	"errors"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/singleflight"

	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/outbox/brokers/internal/approval"
)

// IDHeader is the header that has an event's id. Kafka keeps a repeat that comes from another
// producer, as one does after a relay has crashed, so a consumer drops repeats by this.
const IDHeader = "Keelwright-Event-Id"

// New returns a publisher. It sends nothing to a topic whose configuration falls short of the given durability,
// or with a client that does not wait for all in-sync replicas. The client needs the right to DescribeConfigs on its topics.
func New(client *kgo.Client, durability Durability) outbox.Publisher {
	durable := approval.Cache{Check: func(ctx context.Context, topic string) error { return durability.check(ctx, client, topic) }}
	// Once the client has sent a record, it waits for the answer whatever the context says. The relay's next
	// try joins that wait, so a silent broker does not fill the client with copies.
	var sending singleflight.Group
	var alone sync.Mutex
	return func(ctx context.Context, e outbox.Event) error {
		if e.ID == "" { // two such events would be taken for one
			return errors.New("nothing was sent, since the event has no ID: add it to an outbox, and let the relay publish it")
		}
		if err := durable.Require(ctx, e.Topic); err != nil {
			return err
		}
		record := kgo.Record{Topic: e.Topic, Value: e.Payload, Headers: []kgo.RecordHeader{{Key: IDHeader, Value: []byte(e.ID)}}}
		if e.Key != "" { // an empty key would send every such event to one partition
			record.Key = []byte(e.Key)
		}
		return approval.Await(ctx, &sending, e.ID, func() error {
			stored, err := client.ProduceSync(ctx, new(record)).First()
			// The broker refuses a whole batch for its size, or for one record, and the client does not split it.
			if errors.Is(err, kerr.MessageTooLarge) || errors.Is(err, kerr.RecordListTooLarge) || errors.Is(err, kerr.InvalidRecord) {
				alone.Lock()
				defer alone.Unlock()
				stored, err = client.ProduceSync(ctx, new(record)).First()
			}
			if err == nil && stored.Offset < 0 { // the client takes DUPLICATE_SEQUENCE_NUMBER for a success
				return errors.New("the broker's answer names no stored record, so the event must be sent again")
			}
			return err
		})
	}
}
