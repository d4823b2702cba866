package outbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/outbox"
)

// The first event is still in the table when the sequence is set back.
func TestEventsKeepTheirOrderThoughTheirSequenceIsSetBack(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "old-8")
	server, err := localdb.New(localdb.Postgres)
	check(t, err)
	t.Cleanup(func() { check(t, server.Close()) })
	check(t, server.Create("billing"))
	db, err := server.Open("billing")
	check(t, err)
	defer db.Close()
	box, err := outbox.OpenAs(t.Context(), db, "billing")
	check(t, err)
	want := []string{"first", "second"}
	for i, last := range []int{1000, 1} {
		_, err = db.Exec(`SELECT setval('keelwright_outbox_seq_seq', $1)`, last)
		check(t, err)
		add(t, db, box, outbox.Event{Topic: "booked", Key: "order", Payload: []byte(want[i])})
	}
	var b broker
	defer relay(box, b.publish)()
	b.await(t, "order", 2, 30*time.Second)
	if got := b.payloads("order"); !slices.Equal(got, want) {
		t.Errorf("the events came as %q", got)
	}
}
