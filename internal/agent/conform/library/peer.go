package library

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/conform/script"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/postgres"
)

// A peer is the test application over the Go SDK, so that the library meets a client and a service that
// share none of its code.
type peer struct {
	client  *keelwright.Client
	db      *sql.DB
	http    *httptest.Server
	closers []func() error
}

func (p *peer) start(ctx context.Context, w *world) error {
	logger := keelwright.WithLogger(w.cfg.Logger)
	store, err := postgres.Open(ctx, w.server.DSN(native), func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		output, err := script.Run(ctx, environment{handlers: tx}, req.Payload)
		return cmp.Or(err, req.SetResult(output))
	}, postgres.WithConnections(32))
	if err != nil {
		return err
	}
	p.closers = append(p.closers, store.Close)
	service, err := keelwright.Start(context.WithoutCancel(ctx), w.cluster.Service(native), store, logger)
	if err != nil {
		return err
	}
	p.db = store.DB(service)
	p.http = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = kwhttp.Join(r, func(ctx context.Context) error { // the response shows any error
			status, body, err := script.Respond(r.WithContext(ctx), environment{db: p.db})
			if err != nil {
				status, body = http.StatusInternalServerError, []byte(err.Error())
			}
			w.WriteHeader(status)
			_, _ = w.Write(body) // it fails only if the caller has gone
			return err
		})
	}))
	kwhttp.Install(p.http.Config, service)
	p.http.Start()
	p.closers = append(p.closers, service.Close, p.db.Close)
	if p.client, err = keelwright.Dial(ctx, w.cluster.Client(), logger); err == nil {
		p.closers = append(p.closers, p.client.Close)
	}
	return err
}

func (p *peer) close() (err error) {
	if p.http != nil {
		p.http.Close()
	}
	for i := len(p.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, p.closers[i]())
	}
	return err
}

func (p *peer) url() string { return p.http.URL + "/script" }

// obey implements [client].
func (p *peer) obey(ctx context.Context, o script.Order) (script.Answer, error) {
	ctx, cancel := context.WithTimeout(stream.Trace{Parent: o.Traceparent}.Attach(ctx), time.Duration(o.TimeoutMs)*time.Millisecond)
	defer cancel()
	var ops []keelwright.Op
	for _, op := range o.Ops {
		ops = append(ops, keelwright.Op{Service: op.Service, Payload: []byte(op.Payload)})
	}
	var opts []keelwright.TxOption
	if o.Key != nil {
		opts = append(opts, keelwright.Key(o.Key.Service, o.Key.Key))
	}
	if o.ReadYourWrites {
		opts = append(opts, keelwright.ReadYourWrites())
	}
	var result keelwright.Result
	var err error
	switch o.Op {
	case "commit":
		result.ID, err = p.client.Commit(ctx, ops...)
	case "exec":
		result, err = p.client.Exec(ctx, ops, opts...)
	default:
		result, err = p.client.Run(keelwright.Outside(ctx), func(ctx context.Context) error {
			output, err := script.Run(ctx, environment{db: p.db}, []byte(o.Script))
			return cmp.Or(err, keelwright.SetResult(ctx, script.OutputName, output))
		}, opts...)
	}
	return script.Answer{Tx: result.ID.String(), Values: script.Texts(result.Values), Repeated: result.Repeated, Error: stream.ErrorOf(err)}, nil
}

// An environment has one of two ways to the database.
type environment struct {
	handlers postgres.Tx
	db       *sql.DB
}

// Query takes only statements that give at most one value, which is a number.
func (e environment) Query(ctx context.Context, query string, args ...any) (_ []string, err error) {
	var n int64
	switch {
	case len(args) > 0 && e.handlers != nil:
		err = e.handlers.QueryRow(ctx, query, args...).Scan(&n)
	case len(args) > 0:
		err = e.db.QueryRowContext(ctx, query, args...).Scan(&n)
	case e.handlers != nil:
		_, err = e.handlers.Exec(ctx, query)
	default:
		_, err = e.db.ExecContext(ctx, query)
	}
	return []string{strconv.FormatInt(n, 10)}, err
}

func (environment) Idle(ctx context.Context) { keelwright.MayDoNothing(ctx) }

func (environment) Transaction(context.Context, bool, func(script.Environment) error) error {
	return errors.New("no case has the service in Go open a database transaction")
}

func (environment) Step(ctx context.Context, service string, payload []byte) ([]byte, error) {
	return keelwright.Step(ctx, service, payload)
}

func (environment) Post(ctx context.Context, service, url string, body []byte) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	return roundTrip(kwhttp.Transport(service, freshConnections), request)
}

func (environment) Decline(reason string) error            { return keelwright.Decline("%s", reason) }
func (environment) ClientName(ctx context.Context) string  { return keelwright.ClientName(ctx) }
func (environment) Traceparent(ctx context.Context) string { return stream.TraceOf(ctx).Parent }

// freshConnections keeps a case from meeting a connection to a process that an earlier one has killed.
var freshConnections = &http.Transport{DisableKeepAlives: true}

func roundTrip(via http.RoundTripper, request *http.Request) (int, []byte, error) {
	request.Header.Set("Content-Type", "application/json")
	response, err := via.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response.StatusCode, body, err
}
