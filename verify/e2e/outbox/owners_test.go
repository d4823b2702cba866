package outbox_test

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestTwoServicesInOneDatabaseEachPublishTheirOwnEvents(t *testing.T) {
	t.Parallel()
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB} {
		t.Run(string(kind), func(t *testing.T) {
			server, err := localdb.New(kind)
			check(t, err)
			t.Cleanup(func() { check(t, server.Close()) })
			check(t, server.Create("harbor"))
			cluster, ctx, openDB := keelwrighttest.New(t), keelwright.Outside(t.Context()), mysql.OpenDB
			if kind == localdb.Postgres {
				openDB = postgres.OpenDB
			}
			boxes := map[string]*outbox.Outbox{}
			for _, service := range []string{"customs", "billing", "audit customs"} {
				profile, err := os.ReadFile(cluster.ServiceProfile(strings.Fields(service)...))
				check(t, err)
				pool, _, err := openDB(ctx, server.DSN("harbor"), keelwright.WithProfile(profile))
				check(t, err)
				t.Cleanup(func() { check(t, pool.Close()) })
				boxes[service], err = outbox.Open(ctx, pool)
				check(t, err)
				if service == "audit customs" { // which is customs, after it has gained a name
					break
				}
				for _, key := range []string{service, "shared"} {
					check(t, boxes[service].Add(ctx, pool, outbox.Event{Topic: "booked", Key: key, Payload: []byte(service)}))
				}
			}
			var billing, customs broker
			defer relay(boxes["billing"], billing.publish)()
			billing.await(t, "billing", 1, 30*time.Second)
			if time.Sleep(300 * time.Millisecond); len(billing.payloads("customs"))+len(billing.payloads("shared")) > 0 {
				t.Fatal("billing has published an event of customs, or one that must follow that")
			}
			defer relay(boxes["audit customs"], customs.publish)()
			customs.await(t, "customs", 1, 30*time.Second)
			billing.await(t, "shared", 1, 30*time.Second)
			if got := slices.Compact(slices.Concat(customs.payloads("shared"), billing.payloads("shared"))); !slices.Equal(got, []string{"customs", "billing"}) {
				t.Errorf("the two brokers have %q", got)
			}
		})
	}
}

// An earlier release's events have no owner, as those of a pool that is not a store's have none.
func TestAnEventOfNoKnownOwnerWaitsOnceTheDatabaseShowsASecondService(t *testing.T) {
	logged := new(lines)
	defer log.SetOutput(log.Writer()) // so it runs beside no other
	log.SetOutput(logged)
	for kind, openDB := range map[localdb.Kind]func(context.Context, string, ...keelwright.Option) (*sql.DB, *keelwright.Service, error){
		localdb.Postgres: postgres.OpenDB, localdb.MariaDB: mysql.OpenDB} {
		server, err := localdb.New(kind)
		check(t, err)
		defer server.Close()
		for _, sign := range []string{"lease", "part"} {
			t.Run(string(kind)+"/"+sign, func(t *testing.T) {
				check(t, server.Create(sign))
				cluster, ctx := keelwrighttest.New(t), keelwright.Outside(t.Context())
				serve := func(service string) *sql.DB {
					profile, err := os.ReadFile(cluster.ServiceProfile(service))
					check(t, err)
					pool, _, err := openDB(ctx, server.DSN(sign), keelwright.WithProfile(profile))
					check(t, err)
					t.Cleanup(func() { check(t, pool.Close()) })
					return pool
				}
				commitAt := func(pool *sql.DB, service string) { // leaves the row that a part would
					literal := map[localdb.Kind]string{localdb.Postgres: `decode('%x', 'hex')`, localdb.MariaDB: `X'%x'`}[kind]
					_, err := pool.ExecContext(ctx, fmt.Sprintf(`INSERT INTO keelwright_fence (part, vetoed) VALUES (`+literal+`, FALSE)`, strings.Repeat("a", len(keelwright.ID{}))+service))
					check(t, err)
				}
				plain, err := server.Open(sign)
				check(t, err)
				defer plain.Close()
				nameless, err := outbox.Open(ctx, plain)
				check(t, err)
				pool := serve("billing")
				box, err := outbox.Open(ctx, pool)
				check(t, err)
				commitAt(plain, "billing")

				var billing, other broker
				add(t, plain, nameless, outbox.Event{Topic: "booked", Key: "alone"})
				stop := relay(box, billing.publish)
				billing.await(t, "alone", 1, 30*time.Second)

				if sign == "part" {
					commitAt(plain, "customs")
				} else {
					_, err = outbox.Open(ctx, serve("customs"))
					check(t, err)
				}
				add(t, plain, nameless, outbox.Event{Topic: sign, Key: "doubtful"})
				add(t, plain, nameless, outbox.Event{Topic: "cleared", Key: "customs"})
				check(t, box.Add(ctx, pool, outbox.Event{Topic: "booked", Key: "own"}))
				billing.await(t, "own", 1, 30*time.Second)
				stop()
				check(t, box.Add(ctx, pool, outbox.Event{Topic: "booked", Key: "own"}))
				stop = relay(nameless, other.publish)
				time.Sleep(300 * time.Millisecond)
				if stop(); len(billing.payloads("doubtful"))+len(other.payloads("doubtful"))+len(other.payloads("own")) > 0 {
					t.Fatal("a relay has published an event that may be another service's")
				}

				_, err = plain.Exec(regexp.MustCompile(`topic=` + sign + `.*"(INSERT.*)"`).FindStringSubmatch(logged.take())[1]) // which billing's relay gave
				check(t, err)
				defer relay(box, billing.publish)()
				if billing.await(t, "doubtful", 1, 30*time.Second); len(billing.payloads("customs")) > 0 {
					t.Error("the word for one topic has released another")
				}
			})
		}
	}
}

