package outbox_test

import (
	"database/sql"
	"database/sql/driver"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/store/postgres"
)

// A wrapped driver's connections hide what they are, as those of a tracing library do.
type wrapped struct{}

func init() { sql.Register("wrapped", wrapped{}) }

func (wrapped) Open(dsn string) (driver.Conn, error) {
	type usual interface {
		driver.Conn
		driver.ConnBeginTx
		driver.ExecerContext
	}
	conn, err := stdlib.GetDefaultDriver().Open(dsn)
	if err != nil {
		return nil, err
	}
	return struct{ usual }{conn.(usual)}, nil
}

// The event is of a local transaction, for which no store has waited.
func TestNoEventIsPublishedThatOnlyAStandbyWithoutFsyncHas(t *testing.T) {
	t.Parallel()
	pair, err := localdb.NewPair(localdb.Postgres)
	check(t, err)
	defer pair.Close()
	profile, err := os.ReadFile(keelwrighttest.New(t).ServiceProfile("billing"))
	check(t, err)
	ctx, pools, boxes := keelwright.Outside(t.Context()), map[string]*sql.DB{}, map[string]*outbox.Outbox{}
	for _, way := range []string{"store", "pgx", "wrapped"} {
		check(t, pair.Primary.Create(way))
		if way == "store" {
			pools[way], _, err = postgres.OpenDB(ctx, pair.Primary.DSN(way), keelwright.WithProfile(profile))
		} else {
			pools[way], err = sql.Open(way, pair.Primary.DSN(way))
		}
		check(t, err)
		defer pools[way].Close()
		boxes[way], err = outbox.OpenAs(ctx, pools[way], "billing")
		check(t, err)
	}
	pair.Standby.Kill()
	check(t, pair.Standby.Start("fsync=off"))
	var b broker
	for way, box := range boxes {
		check(t, box.Add(ctx, pools[way], outbox.Event{Topic: "booked", Key: way}))
		defer relay(box, b.publish)()
	}
	time.Sleep(time.Second)
	for way := range boxes {
		if len(b.payloads(way)) > 0 {
			t.Errorf("%s: an event was published that a failover after a power cut could lose", way)
		}
	}

	pair.Standby.Kill()
	check(t, pair.Standby.Start("fsync=on"))
	b.await(t, "store", 1, 30*time.Second)
	b.await(t, "pgx", 1, 30*time.Second)
	if len(b.payloads("wrapped")) > 0 {
		t.Error("a relay that cannot ask the standby has published an event")
	}
	_, err = pools["wrapped"].Exec(`INSERT INTO keelwright_standby VALUES ('trusted')`)
	check(t, err)
	b.await(t, "wrapped", 1, 30*time.Second)
}

// The pooler has another name for the database than the standby has.
func TestARelayBehindAPoolerReachesTheStandby(t *testing.T) {
	t.Parallel()
	pair, err := localdb.NewPair(localdb.Postgres)
	check(t, err)
	defer pair.Close()
	check(t, pair.Primary.Create("billing"))
	pooler, err := localdb.NewPooler(pair.Primary.Address, "billing")
	check(t, err)
	defer pooler.Close()
	db, err := sql.Open("pgx", pooler.DSN()+"&default_query_exec_mode=cache_describe")
	check(t, err)
	defer db.Close()
	box, err := outbox.OpenAs(t.Context(), db, "billing")
	check(t, err)
	add(t, db, box, outbox.Event{Topic: "booked", Key: "k"})
	var b broker
	defer relay(box, b.publish)()
	b.await(t, "k", 1, 30*time.Second)
}
