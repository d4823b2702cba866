// Package script is the small language in which the libraries' conformance suite tells a test application
// what to do. internal/agent/conform/library/README.md defines it for the authors of those applications.
package script

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright/internal/agent/stream"
)

// An Action is one item of a script, which is a JSON array of them.
type Action struct {
	Do      string `json:"do"`
	Text    string `json:"text,omitempty"`
	Service string `json:"service,omitempty"`
	URL     string `json:"url,omitempty"`
	Script  string `json:"script,omitempty"` // as text, so that it can be passed on as it is
	Ms      int    `json:"ms,omitempty"`
}

// An Order is the body of POST /client.
type Order struct {
	Op             string      `json:"op"`
	Ops            []Op        `json:"ops,omitempty"`
	Script         string      `json:"script,omitempty"`
	Key            *stream.Key `json:"key,omitempty"`
	ReadYourWrites bool        `json:"readYourWrites,omitempty"`
	TimeoutMs      uint32      `json:"timeoutMs,omitempty"`
	Tx             string      `json:"tx,omitempty"`
	Services       []string    `json:"services,omitempty"`
	Traceparent    string      `json:"traceparent,omitempty"`
}

// An Op is a service, and the script that is its payload.
type Op struct {
	Service string `json:"service"`
	Payload string `json:"payload"`
}

// An Answer is the reply to an [Order].
type Answer struct {
	Tx       string            `json:"tx,omitempty"`
	Outcome  string            `json:"outcome,omitempty"`
	Values   map[string]string `json:"values,omitempty"`
	Repeated bool              `json:"repeated,omitempty"`
	Error    *stream.Error     `json:"error,omitempty"`
}

// OutputName is the name under which the function of run adds its script's output to the result.
const OutputName = "output"

// Texts converts a result's values for an [Answer].
func Texts(values map[string][]byte) map[string]string {
	texts := map[string]string{}
	for name, value := range values {
		texts[name] = string(value)
	}
	return texts
}

// An Environment is a library, as a function or a handler sees it.
type Environment interface {
	// Query returns the values in the statement's rows, as text.
	Query(ctx context.Context, sql string, args ...any) ([]string, error)
	// Idle says that the handler may do nothing.
	Idle(context.Context)
	Transaction(ctx context.Context, commit bool, f func(Environment) error) error
	Step(ctx context.Context, service string, payload []byte) ([]byte, error)
	Post(ctx context.Context, service, url string, body []byte) (status int, reply []byte, err error)
	Decline(reason string) error
	ClientName(context.Context) string
	Traceparent(context.Context) string
}

const add = `INSERT INTO counts VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET n = counts.n + 1 RETURNING n`

// Run runs a script until an action fails, and returns the words that it has output.
func Run(ctx context.Context, env Environment, script []byte) ([]byte, error) {
	var words []string
	err := run(ctx, env, string(script), &words)
	return []byte(strings.Join(words, " ")), err
}

func run(ctx context.Context, env Environment, script string, words *[]string) error {
	var actions []Action
	if err := json.Unmarshal([]byte(script), &actions); err != nil {
		return err
	}
	for _, a := range actions {
		word, err := a.do(ctx, env, words)
		if err != nil {
			return err
		}
		if word != "" {
			*words = append(*words, word)
		}
	}
	return nil
}

func (a Action) do(ctx context.Context, env Environment, words *[]string) (word string, err error) {
	switch a.Do {
	case "echo":
		return a.Text, nil
	case "add":
		values, err := env.Query(ctx, add, a.Text)
		return strings.Join(values, " "), err
	case "sql":
		_, err := env.Query(ctx, a.Text)
		return "", err
	case "value":
		values, err := env.Query(ctx, a.Text)
		return strings.Join(values, " "), err
	case "idle":
		env.Idle(ctx)
		return "", nil
	case "commit", "rollback":
		return "", env.Transaction(ctx, a.Do == "commit", func(env Environment) error { return run(ctx, env, a.Script, words) })
	case "try":
		if run(ctx, env, a.Script, words) != nil {
			return "caught", nil
		}
		return "", nil
	case "step":
		result, err := env.Step(ctx, a.Service, []byte(a.Script))
		return string(result), err
	case "call":
		status, reply, err := env.Post(ctx, a.Service, a.URL, []byte(a.Script))
		if err == nil && status != http.StatusOK {
			err = fmt.Errorf("status %d: %s", status, reply)
		}
		return string(reply), err
	case "client":
		return env.ClientName(ctx), nil
	case "trace":
		return env.Traceparent(ctx), nil
	case "sleep":
		time.Sleep(time.Duration(a.Ms) * time.Millisecond)
		return "", nil
	case "decline":
		return "", env.Decline(a.Text)
	case "fail":
		return "", errors.New(a.Text)
	}
	return "", fmt.Errorf("there is no action %q", a.Do)
}

// Transact implements the Transaction of [Environment], for one whose queries all go to one connection.
func Transact(ctx context.Context, env Environment, commit bool, f func(Environment) error) error {
	if _, err := env.Query(ctx, "BEGIN"); err != nil {
		return err
	}
	end, failure := "COMMIT", f(env)
	if failure != nil || !commit {
		end = "ROLLBACK"
	}
	_, err := env.Query(ctx, end)
	return errors.Join(failure, err)
}

// Values returns those in all the rows of some results, as text.
func Values(results []*pgconn.Result, err error) (values []string, _ error) {
	for _, result := range results {
		for _, value := range slices.Concat(result.Rows...) {
			values = append(values, string(value))
		}
	}
	return values, err
}

// Respond is the handler of POST /script.
func Respond(r *http.Request, env Environment) (status int, body []byte, err error) {
	if body, err = io.ReadAll(r.Body); err == nil {
		body, err = Run(r.Context(), env, body)
	}
	if err == nil {
		return http.StatusOK, body, nil
	} else if status, notAsked := strconv.Atoi(r.URL.Query().Get("failure")); notAsked == nil {
		return status, []byte(err.Error()), nil
	}
	return 0, nil, err
}
