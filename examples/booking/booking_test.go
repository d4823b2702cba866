package booking_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"
)

var rounds = flag.Int("rounds", 1, "how many times to kill each process")

// With no fault at all, a booking that is declined half-way keeps its slots, and a repeat books twice.
// This also shows that the checks can fail.
func TestBeforeTheBooksDisagree(t *testing.T) {
	t.Parallel()
	h := startHarbor(t, "before")
	c, voyage := newCrowd(h), []string{"sailing-1", "sailing-2"}
	c.place(&order{ref: "plain", query: url.Values{"sailing": voyage, "customer": {"customer-1"}}, possible: true}, false)
	if found := append(c.wrong, h.disagreements(c.orders)...); len(found) > 0 {
		t.Fatalf("the application does not work: %q", found)
	}
	c.place(&order{ref: "declined", query: url.Values{"sailing": voyage, "customer": {"broke"}}}, false)
	c.place(&order{ref: "repeated", query: url.Values{"sailing": voyage, "customer": {"customer-1"}}, possible: true}, true)
	found := h.disagreements(c.orders)
	if t.Log("\n", strings.Join(found, "\n")); len(found) != 2 {
		t.Errorf("%d bookings disagree, want 2", len(found))
	}
}

// Every acceptor and every replica, the desk's among them, is killed in turn while customers book, and so
// is each database. At the end all the acceptors and replicas are killed at once.
func TestAfterTheBooksAgreeThoughEverythingIsKilled(t *testing.T) {
	t.Parallel()
	h := startHarbor(t, "after")
	c, began := newCrowd(h), time.Now()
	stop := make(chan struct{})
	var load sync.WaitGroup
	finish := sync.OnceFunc(func() {
		close(stop)
		load.Wait()
	})
	defer finish()
	for customer := range 16 {
		load.Go(func() {
			for n := 0; ; n++ {
				select {
				case <-stop:
					return
				default:
					c.place(newOrder(fmt.Sprintf("booking-%d-%d", customer, n)), rand.N(10) == 0)
				}
			}
		})
	}
	progress := func(while string) {
		t.Helper()
		goal := c.settled.Load() + 40
		h.eventually("bookings go through "+while, func() bool { return c.settled.Load() >= goal })
	}

	victims := h.victims()
	progress("at first")
	for range *rounds {
		for _, i := range rand.Perm(len(victims)) {
			victims[i].kill()
			progress("without " + victims[i].name)
			victims[i].start()
			progress("after the return of " + victims[i].name)
		}
		for _, server := range h.servers {
			server.Kill()
			do(server.Start())
			progress("after a crash of " + string(server.Kind))
		}
		all := together("everything", victims)
		all.kill()
		all.start()
		progress("after everything has restarted")
	}
	finish()

	t.Logf("%d orders in %v, with %d requests sent again", len(c.orders), time.Since(began).Round(time.Millisecond), c.resent.Load())
	h.eventually("no locks are held and every event is sent", func() bool { return h.inFlight() == 0 })
	if found := append(c.wrong, h.disagreements(c.orders)...); len(found) > 0 {
		t.Errorf("%d things are wrong, among them:\n%s", len(found), strings.Join(found[:min(len(found), 20)], "\n"))
	}
}

type victim struct {
	name        string
	kill, start func()
}

// victims lists the acceptors first, since the desk waits for them when it starts.
func (h *harbor) victims() (all []victim) {
	for i, a := range h.cluster.Issuer.Acceptors {
		all = append(all, victim{fmt.Sprint("acceptor ", a.ID), func() { h.cluster.Acceptors[i].Kill() }, func() { do(h.cluster.StartAcceptor(a.ID)) }})
	}
	for _, r := range h.replicas {
		all = append(all, victim{r.process.Name, func() { r.process.Kill() }, func() { h.start(r) }})
	}
	return all
}

func together(name string, group []victim) victim {
	return victim{name, func() {
		for _, v := range group {
			v.kill()
		}
	}, func() {
		for _, v := range group {
			v.start()
		}
	}}
}
