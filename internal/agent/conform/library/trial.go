package library

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/agent/conform/script"
)

// A client is a library's test application, or the peer in Go.
type client interface {
	// obey fails only if there is no answer, as when the process is killed.
	obey(context.Context, script.Order) (script.Answer, error)
}

func (n *node) obey(ctx context.Context, o script.Order) (answer script.Answer, err error) {
	status, body, err := send(ctx, http.MethodPost, "http://"+n.address+"/client", encode(o))
	if err == nil && (status != http.StatusOK || json.Unmarshal(body, &answer) != nil) {
		err = fmt.Errorf("POST /client gave status %d and %.300q", status, body)
	}
	return answer, err
}

func send(ctx context.Context, method, url, body string, header ...string) (int, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	return roundTrip(freshConnections, request)
}

func encode(v any) string {
	text, _ := json.Marshal(v) // the suite's types always can be
	return string(text)
}

// These build scripts and orders.

type action = script.Action

func of(actions ...action) string { return encode(append([]action{}, actions...)) }

// handling is the script of a handler, which may be one that only echoes.
func handling(actions ...action) string { return of(append([]action{{Do: "idle"}}, actions...)...) }

func echo(text string) action            { return action{Do: "echo", Text: text} }
func statement(sql string) action        { return action{Do: "sql", Text: sql} }
func decline(reason string) action       { return action{Do: "decline", Text: reason} }
func fail(reason string) action          { return action{Do: "fail", Text: reason} }
func sleep(d time.Duration) action       { return action{Do: "sleep", Ms: int(d.Milliseconds())} }
func try(actions ...action) action       { return action{Do: "try", Script: of(actions...)} }
func committed(in ...action) action      { return action{Do: "commit", Script: of(in...)} }
func rolledBack(in ...action) action     { return action{Do: "rollback", Script: of(in...)} }
func op(s string, a ...action) script.Op { return script.Op{Service: s, Payload: handling(a...)} }

func step(service string, actions ...action) action {
	return action{Do: "step", Service: service, Script: handling(actions...)}
}

func call(service, url string, actions ...action) action {
	return action{Do: "call", Service: service, URL: url, Script: handling(actions...)}
}

func commit(ops ...script.Op) script.Order { return script.Order{Op: "commit", Ops: ops} }
func exec(ops ...script.Op) script.Order   { return script.Order{Op: "exec", Ops: ops} }
func run(actions ...action) script.Order   { return script.Order{Op: "run", Script: of(actions...)} }

// key makes a name the trial's own.
func (t *trial) key(name string) string { return fmt.Sprintf("%s_%d", name, t.index) }

func (t *trial) add(name string) action { return action{Do: "add", Text: t.key(name)} }

// signal returns an action, and a function that waits until some process has run it. A sequence shows its
// value at once, whatever becomes of the transaction.
func (t *trial) signal() (action, func()) {
	sequence := t.sequence()
	return statement("SELECT nextval('" + sequence + "')"), func() {
		t.eventually("the script has run", func() bool { return t.count("SELECT is_called::int FROM "+sequence) == 1 })
	}
}

// conflictOnce returns an action that loses a lock conflict the first time that it is run.
func (t *trial) conflictOnce() action {
	return statement("DO 'BEGIN IF nextval(''" + t.sequence() + "'') = 1 THEN RAISE lock_not_available; END IF; END'")
}

func (t *trial) sequence() string {
	name := fmt.Sprint("public.s", t.count(`SELECT txid_current()`))
	_, err := t.db.ExecContext(t.ctx, "CREATE SEQUENCE "+name)
	t.check(err)
	return name
}

func (t *trial) count(query string, args ...any) int { return t.number(t.db, query, args...) }

func (t *trial) number(db *sql.DB, query string, args ...any) (n int) {
	t.check(db.QueryRowContext(t.ctx, query, args...).Scan(&n))
	return n
}

func (t *trial) eventually(what string, holds func() bool) {
	for began := time.Now(); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Since(began) > waitLimit {
			t.fatalf("after %v it is still not true that %s", waitLimit, what)
		}
	}
}

// beside runs a function while a further node is up.
func (t *trial) beside(n *node, f func()) {
	ownAgent := n.agent == nil
	t.check(n.spawn())
	if ownAgent {
		defer n.agent.Stop() // the cluster reports a bad end when it stops
	}
	defer n.killApp()
	t.check(n.await(t.ctx))
	f()
}

// settle waits until no service holds a part or has work open.
func (t *trial) settle() {
	t.eventually("all locks are released", func() bool { return t.locks() == 0 })
}

func (t *trial) locks() int {
	return t.count(`SELECT count(*) FROM pg_locks l JOIN pg_class c ON c.oid = l.relation WHERE relname = 'counts'`)
}

func (t *trial) stored(service, name string) int {
	return t.count(`SELECT coalesce(sum(n), 0) FROM `+service+`.counts WHERE k = $1`, t.key(name))
}

// wantCount checks what some services have committed, once they have settled.
func (t *trial) wantCount(name string, want int, services ...string) {
	t.settle()
	for _, service := range services {
		if got := t.stored(service, name); got != want {
			t.fatalf("the service %s has committed %d additions to %q, and should have %d", service, got, t.key(name), want)
		}
	}
}

func (t *trial) ask(c client, o script.Order) script.Answer {
	o.TimeoutMs = cmp.Or(o.TimeoutMs, 20_000)
	answer, err := c.obey(t.ctx, o)
	t.check(err)
	return answer
}

// later begins an order whose client may be killed. The function waits for the answer, which is nil if there was none.
func (t *trial) later(c client, o script.Order) func() *script.Answer {
	answers := make(chan *script.Answer, 1)
	go func() {
		defer close(answers)
		o.TimeoutMs = 20_000
		if answer, err := c.obey(t.ctx, o); err == nil {
			answers <- &answer
		}
	}()
	return func() *script.Answer { return <-answers }
}

// succeed wants no error, and the given pairs of a name and a value among the result's.
func (t *trial) succeed(c client, o script.Order, values ...string) script.Answer {
	answer := t.ask(c, o)
	if answer.Error != nil {
		t.fatalf("%.600s\n       gave the error %s", encode(o), encode(answer.Error))
	}
	for i := 0; i < len(values); i += 2 {
		if got, ok := answer.Values[values[i]]; !ok || got != values[i+1] {
			t.fatalf("%.600s\n       gave the values %.200q, and %q should be %.200q", encode(o), answer.Values, values[i], values[i+1])
		}
	}
	return answer
}

// refuse wants an error of some kind, and as many as are given of its cause, its service and part of its reason.
func (t *trial) refuse(c client, o script.Order, kind string, details ...string) script.Answer {
	answer := t.ask(c, o)
	e, n := answer.Error, len(details)
	if e == nil || e.Kind != kind || n > 0 && e.Cause != details[0] || n > 1 && e.Service != details[1] || n > 2 && !strings.Contains(e.Reason, details[2]) {
		t.fatalf("%.600s\n       gave %.600s, and should have given the error %s %q", encode(o), encode(answer), kind, details)
	}
	return answer
}
