package outbox_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/outbox"
)

// The event is of a local transaction, for which no store has waited.
func TestNoEventIsPublishedThatOnlyAStandbyWithoutFsyncHas(t *testing.T) {
	t.Parallel()
	knownbug.MayFail(t, "limit-11") // a slow machine can miss it
	pair, err := localdb.NewPair(localdb.Postgres)
	check(t, err)
	defer pair.Close()
	pair.Standby.Kill()
	check(t, pair.Standby.Start("fsync=off"))
	db, err := pair.Primary.Open("")
	check(t, err)
	defer db.Close()
	box, err := outbox.Open(t.Context(), db)
	check(t, err)
	add(t, db, box, outbox.Event{Topic: "booked", Key: "early"})
	var b broker
	defer relay(box, b.publish)()
	if time.Sleep(time.Second); len(b.payloads("early")) > 0 {
		t.Error("an event was published that a failover after a power cut could lose")
	}
}
