package outbox_test

import (
	"os"
	"slices"
	"strings"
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

// The event is as 9d016a19 adds one, for customs.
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
