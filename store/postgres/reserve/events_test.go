package reserve_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// The first part's client may have been told of its commit, so no later event of its key may be inserted before its own.
func TestAKeysEventsAreInsertedInTheOrderOfTheirCommits(t *testing.T) {
	h := emptyHarbor(t)
	events, err := outbox.OpenAs(t.Context(), h.DB, "yard")
	h.ok(err)
	query, _, err := events.Statement(outbox.Event{Topic: "invoiced", Key: "any"})
	h.ok(err)
	custom := &reserve.Custom{Name: "event", Confirm: query}
	rows := &reserve.Rows{Table: "keelwright_outbox", Columns: []string{"id", "topic", "event_key", "payload"}}
	h.serve(func(hold *reserve.Hold, payload string) {
		for event := range strings.SplitSeq(payload, ",") {
			words := strings.Split(event, " ")
			_, args, _ := events.Statement(outbox.Event{Topic: words[1], Key: words[2]})
			if words[0] == "custom" {
				hold.Run(custom, args...)
			} else {
				hold.Insert(rows, args[:4]...)
			}
		}
	}, custom, rows)

	h.ok(h.send(1, "custom invoiced acme,custom invoiced acme,rows invoiced "))
	h.want(h.send(2, "custom invoiced acme"), keelwright.ErrConflict, "")
	h.want(h.send(3, "rows invoiced acme"), keelwright.ErrConflict, "")
	h.ok(h.send(4, "custom invoiced bolt,rows paid acme,rows invoiced ")) // these have no order to keep with the first
	h.ok(h.commit(4), h.commit(1), h.send(5, "rows invoiced acme"), h.commit(5))
	h.wantNumber(`SELECT count(*) FROM keelwright_outbox`, 7)

	own := &reserve.Custom{Name: "own", Confirm: `insert into keelwright_outbox (id, topic, event_key, payload) values ($1, 'paid', $2, '')`}
	_, err = reserve.Open(t.Context(), h.DSN, book, own)
	h.want(err, errFailed, "out of order")
}

func TestAnOrdinaryEventIsPublishedAfterAReservedOne(t *testing.T) {
	publish := func(t *testing.T, appliedFirst bool) {
		h := emptyHarbor(t)
		events, err := outbox.OpenAs(t.Context(), h.DB, "yard")
		h.ok(err)
		query, args, err := events.Statement(outbox.Event{Topic: "invoiced", Key: "acme", Payload: []byte("first")})
		h.ok(err)
		custom := &reserve.Custom{Name: "event", Confirm: query}
		h.serve(func(hold *reserve.Hold, _ string) { hold.Run(custom, args...) }, custom)
		if h.ok(h.send(1, "")); appliedFirst { // otherwise its client has only been told
			h.ok(h.commit(1))
		}
		h.ok(events.Add(t.Context(), h.DB, outbox.Event{Topic: "invoiced", Key: "acme", Payload: []byte("second")}))
		if !appliedFirst {
			h.ok(h.commit(1))
		}
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		var first string
		events.Relay(ctx, func(_ context.Context, e outbox.Event) error {
			if first == "" {
				first = string(e.Payload)
			}
			stop()
			return nil
		})
		if first != "first" {
			t.Errorf("the first to be published was %q", first)
		}
	}
	t.Run("control", func(t *testing.T) { publish(t, true) })
	t.Run("before the part is applied", func(t *testing.T) {
		knownbug.Fails(t, "conn-31004")
		publish(t, false)
	})
}
