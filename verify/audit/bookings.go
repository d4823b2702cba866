//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// A booking is work that is done with Run, Exec or BeginWithResults. All about it follows from its
// name, so that any process can try it again.
type booking struct {
	name           string // also its idempotency key
	steps, saved   bool   // Run, or else BeginWithResults, or else Exec
	keyAt          string // the service that keeps its key, if it has one
	readYourWrites bool
	ops            []keelwright.Op // in steps, a service may come twice
}

const (
	keyPrefix = "key "    // of a line in the outbox that names a booking
	stepped   = "stepped" // stands for the payloads of a booking's transaction

	ignoredSteps = "failed steps ignored"

	lastMoments = 2 * time.Second // of the retention
)

func (s settings) booking(name string) booking {
	random, services := rand.New(rand.NewChaCha8(sha256.Sum256([]byte(name)))), s.callees()
	b := booking{name: name, steps: random.IntN(2) == 0, readYourWrites: random.IntN(2) == 0}
	b.saved = !b.steps && random.IntN(3) == 0
	if !b.saved && random.IntN(2) == 0 {
		b.keyAt = services[random.IntN(len(services))]
	}
	for _, i := range random.Perm(len(services))[:2+random.IntN(min(len(services), mostServices)-1)] {
		o := order{fmt.Sprint(random.IntN(keysEach)), book, name}
		if random.IntN(100) == 0 || s.Habits.Hot {
			o.key = "hot"
		}
		b.ops = append(b.ops, s.op(services[i], o))
	}
	if s.Habits.Alone {
		b.saved, b.keyAt, b.ops = false, services[0], b.ops[:1]
		b.ops[0].Service = b.keyAt
	}
	if b.steps && random.IntN(3) == 0 {
		b.ops = append(b.ops, b.ops[0])
	}
	return b
}

func (b booking) services() []string { return slices.Collect(maps.Keys(payloads(b.ops))) }

// An attempt is one call of the SDK for a booking. The trace finds it in the call's context.
type attempt struct {
	booking, call string
	runs          []string      // the results of the steps, in the latest try
	since         time.Duration // the call began
	wait          time.Duration // that its context allows
	submitted     time.Duration // its latest transaction was submitted
}

type attemptKey struct{}

func newAttempt(b booking) *attempt {
	return &attempt{booking: b.name, call: fmt.Sprintf("%016x", rand.Uint64()), since: now()}
}

// pursue sees a booking through, while the stranger may be trying its key too.
func (c *client) pursue(ctx context.Context, b booking, wait time.Duration) {
	if b.saved {
		c.submitAndAwait(ctx, b, wait)
		return
	}
	if c.Habits.LateKeys {
		if end := now() + c.KeyRetention; c.attempt(b, wait) == committed && b.keyAt != "" && untilJustBefore(ctx, end) {
			c.attempt(b, longWait)
		}
		return
	}
	if b.keyAt != "" && (rand.N(3) == 0 || c.Habits.Alone) {
		c.offerKey(c.outbox, b.name)
	}
	for {
		result, err := c.attemptWithError(b, wait)
		if result != unknown || b.keyAt == "" || ctx.Err() != nil || asksForAList(fmt.Sprint(err)) {
			break
		}
		wait = longWait
		sleep(ctx, 100*time.Millisecond)
	}
	for i := 0; i < 3 && c.Habits.RetriedKeys && b.keyAt != ""; i++ {
		if sleep(ctx, rand.N(700*time.Millisecond)); ctx.Err() == nil {
			c.attempt(b, longWait)
		}
	}
}

// offerKey has the process that follows a file try a booking's key.
func (c *client) offerKey(file *os.File, booking string) {
	_, err := fmt.Fprintf(file, "\n%s%s.\n", keyPrefix, booking)
	must(err)
}

// untilJustBefore sleeps until some time in the last two seconds before end, and reports whether the client is to go on.
func untilJustBefore(ctx context.Context, end time.Duration) bool {
	sleep(ctx, end-now()-rand.N(lastMoments))
	return ctx.Err() == nil
}

