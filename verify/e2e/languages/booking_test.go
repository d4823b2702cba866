package languages

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// A style is a way for a client to reach the four services.
type style string

var styles = []style{
	"commit", // payloads, and no results
	"exec",   // payloads with results
	"steps",  // one step at each
	"chain",  // an HTTP call to one, which calls the next, and so on
	"mixed",  // the client's own database, a step, and an HTTP call that makes another
}

// voyages is how many rows the bookings compete for, so that some meet lock conflicts.
const voyages = 8

// A booking adds one to a row of its own in each service, and perhaps to that of a voyage.
type booking struct {
	name   string
	voyage string // or empty
	style  style
	doomed bool // the last service to be reached says no, after it has written
	order  order
	tries  []try // one, unless it has a key
}

// A try is what one client was told.
type try struct {
	Client  string
	Answer  answer
	Visible *counts `json:",omitempty"` // its rows just after an answer that promised to read its writes
	Lookup  string  `json:",omitempty"` // the outcome of an unknown transaction with no key
}

func (w *world) newBooking(random *rand.Rand, name, client string) *booking {
	b := &booking{name: name, style: styles[random.IntN(len(styles))], doomed: random.IntN(10) == 0}
	if random.IntN(4) == 0 {
		b.voyage = fmt.Sprint("voyage-", random.IntN(voyages))
	}
	route := slices.Clone(languages[:])
	random.Shuffle(len(route), func(i, j int) { route[i], route[j] = route[j], route[i] })
	if b.style == "mixed" {
		route = slices.Insert(slices.DeleteFunc(route, func(l string) bool { return l == client }), 0, client)
	}

	work := make([][]action, len(route))
	for i, service := range route {
		work[i] = []action{{Do: "add", Text: b.name}}
		if b.voyage != "" {
			work[i] = append(work[i], action{Do: "add", Text: b.voyage})
		}
		if service != "go" && random.IntN(2) == 0 { // in a transaction of the driver's
			work[i] = []action{{Do: "commit", Script: encode(work[i])}}
		}
	}
	if b.doomed {
		work[3] = append(work[3], action{Do: []string{"decline", "fail"}[random.IntN(2)], Text: "no"})
	}
	step := func(i int) action { return action{Do: "step", Service: route[i], Script: encode(work[i])} }
	call := func(i int, then ...action) action {
		return action{Do: "call", Service: route[i], URL: w.url(route[i], "/script"), Script: encode(slices.Concat(work[i], then))}
	}

	switch b.style {
	case "commit", "exec":
		b.order.Op = string(b.style)
		for i, service := range route {
			b.order.Ops = append(b.order.Ops, op{service, encode(work[i])})
		}
	case "steps":
		b.order = order{Op: "run", Script: encode([]action{step(0), step(1), step(2), step(3)})}
	case "chain":
		b.order = order{Op: "run", Script: encode([]action{call(0, call(1, call(2, call(3))))})}
	case "mixed":
		b.order = order{Op: "run", Script: encode(append(work[0], step(1), call(2, call(3))))}
	}
	if b.style != "commit" {
		b.order.ReadYourWrites = random.IntN(2) == 0
		if random.IntN(2) == 0 {
			b.order.Key = &key{route[random.IntN(len(route))], b.name}
		}
	}
	return b
}

// attempt gives the booking to a client, records the answer, and reports whether it was a success.
func (w *world) attempt(b *booking, client string) bool {
	t := try{Client: client, Answer: w.ask(client, b.order)}
	succeeded := t.Answer.Error.Kind == ""
	if succeeded && b.order.ReadYourWrites {
		rows, err := w.rows(b.name)
		if err != nil {
			w.Error(err)
		}
		t.Visible = new(rows[b.name])
	}
	b.tries = append(b.tries, t)
	return succeeded
}
