//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// An action is one of a test application's, as sdk/protocol.md lists them.
type action map[string]any

func scriptOf(actions ...action) string {
	text, err := json.Marshal(actions)
	must(err)
	return string(text)
}

var sleepAction = regexp.MustCompile(`"ms\\*":(\d+)`)

// sleepsIn adds up the sleeps of a script, and of those inside it.
func sleepsIn(script string) (sum time.Duration) {
	for _, found := range sleepAction.FindAllStringSubmatch(script, -1) {
		ms, err := strconv.Atoi(found[1])
		must(err)
		sum += time.Duration(ms) * time.Millisecond
	}
	return sum
}

// A libraryRun is a row of a ledger: one run of the place-th of the writes that a call made for a booking.
type libraryRun struct {
	booking, call string
	place, writes int
	service       string
	number        string // which the trigger adds, and the handler returns
}

const libraryRunFormat = "%s %s %d %d %s"

func (r libraryRun) String() string {
	return fmt.Sprintf(libraryRunFormat, r.booking, r.call, r.place, r.writes, r.service)
}

func parseLibraryRun(text string) (r libraryRun) {
	fmt.Sscanf(text, libraryRunFormat+" %s", &r.booking, &r.call, &r.place, &r.writes, &r.service, &r.number) // what is missing stays empty
	return r
}

// write returns the script with which a service makes one run. Some also make writes that must not be kept.
func write(run libraryRun, leased bool) string {
	key := fmt.Sprint(rand.N(keysEach))
	if rand.N(100) == 0 {
		key = "hot"
	}
	add, unwanted := action{"do": "add", "text": run.String()}, run
	unwanted.place = -1
	insert := action{"do": "sql", "text": fmt.Sprintf("INSERT INTO counts VALUES ('%s', 0)", unwanted)}
	script := []action{{"do": "sql", "text": "INSERT INTO stock VALUES ('" + key + "', 1) ON CONFLICT (k) DO UPDATE SET n = stock.n + 1"}}
	if leased {
		script = append(script, action{"do": "sql", "text": "INSERT INTO leased VALUES (1)"})
	}
	switch p := rand.Float64(); {
	case p < 0.01:
		script = append(script, insert, action{"do": "decline", "text": declineReason(run.booking)})
	case p < 0.015:
		script = append(script, insert, action{"do": "fail", "text": "failed on purpose"})
	case p < 0.016:
		script = append(script, add, action{"do": "sleep", "ms": 2500 + rand.N(5000)})
	case p < 0.04:
		script = append(script, add, action{"do": "sleep", "ms": rand.N(300)})
	case p < 0.1:
		script = append(script, add, action{"do": "rollback", "script": scriptOf(insert)})
	case p < 0.15:
		failing := action{"do": "commit", "script": scriptOf(insert, action{"do": "sql", "text": "SELECT 1 / 0"})}
		script = append(script, action{"do": "try", "script": scriptOf(failing)}, add)
	case p < 0.35:
		script = append(script, action{"do": "commit", "script": scriptOf(add)})
	default:
		script = append(script, add)
	}
	return scriptOf(script...)
}

// libraryRequest makes one call's request to the application of a service. Whether the booking has a key,
// and which services it has, follow from its name.
func (s settings) libraryRequest(booking, call, at string) (request map[string]any, services []string) {
	random, all := rand.New(rand.NewChaCha8(sha256.Sum256([]byte(booking)))), s.services()
	for _, i := range random.Perm(len(all))[:2+random.IntN(2)] {
		services = append(services, all[i])
	}
	op := []string{"commit", "exec", "run", "run"}[random.IntN(4)]
	request = map[string]any{"op": op}
	if op != "commit" {
		request["readYourWrites"] = rand.N(2) == 0
		if random.IntN(2) == 0 {
			request["key"] = map[string]string{"service": all[random.IntN(len(all))], "key": booking}
		}
	}
	var ops, steps []action
	for i, service := range services {
		run := libraryRun{booking: booking, call: call, place: i, writes: len(services), service: service}
		script := write(run, op == "run")
		ops = append(ops, action{"service": service, "payload": script})
		switch {
		case service == at: // in the function's own database
			var own []action
			must(json.Unmarshal([]byte(script), &own))
			steps = append(steps, own...)
		case rand.N(2) == 0:
			steps = append(steps, action{"do": "step", "service": service, "script": script})
		default:
			joined := action{"do": "call", "service": service, "url": "http://" + s.appAddress(service) + "/script", "script": script}
			if s.Habits.Heedless && !strings.Contains(script, "decline") { // which alone may be left out of a try
				if rand.N(10) == 0 {
					run.place = -1
					joined["script"] = scriptOf(action{"do": "add", "text": run.String()}, action{"do": "fail", "text": "failed on purpose"})
				}
				joined = action{"do": "try", "script": scriptOf(joined)}
			}
			steps = append(steps, joined)
		}
	}
	if op == "run" {
		request["script"] = scriptOf(steps...)
	} else {
		request["ops"] = ops
	}
	return request, services
}

type libraryReply struct {
	Tx, Outcome string
	Values      map[string]string
	Repeated    bool
	Error       *struct{ Kind, Cause, Service, Reason, Tx string }
}

var toApplications = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}} // so that nothing is sent twice

