package reference

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"

	"github.com/keelwright/keelwright/internal/agent/conform/script"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

// RunTestApplication is the program that `keelwright conform library` tests. Each library has one.
func RunTestApplication(ctx context.Context, socket, port string) error {
	pool, err := NewPool(ctx, os.Getenv("KEELWRIGHT_TEST_DATABASE"))
	if err != nil {
		return err
	}
	lib := Open(ctx, socket, pool, func(s *Scope, payload []byte) ([]byte, error) { return script.Run(ctx, newScripted(s), payload) })
	routes := http.NewServeMux()
	routes.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
		if !lib.Connected() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	routes.Handle("POST /script", lib.Join(func(s *Scope, r *http.Request) (int, []byte, error) { return script.Respond(r, newScripted(s)) }))
	routes.HandleFunc("POST /client", func(w http.ResponseWriter, r *http.Request) {
		var order script.Order
		body, err := io.ReadAll(r.Body)
		if err = errors.Join(err, json.Unmarshal(body, &order)); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(w).Encode(lib.obey(ctx, order)) // it fails only if the suite has gone
	})
	return http.ListenAndServe("127.0.0.1:"+port, routes)
}

func (lib *Library) obey(ctx context.Context, o script.Order) script.Answer {
	r := stream.Request{Op: o.Op, Key: o.Key, ReadYourWrites: o.ReadYourWrites, TimeoutMs: o.TimeoutMs,
		Tx: o.Tx, Services: o.Services, Trace: stream.Trace{Parent: o.Traceparent}}
	for _, op := range o.Ops {
		r.Ops = append(r.Ops, stream.Op{Service: op.Service, Payload: []byte(op.Payload)})
	}
	reply := lib.Do(r, func(s *Scope) error {
		output, err := script.Run(ctx, newScripted(s), []byte(o.Script))
		s.SetResult(script.OutputName, output)
		return err
	})
	return script.Answer{Tx: reply.Tx, Outcome: reply.Outcome, Repeated: reply.Repeated, Values: script.Texts(reply.Values), Error: reply.Error}
}

// scripted is a scope as a script's environment. The scope is nil outside a transaction.
type scripted struct {
	*Scope
	conn *Conn
}

func newScripted(s *Scope) scripted {
	if s == nil {
		return scripted{}
	}
	return scripted{s, s.Conn()}
}

func (s scripted) Query(_ context.Context, sql string, args ...any) ([]string, error) {
	if s.Scope == nil {
		return nil, errors.New("no case runs a statement outside a transaction")
	}
	_, values, err := s.conn.Query(sql, args...)
	return values, err
}

func (s scripted) Transaction(ctx context.Context, commit bool, f func(script.Environment) error) error {
	return script.Transact(ctx, s, commit, f)
}

func (s scripted) Idle(context.Context) {
	if s.Scope != nil {
		s.MayDoNothing()
	}
}

func (s scripted) Step(_ context.Context, service string, payload []byte) ([]byte, error) {
	return s.Scope.Step(service, payload)
}

func (s scripted) Post(_ context.Context, service, url string, body []byte) (int, []byte, error) {
	return s.Send(service, http.MethodPost, url, body)
}

func (scripted) Decline(reason string) error          { return Decline(reason) }
func (s scripted) ClientName(context.Context) string  { return s.Client }
func (s scripted) Traceparent(context.Context) string { return s.Trace.Parent }
