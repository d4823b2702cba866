package booking_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

const (
	sailings  = 64
	customers = 64
	credit    = 1 << 40
)

// An order is what a customer asks for, and what they were told in the end.
type order struct {
	ref      string
	query    url.Values
	possible bool // the sailings have room, and the customer credit

	booked *booking // nil if it was declined
}

type booking struct{ ID, Price, Invoice int64 }

// newOrder draws a voyage of two legs. A few sailings are much in demand, and one order in ten fails part of the way through.
func newOrder(ref string) *order {
	sailing := func() string { return fmt.Sprint("sailing-", rand.N(1+rand.N(sailings))) }
	o := &order{ref: ref, query: url.Values{"sailing": {sailing(), sailing()}, "customer": {fmt.Sprint("customer-", rand.N(customers))}}}
	switch rand.N(20) {
	case 0:
		o.query["sailing"][1] = "full"
	case 1:
		o.query.Set("customer", "broke")
	default:
		o.possible = true
	}
	return o
}

// A crowd is the customers. It notes each answer that is wrong by itself.
type crowd struct {
	harbor *harbor
	http   *http.Client

	settled, resent atomic.Int64

	mu     sync.Mutex
	orders []*order
	wrong  []string
}

func newCrowd(h *harbor) *crowd {
	return &crowd{harbor: h, http: &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
}

// place gets an answer to an order. An impatient customer sends it twice at once.
func (c *crowd) place(o *order, impatient bool) {
	var again *booking
	var twin sync.WaitGroup
	if impatient {
		twin.Go(func() { again = c.ask(o) })
	}
	o.booked = c.ask(o)
	twin.Wait()
	switch {
	case impatient && fmt.Sprint(again) != fmt.Sprint(o.booked):
		c.complain("%s was answered with both %v and %v", o.ref, o.booked, again)
	case (o.booked != nil) != o.possible:
		c.complain("%s, for %v, was answered with %v", o.ref, o.query, o.booked)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.orders = append(c.orders, o)
	c.settled.Add(1)
}

// ask repeats an order until it is booked or declined. A booking must be there to be read at once.
func (c *crowd) ask(o *order) *booking {
	var last string
	for giveUp := time.Now().Add(waitLimit); time.Now().Before(giveUp); time.Sleep(rand.N(50 * time.Millisecond)) {
		status, body := c.put(o)
		switch last = string(body); status {
		case http.StatusUnprocessableEntity:
			return nil
		case http.StatusOK:
			b := new(booking)
			do(json.Unmarshal(body, b))
			slots := c.count("vessel", `SELECT count(*) FROM slots WHERE booking = $1`, o.ref)
			invoices := c.count("billing", `SELECT COUNT(*) FROM invoices WHERE number = ?`, b.Invoice)
			if slots < 2 || invoices == 0 {
				c.complain("%s was confirmed while it had %d slots and %d invoices", o.ref, slots, invoices)
			}
			return b
		}
		c.resent.Add(1)
	}
	c.complain("%s got no answer; the last error was %s", o.ref, last)
	return nil
}

// count takes the first answer that a database gives. It asks again only while that is down.
func (c *crowd) count(service, query string, arg any) (n int) {
	for giveUp := time.Now().Add(waitLimit); ; time.Sleep(10 * time.Millisecond) {
		if err := c.harbor.dbs[service].QueryRow(query, arg).Scan(&n); err == nil || time.Now().After(giveUp) {
			return n
		}
	}
}

func (c *crowd) put(o *order) (status int, body []byte) {
	response, err := c.http.Do(get(http.NewRequest("PUT", "http://"+c.harbor.address["desk"]+"/bookings/"+o.ref+"?"+o.query.Encode(), nil)))
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, body
}

func (c *crowd) complain(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wrong = append(c.wrong, fmt.Sprintf(format, args...))
}
