//go:build linux

package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	kwoutbox "github.com/keelwright/keelwright/outbox"
)

// loseBroker tells a process that its broker is gone.
const loseBroker = syscall.SIGHUP

// eventKeys is few enough that an event often follows closely on the last of its key.
const eventKeys = 40

// A publisher gives each run of a joined handler an event. Its broker is the record.
type publisher struct {
	*kwoutbox.Outbox
	record *recorder
}

// startPublisher runs a relay. Its broker fails now and then, and for good after loseBroker.
func startPublisher(ctx context.Context, db *sql.DB, w *watched) (*publisher, error) {
	box, err := kwoutbox.Open(ctx, db)
	if err != nil {
		return nil, err
	}
	go box.Relay(ctx, func(_ context.Context, e kwoutbox.Event) error {
		if w.noBroker.Load() || rand.N(200) == 0 {
			return errors.New("the broker failed on purpose")
		}
		w.record.add(event{Kind: published, Work: e.Key, Text: string(e.Payload), Call: e.ID})
		return nil
	})
	return &publisher{box, w.record}, nil
}

func (p *publisher) add(ctx context.Context, tx *sql.Tx, run string) error {
	p.record.add(event{Kind: added, Text: run})
	return p.Add(ctx, tx, kwoutbox.Event{Topic: "booked", Key: fmt.Sprint(rand.N(eventKeys)), Payload: []byte(run)})
}

// relaysFail takes each kind of process away from under the relays. At the end the replicas that are sure to
// have the relay's lease lose their brokers for good, and the others must take over.
func relaysFail(r *rig) {
	replicas := func(suffix string) (names []string) {
		for _, name := range r.serviceProcesses() {
			if strings.HasSuffix(name, suffix) {
				names = append(names, name)
			}
		}
		return names
	}
	r.sleep(5, 6)
	for i, hurt := range []func(...string){r.kill, r.pause, r.isolate, r.kill} {
		victims := append(replicas(replicaSuffixes[i%2]), r.anyOf(r.acceptors))
		hurt(victims...)
		r.sleep(6, 7)
		if i == 3 {
			for _, name := range replicas(replicaSuffixes[0]) {
				r.tell(name, loseBroker, noted)
			}
		}
		r.mend()
		r.start(victims...)
		r.resume(victims...)
		r.sleep(3, 4)
	}
}

// The promises about events.
const (
	publishedIfCommitted = "published-if-committed"
	inKeyOrder           = "in-key-order"
)

// checkEvents holds what the broker got to the ledgers, and to the order in which clients were told of commits.
func (c *checker) checkEvents(events []event, all []*transaction) {
	addedAt, toldAt := map[string]time.Duration{}, map[string]time.Duration{}
	inLedger, ids := map[string]bool{}, map[string]string{}
	for _, e := range events {
		if e.Kind == added {
			addedAt[e.Text] = e.At
		} else if e.Kind == booked && addedAt[e.Text] != 0 {
			inLedger[e.Text] = true
		}
	}
	for _, tx := range all {
		if e, ok := tx.first(told, "", committed); ok {
			for _, run := range tx.Runs {
				toldAt[run] = e.At
			}
		}
	}
	lastAdded := map[string]string{} // of the events that have been published, by service and key
	for _, e := range events {
		if e.Kind != published {
			continue
		}
		if id, again := ids[e.Text]; again {
			if c.counts["events sent again"]++; id != e.Call {
				c.fail(publishedIfCommitted, "", "%q was published under two ids", e.Text)
			}
			continue
		}
		ids[e.Text] = e.Call
		if c.counts["events published"]++; !inLedger[e.Text] {
			c.fail(publishedIfCommitted, "", "%q was published, and never applied", e.Text)
		}
		key := e.Node + " " + e.Work
		if ahead := lastAdded[key]; addedAt[ahead] < addedAt[e.Text] {
			lastAdded[key] = e.Text
		} else if at := toldAt[e.Text]; at != 0 && at < addedAt[ahead] {
			c.fail(inKeyOrder, "", "%q was published before %q, which had been told committed %v before it was added", ahead, e.Text, addedAt[ahead]-at)
		}
	}
	for run := range inLedger {
		if _, ok := ids[run]; !ok {
			c.fail(publishedIfCommitted, "", "%q was applied, and never published", run)
		}
	}
}
