package library

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/conform/script"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

// killTime is how long a script sleeps for the suite to kill something.
const killTime = time.Second

var killCases = []testCase{
	{"kills: a client that loses its agent says unknown, with the id, and connects again", func(t *trial) {
		reached, await := t.signal()
		wait := t.later(t.a, commit(op(native, t.add("x"), reached, sleep(killTime))))
		await()
		t.a.agent.Kill()
		answer := wait()
		if answer == nil || answer.Error == nil || answer.Error.Kind != stream.Unknown || answer.Error.Tx == "" {
			t.fatalf("it gave %s", encode(answer))
		}
		t.check(t.revive(t.ctx))
		outcome := t.succeed(t.a, script.Order{Op: "lookup", Tx: answer.Error.Tx}).Outcome
		t.wantCount("x", map[string]int{"committed": 1, "aborted": 0}[outcome], native)
	}},
	{"kills: without its agent, a client with a key says unknown, and one with none says refused", func(t *trial) {
		order := exec(op(native, t.add("x")))
		order.Key, order.TimeoutMs = &stream.Key{Service: native, Key: t.key("order")}, 1000
		t.succeed(t.peer, order)
		t.a.agent.Kill()
		plain := order
		plain.Key = nil
		t.atOnce(3, func(i int) {
			switch i {
			case 0:
				t.refuse(t.a, order, stream.Unknown)
			case 1:
				t.refuse(t.a, plain, stream.Refused)
			default:
				t.refuse(t.peer, run(call(first, t.a.url(), t.add("x"))), stream.Aborted)
			}
		})
		began := time.Now()
		for range 10 {
			t.refuse(t.a, plain, stream.Refused)
		}
		if took := time.Since(began); took > 9*time.Second {
			t.fatalf("ten more requests took %v, so each waited afresh for the agent, which would take all of a server's threads", took)
		}
		t.wantCount("x", 1, native)
		t.wantCount("x", 0, first)
	}},
	{"kills: a client that dies between steps leaves nothing", func(t *trial) {
		reached, await := t.signal()
		wait := t.later(t.a, run(t.add("x"), step(second, t.add("x")), call(native, t.peer.url(), t.add("x")), reached, sleep(time.Hour)))
		await()
		t.a.killApp()
		wait()
		t.wantCount("x", 0, first, second, native)
	}},
	{"kills: an application that dies in a handler leaves nothing", func(t *trial) {
		reached, await := t.signal()
		wait := t.later(t.peer, commit(op(second, t.add("x"), reached, sleep(time.Hour)), op(native, t.add("x"))))
		await()
		t.b.killApp()
		if answer := wait(); answer.Error == nil || answer.Error.Kind != stream.Aborted {
			t.fatalf("its transaction gave %s", encode(answer))
		}
		t.wantCount("x", 0, second, native)
	}},
	{"kills: a part that was prepared outlives the application and the agent", func(t *trial) {
		wait := t.later(t.peer, exec(op(second, t.add("x")), op(native, t.add("x"), sleep(killTime))))
		t.eventually("the part is prepared", func() bool {
			return t.count(`SELECT count(*) FROM pg_prepared_xacts WHERE gid LIKE '%:b:%'`)+t.stored(second, "x") > 0
		})
		t.b.killApp()
		t.b.agent.Kill()
		t.check(t.revive(t.ctx))
		switch answer := wait(); {
		case answer.Error == nil && answer.Values[second] == "1":
			t.wantCount("x", 1, second, native)
		case answer.Error != nil && answer.Error.Kind == stream.Aborted: // its vote had not been sent
			t.wantCount("x", 0, second, native)
		default:
			t.fatalf("its transaction gave %s", encode(answer))
		}
	}},
	{"kills: under load, every answer is true and every key commits once", func(t *trial) {
		t.underLoad(t.b.killApp, func() { t.b.agent.Kill() }, t.a.killApp, func() { t.a.agent.Kill() },
			func() { t.a.agent.Kill(); t.b.agent.Kill(); t.b.killApp() })
	}},
}

