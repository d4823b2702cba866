package booking_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// An entry is all that the services and the broker have for one booking. Each field has a value for each row.
type entry struct {
	Bookings         []booking
	Slots            []string
	Price            int64 // of all the slots
	Invoices, Events []invoice
}

type invoice struct{ Invoice, Amount int64 }

// disagreements compares the three databases and the stream with what the customers were told.
func (h *harbor) disagreements(orders []*order) (found []string) {
	entries := h.readBooks()
	for _, o := range orders {
		var want entry
		if b := o.booked; b != nil {
			bill := []invoice{{b.Invoice, b.Price}}
			want = entry{[]booking{*b}, slices.Sorted(slices.Values(o.query["sailing"])), b.Price, bill, bill}
		}
		if got := fmt.Sprintf("%+v", entries[o.ref]); got != fmt.Sprintf("%+v", want) {
			found = append(found, fmt.Sprintf("%s has %s, and should have %+v", o.ref, got, want))
		}
		delete(entries, o.ref)
	}
	for _, ref := range slices.Sorted(maps.Keys(entries)) {
		found = append(found, ref+" was never ordered")
	}

	// A lost update would show in these: a sailing's prices run from 100 up, each used once.
	var name string
	h.each("vessel", `SELECT name FROM sailings LEFT JOIN slots ON sailing = name GROUP BY name
		HAVING sold <> count(id) OR sold <> count(DISTINCT price) OR 99 + sold <> max(price)`, []any{&name}, func() {
		found = append(found, name+" has not sold what its slots say")
	})
	h.each("billing", fmt.Sprint(`SELECT customer FROM accounts JOIN invoices USING (customer) GROUP BY customer
		HAVING MIN(credit) + SUM(amount) <> `, credit), []any{&name}, func() {
		found = append(found, name+" has not paid what the invoices say")
	})
	return found
}

func (h *harbor) readBooks() map[string]entry {
	entries := map[string]entry{}
	var ref, sailing string
	var b booking
	var bill invoice
	update := func(change func(*entry)) func() {
		return func() {
			e := entries[ref]
			change(&e)
			entries[ref] = e
		}
	}
	h.each("desk", `SELECT ref, id, price, invoice FROM bookings`, []any{&ref, &b.ID, &b.Price, &b.Invoice},
		update(func(e *entry) { e.Bookings = append(e.Bookings, b) }))
	h.each("vessel", `SELECT booking, sailing, price FROM slots ORDER BY sailing`, []any{&ref, &sailing, &b.Price},
		update(func(e *entry) { e.Slots, e.Price = append(e.Slots, sailing), e.Price+b.Price }))
	h.each("billing", `SELECT booking, number, amount FROM invoices`, []any{&ref, &bill.Invoice, &bill.Amount},
		update(func(e *entry) { e.Invoices = append(e.Invoices, bill) }))
	for seq := range get(h.events.Info(h.t.Context())).State.Msgs {
		var event struct {
			Booking string
			invoice
		}
		do(json.Unmarshal(get(h.events.GetMsg(h.t.Context(), seq+1)).Data, &event))
		ref = event.Booking
		update(func(e *entry) { e.Events = append(e.Events, event.invoice) })()
	}
	return entries
}

func (h *harbor) each(service, query string, columns []any, row func()) {
	rows := get(h.dbs[service].Query(query))
	defer rows.Close()
	for rows.Next() {
		do(rows.Scan(columns...))
		row()
	}
	do(rows.Err())
}

// inFlight counts the transactions that the databases have open or prepared, and the events that are still to be sent.
func (h *harbor) inFlight() (n int) {
	h.each("vessel", `SELECT FROM pg_prepared_xacts UNION ALL SELECT FROM pg_stat_activity WHERE backend_xid IS NOT NULL`, nil, func() { n++ })
	h.each("billing", `XA RECOVER`, []any{new(any), new(any), new(any), new(any)}, func() { n++ })
	h.each("billing", `SELECT seq FROM keelwright_outbox`, []any{new(any)}, func() { n++ })
	return n
}
