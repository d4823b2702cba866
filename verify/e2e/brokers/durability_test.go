package brokers_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	natsserver "github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/outbox/brokers/kafkapub"
	"github.com/keelwright/keelwright/outbox/brokers/natspub"
)

func startNATS(t *testing.T) (url string) {
	server := must(natsserver.NewServer(&natsserver.Options{Host: "127.0.0.1", Port: -1, JetStream: true, SyncAlways: true, StoreDir: t.TempDir(), NoSigs: true}))
	server.Start()
	t.Cleanup(server.Shutdown)
	if !server.ReadyForConnections(30 * time.Second) {
		t.Fatal("NATS did not start")
	}
	return server.ClientURL()
}

type settings = map[string]string

var flushed = settings{"flush.messages": "1"}

// startKafka reports Apache Kafka's defaults for its topic, but for the given changes. kfake itself knows only some of them.
func startKafka(t *testing.T, brokers int, changes settings, opts ...kfake.Opt) *kfake.Cluster {
	reported := settings{"flush.messages": "9223372036854775807", "min.insync.replicas": "1", "unclean.leader.election.enable": "false",
		"cleanup.policy": "delete"}
	maps.Copy(reported, changes)
	cluster := must(kfake.NewCluster(append(opts, kfake.NumBrokers(brokers), kfake.SeedTopics(3, topic))...))
	t.Cleanup(cluster.Close)
	cluster.ControlKey(kmsg.DescribeConfigs.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		cluster.KeepControl()
		asked := request.(*kmsg.DescribeConfigsRequest).Resources[0]
		resource := kmsg.DescribeConfigsResponseResource{ResourceType: asked.ResourceType, ResourceName: asked.ResourceName}
		for _, name := range asked.ConfigNames {
			if value := reported[name]; value != "" {
				resource.Configs = append(resource.Configs, kmsg.DescribeConfigsResponseResourceConfig{Name: name, Value: &value})
			}
		}
		response := request.ResponseKind().(*kmsg.DescribeConfigsResponse)
		response.Resources = append(response.Resources, resource)
		return response, nil, true
	})
	return cluster
}

// sentOrRefused checks that an event was stored, or else that it was not, and that the error names the remedy.
func sentOrRefused(t *testing.T, err error, stored int64, remedy string) {
	t.Helper()
	if remedy == "" && (err != nil || stored != 1) {
		t.Errorf("the publisher returned %v, and the broker has %d events; want the event stored", err, stored)
	} else if remedy != "" && (err == nil || !strings.Contains(err.Error(), remedy) || stored != 0) {
		t.Errorf("the publisher returned %v, and the broker has %d events; want a refusal that says %q", err, stored, remedy)
	}
}

func TestNoEventGoesToAStreamThatCouldLoseIt(t *testing.T) {
	t.Parallel()
	conn := must(nats.Connect(startNATS(t)))
	defer conn.Close()
	js := must(jetstream.New(conn))
	for name, c := range map[string]struct {
		stream     jetstream.StreamConfig
		durability natspub.Durability
		remedy     string
	}{
		"synced":    {durability: natspub.ServersSyncAlways},
		"unchosen":  {remedy: "either"},
		"lone":      {durability: natspub.Replicated, remedy: "three replicas"},
		"in-memory": {jetstream.StreamConfig{Storage: jetstream.MemoryStorage}, natspub.ServersSyncAlways, "file storage"},
		"async":     {jetstream.StreamConfig{PersistMode: jetstream.AsyncPersistMode}, natspub.ServersSyncAlways, "persist mode"},
		"silent":    {jetstream.StreamConfig{NoAck: true}, natspub.ServersSyncAlways, "no_ack"},
		"compacted": {jetstream.StreamConfig{MaxMsgsPerSubject: 1}, natspub.ServersSyncAlways, "max_msgs_per_subject"},
		"bounded":   {stream: jetstream.StreamConfig{MaxMsgsPerSubject: 1, Discard: jetstream.DiscardNew, DiscardNewPerSubject: true}, durability: natspub.ServersSyncAlways},
		"queue":     {stream: jetstream.StreamConfig{Retention: jetstream.WorkQueuePolicy}, durability: natspub.ServersSyncAlways},
	} {
		t.Run(name, func(t *testing.T) {
			c.stream.Name = name
			stream := must(js.CreateStream(t.Context(), c.stream))
			err := natspub.New(js, c.durability)(t.Context(), outbox.Event{ID: "1", Topic: name})
			sentOrRefused(t, err, int64(must(stream.Info(t.Context())).State.Msgs), c.remedy)
		})
	}
}

