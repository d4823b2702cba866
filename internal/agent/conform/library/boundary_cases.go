package library

import (
	"strconv"
	"time"

	"github.com/keelwright/keelwright/internal/agent/conform/script"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

// lockLimit is the promise that work which is not prepared holds its locks for three seconds at most, and time to notice.
const lockLimit = 3*time.Second + 500*time.Millisecond

// unaware is a call whose handler does not say that it may do nothing.
func unaware(service, url string, actions ...action) action {
	return action{Do: "call", Service: service, URL: url, Script: of(actions...)}
}

var boundaryCases = []testCase{
	{"boundary: a handler that succeeds without using its transaction fails, unless it has said that it may", func(t *trial) {
		const advice = "without using its Keelwright transaction"
		t.refuse(t.peer, run(try(unaware(second, t.b.url(), echo("done")))), stream.Aborted, "failed", second, advice)
		t.refuse(t.peer, exec(script.Op{Service: second, Payload: of(echo("done"))}), stream.Aborted, "failed", second, advice)
		t.succeed(t.peer, run(call(second, t.b.url(), echo("done"))), output, "done")
	}},
	{"boundary: a statement or a further call is a use, and a 404 needs none", func(t *trial) {
		t.succeed(t.peer, run(unaware(second, t.b.url(), t.add("x"))), output, "1")
		t.succeed(t.peer, run(unaware(second, t.b.url(), call(native, t.peer.url(), t.add("x")))), output, "1")
		t.succeed(t.peer, run(try(unaware(second, t.b.url()+"?failure=404", fail("not found")))), output, "caught")
		t.wantCount("x", 1, second, native)
	}},
	{"boundary: a handler that returns a server error counts as failed", func(t *trial) {
		for _, status := range []int{408, 500, 503} {
			t.refuse(t.peer, run(try(call(second, t.b.url()+"?failure="+strconv.Itoa(status), t.add("x"), fail("a bug")))), stream.Aborted, "failed", second)
		}
		t.wantCount("x", 0, second)
	}},
	{"boundary: processes that share an agent keep each transaction's work in one of them", func(t *trial) {
		sibling, err := t.newNode(second, second)
		t.check(err)
		sibling.agent, sibling.suffix = t.b.agent, "-sibling"
		joined, stepped := call(second, t.alternate(t.b, sibling), t.add("x")), step(second, t.add("x"))
		order := run(joined, stepped, joined, stepped, joined)
		order.ReadYourWrites = true
		t.beside(sibling, func() {
			t.succeed(t.peer, order, output, "1 2 3 4 5")
			t.succeed(t.peer, run(stepped, stepped, joined, joined), output, "6 7 8 9")
		})
		t.wantCount("x", 9, second)
	}},
	{"boundary: an application that is paused before its vote loses its locks within the lease", func(t *trial) {
		for name, work := range map[string]action{"idle": echo(""), "busy": statement("SELECT pg_sleep(60)")} {
			reached, await := t.signal()
			began := time.Now()
			order := run(call(second, t.b.url(), t.add(name), reached, work), sleep(killTime))
			wait := t.later(t.peer, order)
			await()
			time.Sleep(killTime / 2) // for the handler to return, or its statement to begin
			t.whilePaused(t.b, func() {
				t.eventually("the lock is released", func() bool { return t.locks() == 0 })
				if took := time.Since(began); took > lockLimit {
					t.fatalf("work whose session was %s held its locks for %v", name, took)
				}
			})
			t.wantCount(name, map[bool]int{true: 1}[wait().Error == nil], second) // a later try may commit
		}
	}},
}

func (t *trial) whilePaused(n *node, f func()) {
	n.app.Signal(subprocess.Pause)
	defer n.app.Signal(subprocess.Resume)
	f()
}
