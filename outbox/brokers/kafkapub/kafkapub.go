// Package kafkapub publishes an outbox's events to a broker that speaks Kafka's protocol.
package kafkapub

import (
	"context"
	"errors"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelwright/keelwright/outbox"
)

// IDHeader is the header that has an event's id. Kafka keeps a repeat that comes from another
// producer, as one does after a relay has crashed, so a consumer drops repeats by this.
const IDHeader = "Keelwright-Event-Id"

// New returns a publisher. The client must wait for all in-sync replicas, as it does by default.
// With any other, the publisher fails, since the relay would delete events that may yet be lost.
func New(client *kgo.Client) outbox.Publisher {
	return func(ctx context.Context, e outbox.Event) error {
		if client.OptValue(kgo.RequiredAcks) != kgo.AllISRAcks() {
			return errors.New("the Kafka client does not wait for all in-sync replicas: make it with kgo.RequiredAcks(kgo.AllISRAcks())")
		}
		record := &kgo.Record{Topic: e.Topic, Value: e.Payload, Headers: []kgo.RecordHeader{{Key: IDHeader, Value: []byte(e.ID)}}}
		if e.Key != "" { // an empty key would send every such event to one partition
			record.Key = []byte(e.Key)
		}
		return client.ProduceSync(ctx, record).FirstErr()
	}
}
