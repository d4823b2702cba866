package brokers_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/outbox/brokers/natspub"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

const schema = "billing"

func openOutbox(t *testing.T, kind localdb.Kind) (*localdb.Server, *sql.DB, *outbox.Outbox) {
	server := must(localdb.New(kind))
	t.Cleanup(func() { check(server.CloseOrKeep(t.Failed())) })
	check(server.Create(schema))
	db := must(server.Open(schema))
	t.Cleanup(func() { db.Close() })
	return server, db, must(outbox.OpenAs(t.Context(), db, "billing"))
}

func startRelay(t *testing.T, box *outbox.Outbox, publish outbox.Publisher) {
	var running sync.WaitGroup
	running.Go(func() { box.Relay(t.Context(), publish) })
	t.Cleanup(running.Wait)
}

func waiting(db *sql.DB) (n int) {
	check(db.QueryRow(`SELECT count(*) FROM keelwright_outbox`).Scan(&n))
	return n
}

func within(limit time.Duration, ok func() bool) bool {
	for giveUp := time.Now().Add(limit); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(giveUp) {
			return false
		}
	}
	return true
}

// One client makes transactions one after another, and begins each only when it has been told that the one before
// has committed. Each adds an event with the same topic and key. learn may delay an outcome at the service.
func publishedOrder(t *testing.T, kind localdb.Kind, transactions int, learn func(published func() int)) (published []string) {
	cluster := keelwrighttest.New(t)
	server, _, box := openOutbox(t, kind)
	var mu sync.Mutex
	count := func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(published)
	}
	startRelay(t, box, func(_ context.Context, e outbox.Event) error {
		mu.Lock()
		defer mu.Unlock()
		if !slices.Contains(published, string(e.Payload)) {
			published = append(published, string(e.Payload))
		}
		return nil
	})
	open := postgres.OpenDB
	if kind == localdb.MariaDB {
		open = mysql.OpenDB
	}
	db, _, err := open(t.Context(), server.DSN(schema), keelwright.WithProfile(must(os.ReadFile(cluster.ServiceProfile("billing")))),
		keelwright.WithTrace(keelwright.Trace{Learn: func(keelwright.Part, keelwright.Outcome) { learn(count) }}))
	check(err)
	defer db.Close()
	cluster.Await("billing")

	for i := range transactions {
		for err = keelwright.ErrAborted; errors.Is(err, keelwright.ErrAborted); { // it may have to wait for the one before
			_, err = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				return box.Add(ctx, db, outbox.Event{Topic: topic, Key: "ada", Payload: fmt.Appendf(nil, "%04d", i)})
			})
		}
		check(err)
	}
	if !within(30*time.Second, func() bool { return count() == transactions }) {
		t.Fatalf("only %d events of %d were published", count(), transactions)
	}
	return published
}

// outbox.md: "Events with the same topic and key keep their order, provided that each was committed before the next was added".
// The service hears the first outcome a second late, as it does when that message is lost or its replica dies.
func TestEventsKeepTheOrderInWhichTheirTransactionsCommitted(t *testing.T) {
	t.Parallel()
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			first := make(chan struct{}, 1)
			first <- struct{}{}
			published := publishedOrder(t, kind, 2, func(published func() int) {
				select {
				case <-first:
					within(time.Second, func() bool { return published() > 0 })
				default:
				}
			})
			if !slices.IsSorted(published) {
				t.Errorf("the events were published in the order %q", published)
			}
		})
	}
}

// outbox.md: "Run the relay in every replica: one works, and another takes over in about two seconds."
// The first replica's connection to NATS is closed for good, as the client does by default after 60 tries to reconnect.
func TestARelayThatCannotPublishLetsAnotherTakeOver(t *testing.T) {
	t.Parallel()
	url := startNATS(t)
	first, second := must(nats.Connect(url)), must(nats.Connect(url))
	t.Cleanup(second.Close)
	must(must(jetstream.New(second)).CreateStream(t.Context(), jetstream.StreamConfig{Name: "bookings", Subjects: []string{topic}}))
	_, db, box := openOutbox(t, localdb.Postgres)
	isPublished := func(limit time.Duration) bool {
		check(box.Add(t.Context(), db, outbox.Event{Topic: topic}))
		return within(limit, func() bool { return waiting(db) == 0 })
	}

	startRelay(t, box, natspub.New(must(jetstream.New(first)), natspub.ServersSyncAlways))
	if !isPublished(30 * time.Second) {
		t.Fatal("the first relay does not work")
	}
	startRelay(t, box, natspub.New(must(jetstream.New(second)), natspub.ServersSyncAlways))
	first.Close()
	if !isPublished(20 * time.Second) {
		t.Error("after 20 s the event is still in the outbox, though the second replica's relay could publish it")
	}
}