// Such a stream acknowledges an event that no consumer wants, and drops it.
func TestAStreamWithInterestRetentionGetsOnlyWhatAConsumerWants(t *testing.T) {
	t.Parallel()
	conn := must(nats.Connect(startNATS(t)))
	defer conn.Close()
	js := must(jetstream.New(conn))
	for name, c := range map[string]struct {
		consumer *jetstream.ConsumerConfig
		remedy   string
	}{
		"none":    {nil, "consumer"},
		"other":   {&jetstream.ConsumerConfig{FilterSubject: "other.paid.*"}, "consumer"},
		"shorter": {&jetstream.ConsumerConfig{FilterSubject: "shorter.*"}, "consumer"},
		"longer":  {&jetstream.ConsumerConfig{FilterSubject: "longer.booked.eu.>"}, "consumer"},
		"all":     {&jetstream.ConsumerConfig{}, ""},
		"star":    {&jetstream.ConsumerConfig{FilterSubject: "star.*.eu"}, ""},
		"several": {&jetstream.ConsumerConfig{FilterSubjects: []string{"several.paid", "several.booked.>"}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			stream := must(js.CreateStream(t.Context(), jetstream.StreamConfig{Name: name, Subjects: []string{name + ".>"}, Retention: jetstream.InterestPolicy}))
			if c.consumer != nil {
				c.consumer.Durable = "reader"
				must(stream.CreateConsumer(t.Context(), *c.consumer))
			}
			err := natspub.New(js, natspub.ServersSyncAlways)(t.Context(), outbox.Event{ID: "1", Topic: name + ".booked.eu"})
			sentOrRefused(t, err, int64(must(stream.Info(t.Context())).State.Msgs), c.remedy)
		})
	}
}

// The server deletes such a consumer by itself, and with it the events that only it wanted.
func TestAConsumerThatOnlyLooksAtAStreamGetsItNoEvents(t *testing.T) {
	t.Parallel()
	conn := must(nats.Connect(startNATS(t)))
	defer conn.Close()
	js := must(jetstream.New(conn))
	for name, c := range map[string]struct {
		consumer jetstream.ConsumerConfig
		remedy   string
	}{
		"ephemeral": {jetstream.ConsumerConfig{}, "durable consumer"},
		"named":     {jetstream.ConsumerConfig{Name: "look"}, "durable consumer"},
		"expiring":  {jetstream.ConsumerConfig{Durable: "look", InactiveThreshold: time.Hour}, "inactive_threshold"},
		"in-memory": {jetstream.ConsumerConfig{Durable: "look", MemoryStorage: true}, "mem_storage"},
		"control":   {jetstream.ConsumerConfig{Durable: "reader"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			stream := must(js.CreateStream(t.Context(), jetstream.StreamConfig{Name: name, Retention: jetstream.InterestPolicy}))
			must(stream.CreateConsumer(t.Context(), c.consumer))
			err := natspub.New(js, natspub.ServersSyncAlways)(t.Context(), outbox.Event{ID: "1", Topic: name})
			sentOrRefused(t, err, int64(must(stream.Info(t.Context())).State.Msgs), c.remedy)
		})
	}
}

