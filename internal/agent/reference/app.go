package reference

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/keelwright/keelwright/internal/agent/conform/script"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

// RunTestApplication is the program that `keelwright conform library` tests. Each library has one.
func RunTestApplication(ctx context.Context, socket, port string) error {
	lib := Open(ctx, socket, func(s *Scope, payload []byte) ([]byte, error) { return script.Run(ctx, scripted{s}, payload) })
	routes := http.NewServeMux()
	routes.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
		if !lib.Connected() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	routes.Handle("POST /script", lib.Middleware(script.Handler(func(r *http.Request) script.Environment { return scripted{ScopeOf(r)} })))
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
		output, err := script.Run(ctx, scripted{s}, []byte(o.Script))
		s.SetResult(script.OutputName, output)
		return err
	})
	return script.Answer{Tx: reply.Tx, Outcome: reply.Outcome, Repeated: reply.Repeated, Values: script.Texts(reply.Values), Error: reply.Error}
}

// scripted is a scope as a script's environment. The scope is nil outside a transaction.
type scripted struct{ *Scope }

func (s scripted) Query(ctx context.Context, sql string, args ...any) (string, error) {
	conn, err := s.Database(ctx)
	if err != nil {
		return "", err
	}
	return script.Query(ctx, conn, sql, args...)
}

func (s scripted) Transaction(ctx context.Context, commit bool, f func(script.Environment) error) error {
	conn, err := s.Database(ctx)
	if err != nil {
		return err
	}
	tx, err := conn.Begin(ctx)
	if err != nil {
		return err
	}
	if err := f(s); err != nil || !commit {
		return errors.Join(err, tx.Rollback(ctx))
	}
	return tx.Commit(ctx)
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