func (c *client) attempt(b booking, wait time.Duration) string {
	result, _ := c.attemptWithError(b, wait)
	return result
}

func (c *client) attemptWithError(b booking, wait time.Duration) (string, error) {
	a := newAttempt(b)
	a.wait = wait
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), attemptKey{}, a), wait)
	defer cancel()
	var opts []keelwright.TxOption
	if b.keyAt != "" {
		opts = append(opts, keelwright.Key(b.keyAt, b.name))
	}
	if b.readYourWrites {
		opts = append(opts, keelwright.ReadYourWrites())
	}
	if !b.steps {
		result, err := c.Exec(ctx, b.ops, opts...)
		return c.report(a, result, err, b.readYourWrites), err
	}
	result, err := c.Run(ctx, func(ctx context.Context) error { return c.takeSteps(ctx, a, b.ops) }, opts...)
	return c.report(a, result, err, b.readYourWrites), err
}

// takeSteps sometimes waits after a step, so that a kill finds it there, or gives up.
func (c *client) takeSteps(ctx context.Context, a *attempt, ops []keelwright.Op) error {
	a.runs = nil
	for i, op := range ops {
		if c.Habits.Heedless && i > 0 && rand.N(20) == 0 {
			op.Payload = []byte(order{parseOrder(string(op.Payload)).key, []string{fail, decline}[rand.N(2)], a.booking}.String())
		}
		value, err := c.step(ctx, op)
		if err != nil && (c.Habits.Heedless || c.Habits.Halfway) {
			c.record.add(event{Kind: reached, Text: ignoredSteps, Count: 1})
			again := slices.ContainsFunc(ops[:i], func(before keelwright.Op) bool { return before.Service == op.Service })
			if again || !errors.Is(err, keelwright.ErrDeclined) { // only a service's first step may be declined and left out
				a.runs = append(a.runs, "a step that failed") // which no ledger has, so that a commit shows
			}
			continue
		} else if err != nil {
			return err
		}
		run := unpad(value)
		a.runs = append(a.runs, run)
		if err := keelwright.SetResult(ctx, fmt.Sprint("step ", i), []byte(run)); err != nil {
			return err
		}
		switch p := rand.Float64(); {
		case p < 0.001:
			time.Sleep(keelwright.Lease - 200*time.Millisecond + rand.N(time.Second))
		case p < 0.01:
			return errors.New("gave up on purpose")
		case p < 0.04:
			time.Sleep(rand.N(500 * time.Millisecond))
		}
	}
	return nil
}

func (c *client) step(ctx context.Context, op keelwright.Op) ([]byte, error) {
	if c.joins(op.Service) {
		return c.callJoined(ctx, op)
	}
	if op.By != "" {
		ctx = keelwright.By(ctx, op.By)
	}
	return keelwright.Step(ctx, op.Service, op.Payload)
}

// submitAndAwait lets the stranger submit a saved copy too, so that a handler may run more than once.
func (c *client) submitAndAwait(ctx context.Context, b booking, wait time.Duration) {
	a := newAttempt(b)
	tx, err := c.BeginWithResults(ctx, b.ops...)
	if err != nil {
		return
	}
	if c.Sharded {
		b.ops = tx.Ops() // which name the shards
	}
	c.beganBooking(a, tx.ID(), b.ops)
	save(c.outbox, tx)
	result := c.submit(tx, wait)
	for result == unknown && ctx.Err() == nil {
		result = c.submit(tx, longWait)
	}
	if result == committed {
		c.await(a, tx.ID(), b)
		if c.Habits.LateKeys && untilJustBefore(ctx, a.since+c.KeyRetention) {
			c.await(&attempt{booking: b.name, call: a.call, since: now()}, tx.ID(), b)
		}
	}
}

func (c *client) await(a *attempt, id keelwright.ID, b booking) {
	ctx, cancel := context.WithTimeout(context.Background(), longWait)
	defer cancel()
	result, err := c.Await(ctx, id, b.services()...)
	c.report(a, result, err, true)
}

