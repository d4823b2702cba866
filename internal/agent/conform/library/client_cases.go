package library

import (
	"fmt"
	"strings"
	"sync"

	"github.com/keelwright/keelwright/internal/agent/conform/script"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

const (
	output      = script.OutputName
	traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	clientName  = "client"
)

// longText takes several reads of a socket, some of which end inside a character.
var longText = strings.Repeat("é\"\n€", 4000)

// In these the library is the client of a service in Go.
var clientCases = []testCase{
	{"client: a commit is applied, and can be looked up", func(t *trial) {
		done := t.succeed(t.a, commit(op(native, t.add("x"))))
		t.wantCount("x", 1, native)
		if got := t.succeed(t.a, script.Order{Op: "lookup", Tx: done.Tx}); got.Outcome != "committed" {
			t.fatalf("its lookup gave %s", encode(got))
		}
	}},
	{"client: an abort says who declined and why", func(t *trial) {
		aborted := t.refuse(t.a, commit(op(native, t.add("x"), decline("sold out"))), stream.Aborted, "declined", native, "sold out")
		t.wantCount("x", 0, native)
		if got := t.succeed(t.a, script.Order{Op: "lookup", Tx: aborted.Error.Tx}); got.Outcome != "aborted" {
			t.fatalf("its lookup gave %s", encode(got))
		}
	}},
	{"client: bad input is invalid", func(t *trial) {
		t.refuse(t.a, commit(op("nobody")), stream.Invalid)
		t.refuse(t.a, commit(op(native), op(native)), stream.Invalid)
		t.refuse(t.a, commit(op(native, echo(strings.Repeat("x", 70_000)))), stream.Invalid)
		t.refuse(t.a, script.Order{Op: "lookup", Tx: "nonsense"}, stream.Invalid)
	}},
	{"client: exec returns results, and await returns them again", func(t *trial) {
		done := t.succeed(t.a, exec(op(native, echo(longText))), native, longText)
		t.succeed(t.a, script.Order{Op: "await", Tx: done.Tx, Services: []string{native}}, native, longText)
		t.succeed(t.a, exec(op(native)), native, "")
	}},
	{"client: steps see earlier ones, and commit together", func(t *trial) {
		t.succeed(t.a, run(step(native, t.add("x")), step(native, t.add("x"))), native, "2", output, "1 2")
		t.wantCount("x", 2, native)
	}},
	{"client: a function that fails commits nothing", func(t *trial) {
		t.refuse(t.a, run(step(native, t.add("x")), fail("changed its mind")), stream.Aborted, "failed")
		t.wantCount("x", 0, native)
	}},
	{"client: a declined step ends the function, unless that goes on without it", func(t *trial) {
		no := step(native, t.add("x"), decline("sold out"))
		t.refuse(t.a, run(no), stream.Aborted, "declined", native, "sold out")
		t.succeed(t.a, run(try(no), step(native, t.add("y"))), output, "caught 1")
		t.wantCount("x", 0, native)
		t.wantCount("y", 1, native)
	}},
	{"client: a failed step aborts even if its error is ignored", func(t *trial) {
		t.refuse(t.a, run(step(native, t.add("x")), try(step(native, fail("a bug")))), stream.Aborted, "failed", native, "a bug")
		t.wantCount("x", 0, native)
	}},
	{"client: the function runs again after a conflict", func(t *trial) {
		t.succeed(t.a, run(step(native, t.add("x")), step(native, t.conflictOnce())), output, "1")
		t.wantCount("x", 1, native)
	}},
	{"client: a key commits once, whichever client repeats it", func(t *trial) {
		for name, order := range map[string]script.Order{"x": run(step(native, t.add("x"))), "y": exec(op(native, t.add("y")))} {
			order.Key = &stream.Key{Service: native, Key: t.key(name)}
			done := t.succeed(t.a, order, native, "1")
			for _, c := range []client{t.a, t.b, t.peer} {
				if again := t.succeed(c, order, native, "1"); done.Repeated || !again.Repeated || again.Tx != done.Tx {
					t.fatalf("the first try gave %s, and a repeat %s", encode(done), encode(again))
				}
			}
			t.wantCount(name, 1, native)
		}
	}},
	{"client: it reads its writes", func(t *trial) {
		for i := range 40 {
			order := []script.Order{exec(op(native, t.add("x")), op(second, t.add("x"))), run(step(native, t.add("x")), step(second, t.add("x")))}[i%2]
			order.ReadYourWrites = true
			if t.succeed(t.a, order); t.stored(second, "x") != i+1 || t.stored(native, "x") != i+1 {
				t.fatalf("transaction %d had not been applied when it returned", i+1)
			}
		}
	}},
	{"client: its trace context reaches the service", func(t *trial) {
		for _, order := range []script.Order{exec(op(native, action{Do: "trace"})), run(step(native, action{Do: "trace"}))} {
			order.Traceparent = traceparent
			t.succeed(t.a, order, native, traceparent)
		}
	}},
	{"client: requests in flight at once each get their own answer", func(t *trial) {
		t.atOnce(12, func(i int) {
			for j := range 8 {
				word := fmt.Sprint(i, "-", j)
				t.succeed(t.a, []script.Order{exec(op(native, echo(word))), run(step(native, echo(word)))}[j%2], native, word)
			}
		})
	}},
}

func (t *trial) atOnce(n int, f func(int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { f(i) })
	}
	all.Wait()
}