// A slowConn reads 4 MB a second.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(time.Duration(n) * time.Second / 4e6)
	return n, err
}

// The relay gives each read ten seconds, and the events that are waiting would take fifteen.
func TestABacklogOfLargeEventsIsPublishedOverASlowLink(t *testing.T) {
	t.Parallel()
	server, db, box := openOutbox(t, localdb.Postgres)
	const events = 64
	for range events {
		check(box.Add(t.Context(), db, outbox.Event{Topic: topic, Payload: make([]byte, outbox.MaxPayloadBytes)}))
	}
	config := must(pgx.ParseConfig(server.DSN(schema)))
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowConn{conn}, err
	}
	far := stdlib.OpenDB(*config)
	t.Cleanup(func() { far.Close() })
	startRelay(t, must(outbox.OpenAs(t.Context(), far, "billing")), func(context.Context, outbox.Event) error { return nil })
	if !within(30*time.Second, func() bool { return waiting(db) < events }) {
		t.Error("after 30 s no event has been published")
	}
}

// A service starts its relay when it adds its first event, with the context that it has at hand.
func TestARelayThatIsStartedInATransactionPublishesOnlyWhatCommits(t *testing.T) {
	t.Parallel()
	cluster := keelwrighttest.New(t)
	server, plain, _ := openOutbox(t, localdb.Postgres)
	db, _, err := postgres.OpenDB(t.Context(), server.DSN(schema), keelwright.WithProfile(must(os.ReadFile(cluster.ServiceProfile("billing")))))
	check(err)
	defer db.Close()
	cluster.Await("billing")
	box, published := must(outbox.OpenAs(t.Context(), db, "billing")), make(chan string, 100)
	var relay sync.WaitGroup
	defer relay.Wait()
	var stop context.CancelFunc
	_, _ = cluster.Client().Run(t.Context(), func(ctx context.Context) error {
		err := box.Add(ctx, db, outbox.Event{Topic: topic, Payload: []byte("aborted")})
		ctx, stop = context.WithCancel(context.WithoutCancel(ctx))
		relay.Go(func() {
			box.Relay(ctx, func(_ context.Context, e outbox.Event) error { published <- string(e.Payload); return nil })
		})
		time.Sleep(500 * time.Millisecond)
		return errors.Join(err, keelwright.Decline("no"))
	})
	defer stop()
	check(box.Add(t.Context(), plain, outbox.Event{Topic: topic, Payload: []byte("committed")}))
	if !within(30*time.Second, func() bool { return len(published) > 0 }) {
		t.Error("nothing was published")
	} else if first := <-published; first != "committed" {
		t.Errorf("the event %q was published", first)
	}
}

func TestAnEventIsNotAddedOutsideByAccident(t *testing.T) {
	t.Parallel()
	cluster := keelwrighttest.New(t)
	server, plain, _ := openOutbox(t, localdb.Postgres)
	db, _, err := postgres.OpenDB(t.Context(), server.DSN(schema), keelwright.WithProfile(must(os.ReadFile(cluster.ServiceProfile("billing")))))
	check(err)
	defer db.Close()
	box := must(outbox.OpenAs(t.Context(), db, "billing")) // its own statements need no such context
	if err := box.Add(t.Context(), db, outbox.Event{Topic: topic}); err == nil || waiting(plain) != 0 {
		t.Errorf("with a context that says nothing, Add returned %v, and the outbox has %d events", err, waiting(plain))
	}
	if err := box.Add(keelwright.Outside(t.Context()), db, outbox.Event{Topic: topic}); err != nil || waiting(plain) != 1 {
		t.Errorf("with a context that says outside, Add returned %v, and the outbox has %d events", err, waiting(plain))
	}
}
