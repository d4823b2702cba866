// These tests run the publishers against real brokers. They are here so that users of the
// publishers do not require the servers.
package brokers_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/outbox/brokers/kafkapub"
	"github.com/keelwright/keelwright/outbox/brokers/natspub"
	"github.com/keelwright/keelwright/store/postgres"
)

const topic = "booked"

func TestJetStreamHasEachCommittedEventOnce(t *testing.T) {
	t.Parallel()
	conn := must(nats.Connect(startNATS(t)))
	defer conn.Close()
	js := must(jetstream.New(conn))
	stream := must(js.CreateStream(t.Context(), jetstream.StreamConfig{Name: "bookings", Subjects: []string{topic}}))

	committed, _ := book(t, natspub.New(js, natspub.ServersSyncAlways))
	var got []string
	for seq := range must(stream.Info(t.Context())).State.Msgs {
		got = append(got, string(must(stream.GetMsg(t.Context(), seq+1)).Data))
	}
	if !slices.Equal(got, committed) {
		t.Errorf("the stream has %q, and %q committed", got, committed)
	}
}

func TestKafkaHasEachCommittedEventUnderOneID(t *testing.T) {
	t.Parallel()
	broker := startKafka(t, 3, flushed)
	client := must(kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.ConsumeTopics(topic)))
	defer client.Close()

	committed, sent := book(t, kafkapub.New(client, kafkapub.Flushed))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var got []string
	seen := map[string]bool{}
	for sent > 0 {
		fetches := client.PollFetches(ctx)
		check(fetches.Err())
		for _, record := range fetches.Records() {
			sent--
			if id := record.Headers[0]; id.Key == kafkapub.IDHeader && !seen[string(id.Value)] {
				seen[string(id.Value)] = true
				got = append(got, string(record.Value))
			}
		}
	}
	if !slices.Equal(got, committed) {
		t.Errorf("the topic has %q, and %q committed", got, committed)
	}
}

// The relay deletes an event that its publisher has returned nil for.
func TestAKafkaClientThatDoesNotWaitForItsBrokersPublishesNothing(t *testing.T) {
	t.Parallel()
	broker := startKafka(t, 3, flushed)
	for acks, safe := range map[kgo.Acks]bool{kgo.AllISRAcks(): true, kgo.LeaderAck(): false, kgo.NoAck(): false} {
		client := must(kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.RequiredAcks(acks), kgo.DisableIdempotentWrite()))
		if err := kafkapub.New(client, kafkapub.Flushed)(t.Context(), outbox.Event{ID: "1", Topic: topic}); (err == nil) != safe {
			t.Errorf("with the acknowledgements %v, the publisher returned %v", acks, err)
		}
		client.Close()
	}
}

// book makes transactions in which billing adds an event and customs declines every third. The relay
// loses some of the broker's acknowledgements, so it sends those events twice. book returns the payloads
// of those that committed, in order, and how many times the broker stored or dropped an event.
func book(t *testing.T, publish outbox.Publisher) (committed []string, sent int64) {
	ctx, cluster := t.Context(), keelwrighttest.New(t)
	server := must(localdb.New(localdb.Postgres))
	t.Cleanup(func() { check(server.CloseOrKeep(t.Failed())) })
	db := must(server.Open(""))
	defer db.Close()
	box := must(outbox.OpenAs(ctx, db, "billing"))
	store := must(postgres.Open(ctx, server.DSN(""), func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		if req.Service == "customs" {
			if string(req.Payload) == "contraband" {
				return keelwright.Decline("not allowed")
			}
			return nil
		}
		query, args, err := box.Statement(outbox.Event{Topic: topic, Key: "aurora", Payload: req.Payload})
		if err == nil {
			_, err = tx.Exec(ctx, query, args...)
		}
		return err
	}))
	defer store.Close()
	stopServing := cluster.Serve(store, "billing", "customs")

	var sends atomic.Int64
	var relays sync.WaitGroup
	relaying, stopRelaying := context.WithCancel(ctx)
	defer relays.Wait()
	defer stopRelaying()
	relays.Go(func() {
		box.Relay(relaying, func(ctx context.Context, e outbox.Event) error {
			err := publish(ctx, e)
			if err == nil && sends.Add(1)%8 == 0 {
				return errors.New("the acknowledgement was lost")
			}
			return err
		})
	})

	for i := range 30 {
		booking, cargo := fmt.Sprint("booking ", i), []string{"tea", "wool", "contraband"}[i%3]
		_, err := cluster.Client().Commit(ctx, keelwright.Op{Service: "billing", Payload: []byte(booking)}, keelwright.Op{Service: "customs", Payload: []byte(cargo)})
		if err == nil {
			committed = append(committed, booking)
		} else if !errors.Is(err, keelwright.ErrAborted) {
			t.Fatal(err)
		}
		for len(must(store.Held(ctx))) > 0 { // so that the events have an order
			time.Sleep(time.Millisecond)
		}
	}
	stopServing()
	for waiting, giveUp := true, time.Now().Add(30*time.Second); waiting; time.Sleep(10 * time.Millisecond) {
		check(db.QueryRow(`SELECT EXISTS (SELECT FROM keelwright_outbox)`).Scan(&waiting))
		if time.Now().After(giveUp) {
			t.Fatal("the outbox did not empty")
		}
	}
	if sends.Load() <= int64(len(committed)) {
		t.Fatalf("%d transactions committed, and no event was sent twice", len(committed))
	}
	return committed, sends.Load()
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