type lines struct {
	sync.Mutex
	text strings.Builder
}

func (l *lines) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(p)
}

func (l *lines) take() string {
	l.Lock()
	defer l.Unlock()
	defer l.text.Reset()
	return l.text.String()
}

// The event is as 9d016a19 adds one, for customs, of which the database has no other trace.
func TestNoRelayTakesAnEventThatAnotherServiceLeftBeforeItsUpgrade(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "sql-4104")
	server, err := localdb.New(localdb.Postgres)
	check(t, err)
	defer server.Close()
	profile, err := os.ReadFile(keelwrighttest.New(t).ServiceProfile("billing"))
	check(t, err)
	ctx := keelwright.Outside(t.Context())
	pool, _, err := postgres.OpenDB(ctx, server.DSN(""), keelwright.WithProfile(profile))
	check(t, err)
	defer pool.Close()
	box, err := outbox.Open(ctx, pool)
	check(t, err)
	_, err = pool.ExecContext(ctx, `INSERT INTO keelwright_outbox (id, topic, event_key, payload) VALUES (repeat('A', 26), 'booked', 'customs', '')`)
	check(t, err)
	check(t, box.Add(ctx, pool, outbox.Event{Topic: "booked", Key: "billing"}))
	var billing broker
	stop := relay(box, billing.publish)
	billing.await(t, "billing", 1, 30*time.Second)
	if stop(); len(billing.payloads("customs")) > 0 {
		t.Error("billing has published an event of customs")
	}
}

// Customs has left a part in the fence, as its store would. It has a lease only if its outbox has that store's pool.
func TestARelayOfAPlainPoolTakesNoEventOfAnotherService(t *testing.T) {
	t.Parallel()
	relayForCustoms := func(t *testing.T, hasLease bool, watch time.Duration) {
		server, err := localdb.New(localdb.Postgres)
		check(t, err)
		defer server.Close()
		ctx, cluster := keelwright.Outside(t.Context()), keelwrighttest.New(t)
		open := func(service string) (*sql.DB, *outbox.Outbox) {
			profile, err := os.ReadFile(cluster.ServiceProfile(service))
			check(t, err)
			pool, _, err := postgres.OpenDB(ctx, server.DSN(""), keelwright.WithProfile(profile))
			check(t, err)
			box, err := outbox.Open(ctx, pool)
			check(t, err)
			return pool, box
		}
		pool, box := open("billing")
		defer pool.Close()
		if hasLease {
			pool, _ := open("customs")
			defer pool.Close()
		}
		plain, err := server.Open("")
		check(t, err)
		defer plain.Close()
		nameless, err := outbox.Open(ctx, plain)
		check(t, err)
		for _, service := range []string{"billing", "customs"} {
			_, err = plain.Exec(`INSERT INTO keelwright_fence (part, vetoed) VALUES ($1, FALSE)`, []byte(strings.Repeat("a", len(keelwright.ID{}))+service))
			check(t, err)
		}
		check(t, box.Add(ctx, pool, outbox.Event{Topic: "booked", Key: "billing"}))
		var customs broker
		defer relay(nameless, customs.publish)()
		for began := time.Now(); len(customs.payloads("billing")) == 0 && time.Since(began) < watch; {
			time.Sleep(10 * time.Millisecond)
		}
		if len(customs.payloads("billing")) > 0 {
			t.Error("customs has published an event of billing")
		}
	}
	t.Run("control", func(t *testing.T) { relayForCustoms(t, true, time.Second) })
	t.Run("no lease", func(t *testing.T) {
		knownbug.Fails(t, "sql-5104")
		relayForCustoms(t, false, 30*time.Second)
	})
}