// askLibrary reports false if the application gave no answer.
func (c *client) askLibrary(ctx context.Context, at string, request map[string]any, wait time.Duration) (reply libraryReply, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, wait+2*goodSpell)
	defer cancel()
	request["timeoutMs"] = wait.Milliseconds()
	body, err := json.Marshal(request)
	must(err)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.appAddress(at)+"/client", bytes.NewReader(body))
	must(err)
	req.Header.Set("Content-Type", "application/json")
	resp, err := toApplications.Do(req)
	if err != nil {
		return reply, false
	}
	defer resp.Body.Close()
	return reply, resp.StatusCode == http.StatusOK && json.NewDecoder(resp.Body).Decode(&reply) == nil
}

// bookByLibrary has any of the applications make a booking, and then does what the documents allow on
// an unknown answer. Some keys are tried in two languages at once, and some again afterwards.
func (c *client) bookByLibrary(ctx context.Context, booking string) {
	wait := longWait
	if rand.N(10) == 0 { // so that it gives up at any stage
		wait = time.Millisecond + rand.N(100*time.Millisecond)
	}
	request, _ := c.libraryRequest(booking, "", "")
	keyed := request["key"] != nil
	if keyed && rand.N(4) == 0 {
		c.calls.Go(func() {
			if sleep(ctx, rand.N([]time.Duration{10 * time.Millisecond, 20 * time.Second}[rand.N(2)])); ctx.Err() == nil {
				c.callLibrary(ctx, booking, longWait)
			}
		})
	}
	e := c.callLibrary(ctx, booking, wait)
	for try := 0; keyed && (e.Result == unknown || e.Result == unanswered) && try < 4; try++ {
		if sleep(ctx, time.Second<<try); ctx.Err() != nil {
			return
		}
		e = c.callLibrary(ctx, booking, longWait)
	}
	if e.Tx != "" && (e.Result == unknown || rand.N(10) == 0) {
		for ctx.Err() == nil && !c.lookUpByLibrary(ctx, e.Tx) {
			sleep(ctx, time.Second)
		}
	}
}

func (c *client) anyService() string { return c.services()[rand.N(len(c.Stores))] }

func (c *client) callLibrary(ctx context.Context, booking string, wait time.Duration) event {
	e := event{Kind: called, Peer: c.anyService(), Booking: booking, Call: fmt.Sprintf("%016x", rand.Uint64()), Since: now(), Wait: wait}
	request, services := c.libraryRequest(booking, e.Call, e.Peer)
	e.Callees, e.Sleeps = services, sleepsIn(fmt.Sprint(request["script"]))
	reply, ok := c.askLibrary(ctx, e.Peer, request, wait)
	e.Work, e.Keyed, e.Tx, e.Repeated, e.Result = request["op"].(string), request["key"] != nil, reply.Tx, reply.Repeated, committed
	if failure := reply.Error; !ok {
		e.Result = unanswered
	} else if failure != nil {
		e.Result, e.Cause, e.Service, e.Text, e.Tx = failure.Kind, failure.Cause, failure.Service, failure.Reason, cmp.Or(e.Tx, failure.Tx)
	}
	for _, value := range reply.Values {
		for word := range strings.FieldsSeq(value) {
			if _, err := strconv.Atoi(word); err == nil && !slices.Contains(e.Runs, word) {
				e.Runs = append(e.Runs, word)
			}
		}
	}
	c.record.add(e)
	if e.Result == committed && request["readYourWrites"] == true {
		for _, service := range services {
			var n int
			// A server that is down shows nothing either way.
			if c.databases[service].QueryRowContext(ctx, "SELECT count(*) FROM counts WHERE k > $1 AND k < $2", booking+" ", booking+"!").Scan(&n) == nil {
				c.record.add(event{Kind: read, Booking: booking, Service: service, Count: n})
			}
		}
	}
	return e
}

func (c *client) lookUpByLibrary(ctx context.Context, tx string) (settled bool) {
	e := event{Kind: resolved, Peer: c.anyService(), Tx: tx, Since: now(), Wait: longWait, Result: unanswered}
	if reply, ok := c.askLibrary(ctx, e.Peer, map[string]any{"op": "lookup", "tx": tx}, longWait); ok && reply.Error != nil {
		e.Result = reply.Error.Kind
	} else if ok {
		e.Result = reply.Outcome
	}
	c.record.add(e)
	return e.Result != unknown && e.Result != unanswered
}

// inspectLibraries looks up, with the Go SDK, every id that a library gave out.
func (c *client) inspectLibraries() error {
	if !c.usesLibraries() {
		return nil
	}
	turns := make(chan struct{}, 256)
	defer c.calls.Wait()
	events, err := readRecord(".")
	for _, e := range events {
		if e.Kind != called || e.Tx == "" {
			continue
		}
		id, err := keelwright.ParseID(e.Tx)
		if err != nil {
			return err
		}
		turns <- struct{}{}
		c.calls.Go(func() {
			defer func() { <-turns }()
			ctx, cancel := context.WithTimeout(context.Background(), longWait)
			defer cancel()
			since := now()
			outcome, _ := c.Lookup(ctx, id) // an error comes with the outcome unknown
			c.record.add(event{Kind: resolved, Tx: e.Tx, Since: since, Result: outcomes[outcome]})
		})
	}
	return err
}