// The server asks who wants an event after it has transformed the subject.
func TestAnAcknowledgedEventIsStoredInAStreamThatTransformsSubjects(t *testing.T) {
	t.Parallel()
	for filter, remedy := range map[string]string{"": "", "booked": "no filter", "eu.booked": "no filter"} {
		t.Run("filter="+filter, func(t *testing.T) {
			conn := must(nats.Connect(startNATS(t)))
			defer conn.Close()
			js := must(jetstream.New(conn))
			stream := must(js.CreateStream(t.Context(), jetstream.StreamConfig{
				Name: "bookings", Subjects: []string{"booked"}, Retention: jetstream.InterestPolicy,
				SubjectTransform: &jetstream.SubjectTransformConfig{Source: "booked", Destination: "eu.booked"},
			}))
			must(stream.CreateConsumer(t.Context(), jetstream.ConsumerConfig{Durable: "mail", FilterSubject: filter}))
			err := natspub.New(js, natspub.ServersSyncAlways)(t.Context(), outbox.Event{ID: "1", Topic: "booked"})
			sentOrRefused(t, err, int64(must(stream.Info(t.Context())).State.Msgs), remedy)
		})
	}
}

// forgetfulStream answers as nats-server 2.10 answers the repeat of a message that it has seen and not stored.
type forgetfulStream struct{ jetstream.JetStream }

func (forgetfulStream) PublishMsg(context.Context, *nats.Msg, ...jetstream.PublishOpt) (*jetstream.PubAck, error) {
	return &jetstream.PubAck{Stream: topic, Duplicate: true}, nil
}

func TestOnlyAnAcknowledgementThatNamesAStoredMessageCounts(t *testing.T) {
	t.Parallel()
	event := outbox.Event{ID: "1", Topic: topic}
	t.Run("NATS", func(t *testing.T) {
		conn := must(nats.Connect(startNATS(t)))
		defer conn.Close()
		js := must(jetstream.New(conn))
		stream := must(js.CreateStream(t.Context(), jetstream.StreamConfig{Name: topic}))
		sentOrRefused(t, natspub.New(forgetfulStream{js}, natspub.ServersSyncAlways)(t.Context(), event), 0, "no stored message")
		for range 2 { // the control, with a true repeat
			err := natspub.New(js, natspub.ServersSyncAlways)(t.Context(), event)
			sentOrRefused(t, err, int64(must(stream.Info(t.Context())).State.Msgs), "")
		}
	})
	t.Run("Kafka", func(t *testing.T) {
		cluster := startKafka(t, 1, flushed)
		cluster.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
			asked, response := request.(*kmsg.ProduceRequest).Topics[0], request.ResponseKind().(*kmsg.ProduceResponse)
			response.Topics = []kmsg.ProduceResponseTopic{{Topic: asked.Topic, TopicID: asked.TopicID, Partitions: []kmsg.ProduceResponseTopicPartition{
				{Partition: asked.Partitions[0].Partition, ErrorCode: kerr.DuplicateSequenceNumber.Code, BaseOffset: -1}}}}
			return response, nil, true
		})
		client := must(kgo.NewClient(kgo.SeedBrokers(cluster.ListenAddrs()...)))
		defer client.Close()
		for _, remedy := range []string{"no stored record", ""} { // the broker answers so only once
			err := kafkapub.New(client, kafkapub.Flushed)(t.Context(), event)
			sentOrRefused(t, err, storedIn(cluster), remedy)
		}
	})
}

func storedIn(cluster *kfake.Cluster) (stored int64) {
	for _, partition := range cluster.PartitionInfos(topic) {
		stored += partition.HighWatermark
	}
	return stored
}

