package languages

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/postgres"
)

// Given this as its first argument, the test's own binary is the service in Go.
const goServiceArgument = "go-service"

func TestMain(m *testing.M) {
	if args := os.Args[1:]; len(args) == 5 && args[0] == goServiceArgument {
		if err := serveGo(args[1], args[2], args[3], args[4]); err != nil {
			log.Fatal(err)
		}
		return
	}
	m.Run()
}

// serveGo has the routes of a conformance application, and as much of its language as the bookings use.
func serveGo(clientProfile, serviceProfile, dsn, address string) error {
	ctx := context.Background()
	store, err := postgres.Open(ctx, dsn, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
		output, err := interpret(ctx, string(req.Payload), func(k string) row { return tx.QueryRow(ctx, addSQL, k) })
		return cmp.Or(err, req.SetResult([]byte(output)))
	}, postgres.WithConnections(32))
	if err != nil {
		return err
	}
	service, err := keelwright.Start(ctx, serviceProfile, store)
	if err != nil {
		return err
	}
	client, err := keelwright.NewClient(ctx, clientProfile)
	if err != nil {
		return err
	}
	s := goService{client, store.DB(service)}
	http.HandleFunc("GET /ready", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("POST /client", s.serveClient)
	http.HandleFunc("POST /script", s.serveScript)
	http.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := service.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	server := kwhttp.Install(&http.Server{Addr: address}, service)
	stopping, stop := signal.NotifyContext(ctx, syscall.SIGTERM)
	defer stop()
	go func() {
		if err := server.ListenAndServe(); err != http.ErrServerClosed {
			log.Fatal(err)
		}
	}()

	<-stopping.Done() // and then as in docs/guides/deploying.md
	err = service.Drain(ctx)
	time.Sleep(notice)
	return errors.Join(err, server.Shutdown(ctx), service.Close(), client.Close())
}

type goService struct {
	client *keelwright.Client
	db     *sql.DB
}

func (s goService) interpret(ctx context.Context, script string) (string, error) {
	return interpret(ctx, script, func(k string) row { return s.db.QueryRowContext(ctx, addSQL, k) })
}

func (s goService) serveScript(w http.ResponseWriter, r *http.Request) {
	script, readErr := io.ReadAll(r.Body)
	var output string
	err := kwhttp.Join(r, func(ctx context.Context) (err error) {
		output, err = s.interpret(ctx, string(script))
		return err
	})
	if err := cmp.Or(readErr, err); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	fmt.Fprint(w, output)
}

func (s goService) serveClient(w http.ResponseWriter, r *http.Request) {
	var o order
	if err := json.NewDecoder(r.Body).Decode(&o); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), time.Duration(o.TimeoutMs)*time.Millisecond)
	defer cancel()
	result, err := s.submit(ctx, o)
	a := answer{Tx: result.ID.String(), Repeated: result.Repeated, Values: map[string]string{}, Error: failureOf(err)}
	for name, value := range result.Values {
		a.Values[name] = string(value)
	}
	fmt.Fprint(w, encode(a))
}

func (s goService) submit(ctx context.Context, o order) (keelwright.Result, error) {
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
	switch o.Op {
	case "commit":
		id, err := s.client.Commit(ctx, ops...)
		return keelwright.Result{ID: id}, err
	case "exec":
		return s.client.Exec(ctx, ops, opts...)
	}
	return s.client.Run(keelwright.Outside(ctx), func(ctx context.Context) error {
		output, err := s.interpret(ctx, o.Script)
		return cmp.Or(err, keelwright.SetResult(ctx, "output", []byte(output)))
	}, opts...)
}

// failureOf looks only at the outermost type, since an abort wraps whatever ended it.
func failureOf(err error) failure {
	switch e := err.(type) {
	case nil:
		return failure{}
	case *keelwright.AbortedError:
		return failure{Kind: "aborted", Message: e.Error()}
	case *keelwright.RefusedError:
		return failure{Kind: "refused", Message: e.Error()}
	case *keelwright.UnappliedError:
		return failure{Kind: "unapplied", Message: e.Error(), Tx: e.ID.String()}
	case *keelwright.UnknownError:
		return failure{Kind: "unknown", Message: e.Error(), Tx: e.ID.String()}
	}
	return failure{Kind: "unexpected", Message: err.Error()}
}

const addSQL = `INSERT INTO counts VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET n = counts.n + 1 RETURNING n::text`

type row interface{ Scan(...any) error }

func interpret(ctx context.Context, script string, add func(k string) row) (string, error) {
	var actions []action
	if err := json.Unmarshal([]byte(script), &actions); err != nil {
		return "", err
	}
	words := make([]string, len(actions))
	for i, a := range actions {
		var err error
		switch a.Do {
		case "add":
			err = add(a.Text).Scan(&words[i])
		case "step":
			var result []byte
			result, err = keelwright.Step(ctx, a.Service, []byte(a.Script))
			words[i] = string(result)
		case "call":
			_, words[i], err = send(ctx, kwhttp.Transport(a.Service, freshConnections), http.MethodPost, a.URL, a.Script)
		case "decline":
			err = keelwright.Decline("%s", a.Text)
		case "fail":
			err = errors.New(a.Text)
		default:
			err = fmt.Errorf("there is no action %q", a.Do)
		}
		if err != nil {
			return "", err
		}
	}
	return strings.Join(words, " "), nil
}