// A booking is one transaction of the load, which adds to a row of its own in each service.
type booking struct {
	name   string
	order  script.Order
	answer *script.Answer // nil if its client was killed
}

func (t *trial) newBooking(n int) *booking {
	b := &booking{name: fmt.Sprint("booking", n)}
	add := t.add(b.name)
	b.order = []script.Order{
		commit(op(first, add), op(second, add), op(native, add)),
		exec(op(first, add), op(second, committed(add)), op(native, add)),
		run(step(first, add), step(second, add), step(native, add)),
		run(call(first, t.a.url(), committed(add), call(second, t.b.url(), add, call(native, t.peer.url(), add)))),
	}[n%4]
	if b.order.TimeoutMs = 5000; b.order.Op != "commit" && n/4%2 == 0 {
		b.order.Key = &stream.Key{Service: second, Key: t.key(b.name)}
	}
	return b
}

// underLoad makes each fault in turn while transactions of every style commit, and then audits them.
func (t *trial) underLoad(faults ...func()) {
	var (
		mu        sync.Mutex
		bookings  []*booking
		begun     atomic.Int64
		commits   atomic.Int64
		stopping  atomic.Bool
		customers sync.WaitGroup
	)
	stop := func() {
		stopping.Store(true)
		customers.Wait()
	}
	defer stop()
	for i := range 9 {
		customers.Go(func() {
			for c := []client{t.a, t.b, t.peer}[i%3]; !stopping.Load(); {
				b := t.newBooking(int(begun.Add(1)))
				if answer, err := c.obey(t.ctx, b.order); err == nil {
					b.answer = &answer
				}
				mu.Lock()
				bookings = append(bookings, b)
				mu.Unlock()
				if b.answer != nil && b.answer.Error == nil {
					commits.Add(1)
				} else {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	progress := func() {
		target := commits.Load() + 40
		t.eventually("transactions commit", func() bool { return commits.Load() >= target })
	}
	for _, fault := range faults {
		progress()
		fault()
		t.check(t.revive(t.ctx))
	}
	progress()
	stop()
	t.audit(bookings)
}

// audit checks each answer against the data, and then that trying each key again leaves it applied once.
func (t *trial) audit(bookings []*booking) {
	outcomes := map[*booking]keelwright.Outcome{}
	for _, b := range bookings {
		switch {
		case b.answer == nil:
		case b.answer.Error == nil || b.answer.Error.Kind == stream.Unapplied:
			outcomes[b] = keelwright.Committed
		case b.answer.Error.Kind == stream.Aborted || b.answer.Error.Kind == stream.Refused:
			outcomes[b] = keelwright.Aborted
		case b.answer.Error.Kind != stream.Unknown:
			t.fatalf("%s gave %s", b.name, encode(b.answer))
		case b.order.Key == nil:
			id, err := keelwright.ParseID(b.answer.Error.Tx)
			if err != nil {
				t.fatalf("%s has no key, and its outcome is unknown with no id to look up: %s", b.name, encode(b.answer))
			}
			outcomes[b], err = t.peer.client.Lookup(t.ctx, id)
			t.check(err)
		}
	}
	t.settle()
	for _, b := range bookings {
		counts := [3]int{t.stored(first, b.name), t.stored(second, b.name), t.stored(native, b.name)}
		all, none := counts == [3]int{1, 1, 1}, counts == [3]int{}
		if !all && !none || outcomes[b] == keelwright.Committed && !all || outcomes[b] == keelwright.Aborted && !none {
			t.fatalf("%s gave %s, and its three services applied it %v times", b.name, encode(b.answer), counts)
		}
		if b.order.Key != nil && (b.answer == nil || b.answer.Error != nil) {
			b.order.ReadYourWrites = true
			if again := t.succeed(t.a, b.order); again.Repeated != all {
				t.fatalf("%s had been applied %v times, and a repeat with its key gave %s", b.name, counts, encode(again))
			}
			t.wantCount(b.name, 1, first, second, native)
		}
	}
}