func TestNoEventGoesToATopicThatCouldLoseIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		brokers    int
		changes    settings
		durability kafkapub.Durability
		remedy     string
	}{
		"flushed":                {1, flushed, kafkapub.Flushed, ""},
		"replicated":             {3, settings{"min.insync.replicas": "2"}, kafkapub.Replicated, ""},
		"unchosen":               {3, flushed, 0, "either"},
		"as shipped, flushed":    {3, nil, kafkapub.Flushed, "flush.messages=1"},
		"as shipped, replicated": {3, nil, kafkapub.Replicated, "min.insync.replicas=2"},
		"one replica":            {1, settings{"min.insync.replicas": "2"}, kafkapub.Replicated, "two replicas"},
		"unclean elections":      {3, settings{"flush.messages": "1", "unclean.leader.election.enable": "true"}, kafkapub.Flushed, "unclean"},
		"compacted":              {1, settings{"flush.messages": "1", "cleanup.policy": "compact,delete"}, kafkapub.Flushed, "=delete"},
		"not reported":           {3, settings{"flush.messages": ""}, kafkapub.Flushed, "flush.messages=1"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startKafka(t, c.brokers, c.changes)
			client := must(kgo.NewClient(kgo.SeedBrokers(cluster.ListenAddrs()...)))
			defer client.Close()
			err := kafkapub.New(client, c.durability)(t.Context(), outbox.Event{ID: "1", Topic: topic})
			sentOrRefused(t, err, storedIn(cluster), c.remedy)
		})
	}
}

func TestASilentKafkaBrokerHoldsAPublisherOnlyUntilItsDeadline(t *testing.T) {
	t.Parallel()
	cluster := startKafka(t, 1, flushed)
	sent, answer := make(chan struct{}), make(chan struct{})
	cluster.ControlKey(kmsg.Produce.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		cluster.DropControl()
		close(sent)
		cluster.SleepControl(func() { <-answer })
		return nil, nil, false
	})
	client := must(kgo.NewClient(kgo.SeedBrokers(cluster.ListenAddrs()...)))
	defer client.Close()
	publish, event := kafkapub.New(client, kafkapub.Flushed), outbox.Event{ID: "1", Topic: topic}

	for range 3 { // as the relay tries again
		ctx, cancel := context.WithCancel(t.Context())
		returned := make(chan error, 1)
		go func() { returned <- publish(ctx, event) }()
		<-sent
		time.AfterFunc(50*time.Millisecond, cancel)
		select {
		case err := <-returned:
			if !errors.Is(err, context.Canceled) {
				t.Errorf("the publisher returned %v, and the broker has not answered", err)
			}
		case <-time.After(5 * time.Second):
			t.Fatal("the publisher still waits, 5 s after its context ended")
		}
	}
	if copies := client.BufferedProduceRecords(); copies != 1 {
		t.Errorf("the client holds %d copies of the event", copies)
	}
	close(answer)
	if err := publish(t.Context(), event); err != nil {
		t.Errorf("the broker answers again, and the publisher returned %v", err)
	}
}

// The limit is on a batch, and the client puts whatever is sent at once in one.
func TestSmallEventsArePublishedThoughTogetherTheyAreTooLarge(t *testing.T) {
	t.Parallel()
	const events = 60
	cluster := startKafka(t, 1, flushed, kfake.BrokerConfigs(map[string]string{"message.max.bytes": "20000"}))
	client := must(kgo.NewClient(kgo.SeedBrokers(cluster.ListenAddrs()...), kgo.ProducerBatchCompression(kgo.NoCompression())))
	defer client.Close()
	publish := kafkapub.New(client, kafkapub.Flushed)
	var sending errgroup.Group
	for i := range events {
		sending.Go(func() error {
			return publish(t.Context(), outbox.Event{ID: fmt.Sprint(i), Topic: topic, Payload: make([]byte, 8<<10)})
		})
	}
	if err := sending.Wait(); err != nil || storedIn(cluster) != events {
		t.Errorf("the broker has %d of %d events, and a publisher returned %v", storedIn(cluster), events, err)
	}
	if err := publish(t.Context(), outbox.Event{ID: "large", Topic: topic, Payload: make([]byte, 32<<10)}); !errors.Is(err, kerr.MessageTooLarge) {
		t.Errorf("for an event that is too large by itself, the publisher returned %v", err)
	}
}
