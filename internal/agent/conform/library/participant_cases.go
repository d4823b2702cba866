package library

import (
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/agent/conform/script"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

var divisionByZero = statement("SELECT 1/0")

// savepoints is a script whose output is savepointsOutput, and which adds 3 to "x".
func (t *trial) savepoints() []action {
	return []action{
		committed(t.add("x")), rolledBack(t.add("x")), try(divisionByZero), t.add("x"),
		try(committed(t.add("x"), divisionByZero)), committed(t.add("x")),
	}
}

const savepointsOutput = "1 2 caught 2 3 caught 3"

// In these the library handles the payloads of a client in Go.
var participantCases = []testCase{
	{"participant: its part commits or aborts with the rest", func(t *trial) {
		t.succeed(t.peer, commit(op(second, t.add("x")), op(native, t.add("x"))))
		t.refuse(t.peer, commit(op(second, t.add("y"), committed(t.add("y"))), op(native, sleep(100*time.Millisecond), decline("no"))), stream.Aborted, "declined", native)
		t.wantCount("x", 1, second, native)
		t.wantCount("y", 0, second)
	}},
	{"participant: it can decline, and a failure is a vote of no", func(t *trial) {
		t.refuse(t.peer, commit(op(second, t.add("x"), decline("sold out"))), stream.Aborted, "declined", second, "sold out")
		t.refuse(t.peer, exec(op(second, t.add("x"), fail("a bug"))), stream.Aborted, "failed", second, "a bug")
		t.refuse(t.peer, run(step(second, t.add("x"), divisionByZero)), stream.Aborted, "failed", second)
		t.wantCount("x", 0, second)
	}},
	{"participant: it returns results, and sees the client and its trace context", func(t *trial) {
		t.succeed(t.peer, exec(op(second, echo(longText))), second, longText)
		t.succeed(t.peer, exec(op(second)), second, "")
		order := run(step(second, action{Do: "client"}, action{Do: "trace"}))
		order.Traceparent = traceparent
		t.succeed(t.peer, order, second, clientName+" "+traceparent)
	}},
	{"participant: a step sees the earlier ones", func(t *trial) {
		t.succeed(t.peer, run(step(second, t.add("x")), step(second, t.add("x"))), output, "1 2")
		t.wantCount("x", 2, second)
	}},
	{"participant: its database transactions and failed statements end as they would alone", func(t *trial) {
		t.succeed(t.peer, exec(op(second, t.savepoints()...)), second, savepointsOutput)
		t.wantCount("x", 3, second)
	}},
	{"participant: a statement that it repeats keeps working", func(t *trial) {
		for i := range 12 { // drivers prepare a statement at the server once they have used it a few times
			order := exec(op(second, rolledBack(t.add("y")), t.add("x"), t.add("x"), t.add("x")))
			order.ReadYourWrites = true
			t.succeed(t.peer, order, second, fmt.Sprint(1, 3*i+1, 3*i+2, 3*i+3))
		}
	}},
	{"participant: a lock conflict is tried again", func(t *trial) {
		t.succeed(t.peer, commit(op(second, t.add("x"), t.conflictOnce())))
		t.succeed(t.peer, run(step(second, t.add("y"), t.conflictOnce())))
		t.wantCount("x", 1, second)
		t.wantCount("y", 1, second)
	}},
	{"participant: it keeps a key", func(t *trial) {
		order := exec(op(second, t.add("x")))
		order.Key = &stream.Key{Service: second, Key: t.key("order")}
		if t.succeed(t.peer, order); !t.succeed(t.peer, order, second, "1").Repeated {
			t.fatalf("the second try was not a repeat")
		}
		t.wantCount("x", 1, second)
	}},
	{"participant: handlers run at once, each in its own transaction", func(t *trial) {
		t.atOnce(8, func(i int) {
			name := fmt.Sprint("x", i)
			if work := op(second, t.add(name), sleep(500*time.Millisecond), t.add(name)); i%2 == 0 { // in turn, they would miss the deadline
				t.succeed(t.peer, exec(work), second, "1 2")
			} else {
				t.refuse(t.peer, run(action{Do: "step", Service: second, Script: work.Payload}, fail("no")), stream.Aborted, "failed", "", "no")
			}
		})
		for i := range 8 {
			t.wantCount(fmt.Sprint("x", i), 2*(1-i%2), second)
		}
	}},
	{"participant: a handler that hangs loses its locks, and holds up no other", func(t *trial) {
		inCode, awaitCode := t.signal()
		inSQL, awaitSQL := t.signal()
		hung := []func() *script.Answer{
			t.later(t.peer, commit(op(second, t.add("x"), inCode, sleep(time.Hour)))),
			t.later(t.peer, commit(op(second, t.add("y"), inSQL, statement("SELECT pg_sleep(3600)")))),
		}
		awaitCode()
		awaitSQL()
		t.succeed(t.peer, commit(op(second, t.add("z"))))
		for _, wait := range hung {
			if answer := wait(); answer.Error == nil || answer.Error.Kind != stream.Aborted {
				t.fatalf("a transaction whose handler hung gave %s", encode(answer))
			}
		}
		t.wantCount("x", 0, second)
		t.wantCount("y", 0, second)
		t.b.killApp() // its handler is still asleep
	}},
}