// revisit asks again for the results of a transaction that has committed, in the way that the documents offer.
func (c *client) revisit(begun event, id keelwright.ID) {
	if b := c.booking(begun.Booking); b.keyAt != "" {
		c.attempt(b, longWait)
	} else if !b.steps {
		b.ops = nil
		for service := range begun.Ops { // which name any shards
			b.ops = append(b.ops, keelwright.Op{Service: service})
		}
		c.await(&attempt{booking: b.name, call: begun.Call, since: now()}, id, b)
	}
}

func (c *client) beganBooking(a *attempt, id keelwright.ID, ops []keelwright.Op) {
	e := event{Kind: begun, Tx: id.String(), Work: id.String(), Ops: map[string]string{}, Service: ops[0].Service,
		Since: a.since, Booking: a.booking, Call: a.call, Runs: a.runs}
	for _, op := range ops {
		e.Ops[op.Service] = stepped
	}
	e.Callees = c.booking(a.booking).services()
	c.record.add(e)
}

// report records what a call returned. If that promises that the work can be read, it reads it.
func (c *client) report(a *attempt, result keelwright.Result, err error, readable bool) string {
	e := answer(result.ID.String(), a.since, err)
	e.Kind, e.At, e.Booking, e.Call, e.Wait = returned, now(), a.booking, a.call, a.wait
	if errors.As(err, new(*keelwright.UnappliedError)) {
		if c.booking(a.booking).keyAt != "" && errors.Is(err, keelwright.ErrUnknown) { // with a key, it must match that too
			e.Result = strings.TrimPrefix(strings.TrimPrefix(e.Result, unknown), expired)
		}
		e.Result += unapplied
		if errors.Is(err, keelwright.ErrExpired) {
			e.Cause = expired
		}
	}
	if c.record.node == snoop || c.record.node == inspector && e.Result == unknown {
		e.Text = fmt.Sprint(err) // which may not give the id away either
	} else if c.Habits.Snooped && err == nil && !result.Repeated && c.booking(a.booking).keyAt != "" {
		c.offerKey(c.usedKeys, a.booking)
	}
	e.Repeated, e.Readable = result.Repeated, readable && err == nil
	for _, value := range result.Values {
		if run := unpad(value); len(value) > 0 && !slices.Contains(e.Runs, run) {
			e.Runs = append(e.Runs, run)
		}
	}
	c.record.add(e)
	for _, run := range e.Runs {
		if service := parseRun(run).service; e.Readable && c.databases[service] != nil {
			var n int
			// A server that is down shows nothing either way.
			if c.databases[service].QueryRow("SELECT count(*) FROM ledger WHERE payload = '"+run+"'").Scan(&n) == nil {
				c.record.add(event{Kind: read, Booking: a.booking, Service: service, Count: n})
			}
		}
	}
	return e.Result
}

// A run is one execution of a handler. Its text is both the handler's result and its entry in the ledger.
type run struct {
	order
	service, nonce string
}

func runOf(payload []byte, service string) string {
	return fmt.Sprintf("%s %s %016x", payload, service, rand.Uint64())
}

func parseRun(text string) (r run) {
	fmt.Sscan(text, &r.key, &r.then, &r.work, &r.service, &r.nonce) // what is missing stays empty
	return r
}

// padding makes a result too large to travel with a vote.
var padding = strings.Repeat("-", 2000)

func unpad(value []byte) string { return strings.TrimSuffix(string(value), padding) }

// entry returns what a handler writes in its ledger, and for a booking also sets that as its result.
func entry(req keelwright.Request) string {
	if parseOrder(string(req.Payload)).then != book {
		return string(req.Payload)
	}
	text := runOf(req.Payload, req.Service)
	if rand.N(5) == 0 {
		must(req.SetResult([]byte(text + padding)))
	} else {
		must(req.SetResult([]byte(text)))
	}
	return text
}
