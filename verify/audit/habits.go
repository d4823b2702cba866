//go:build linux

package main

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// habits add to the usual load, in the scenarios that need them.
type habits struct {
	// Impatient clients give up on each Submit before the vote is due, and submit again until they
	// have an answer. Some of their transactions have a service that never votes.
	Impatient bool
	// Fickle services decline or miss the deadline when they are first asked, and agree after that.
	Fickle bool
	// Unsent has clients look up some transactions that they have not submitted.
	Unsent bool
	// Unsaved clients keep no copies, so that every transaction of theirs may be refused.
	Unsaved bool
	// Bookings makes half of the work with Run, Exec and Await.
	Bookings bool
	// LateKeys has each booking ask for its results again just before the retention ends, and not otherwise.
	LateKeys bool
	// RetriedKeys has each key tried three times more, in the two seconds after its commit.
	RetriedKeys bool
	// Alone gives each booking a key, and work at only the service that keeps it, so that no other lock stands in the way of a second commit.
	Alone bool
	// Hot gives every order the same key.
	Hot bool
	// Slow has the first service take slowness over every Prepare.
	Slow bool
	// SlowToRecover has the first service take slowRecovery over every Recover.
	SlowToRecover bool
	// Joined makes the steps at services on a database through HTTP calls.
	Joined bool
	// Scarce has a quarter of the other orders ask for a slot.
	Scarce bool
	// Claims has the reservation store sell with Claim and Run too, and its application contend for held rows.
	Claims bool
	// Heedless has some handlers of steps fail after they have written, and functions go on as if no step had failed.
	Heedless bool
	// Halfway has some joined handlers stop halfway, or write outside their transaction, and functions go on as if no call had failed.
	Halfway bool
	// Snooped has a client of another name try each key that has committed.
	Snooped bool
	// GRPC makes the joined calls through gRPC.
	GRPC bool
	// Careless callers of joined calls hang up, get replies that are cut short, call again, and let their tickets be seen.
	Careless bool
	// Events gives each joined call an event in the outbox, and has some commits take long to apply.
	Events bool
	// Seats has some joined calls check for a free seat and take it, under a lock of their own.
	Seats bool
	// Unruly handlers on PostgreSQL and MariaDB try to commit by themselves.
	Unruly bool
}

func (h habits) order(random *rand.Rand) string {
	switch p := random.Float64(); {
	case h.Impatient && p < 0.002:
		return mute
	case h.Fickle && p > 0.98:
		return declineOnce
	case h.Fickle && p > 0.976:
		return lateOnce
	case h.Unruly && p < 0.1:
		return commitItself
	case h.Scarce && p < 0.25:
		return take
	}
	return agree
}

func changesItsMind(ops []keelwright.Op) bool {
	return slices.ContainsFunc(ops, func(op keelwright.Op) bool {
		then := parseOrder(string(op.Payload)).then
		return then == declineOnce || then == lateOnce
	})
}

// patience is how long a client waits for one Submit.
func (h habits) patience(random *rand.Rand) time.Duration {
	if h.Impatient {
		return 45 * time.Millisecond << random.IntN(7)
	}
	return longWait
}

func (h habits) leavesUnsent(random *rand.Rand) bool { return h.Unsent && random.IntN(30) == 0 }

// settleUnsent is a client that saved a transaction, crashed before it sent it, and now asks what
// became of it. Whatever it is told must still hold when a stranger submits the saved copy.
func (c *client) settleUnsent(ctx context.Context, tx *keelwright.Transaction, random *rand.Rand) {
	if random.IntN(3) == 0 {
		sleep(ctx, time.Duration(random.Int64N(int64(10*time.Second))))
	}
	for ctx.Err() == nil && c.lookUp(tx.ID()) == unknown {
	}
	save(c.backlog, tx)
}

// submitBacklog submits, within a second, the transactions that were put by before it started.
func (c *client) submitBacklog(ctx context.Context) error {
	text, err := io.ReadAll(c.backlog)
	for line := range strings.Lines(string(text)) {
		if tx, delay := restore(line), time.Duration(c.random.Int64N(int64(time.Second))); tx != nil {
			c.calls.Go(func() {
				if sleep(ctx, delay); ctx.Err() == nil {
					c.submit(tx, longWait)
				}
			})
		}
	}
	return err
}
