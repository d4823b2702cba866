//go:build unix

package stalls

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// A replica's handler changes the one row of berths, and then runs a statement that does not end.
type replica struct {
	Store, Profile, DSN, Statement string
	Socket                         string // of its agent
}

// asReplica is in the environment of a process that is to be one.
const asReplica = "KEELWRIGHT_TEST_REPLICA"

func TestMain(m *testing.M) {
	if text := os.Getenv(asReplica); text != "" {
		var r replica
		if err := json.Unmarshal([]byte(text), &r); err != nil {
			log.Fatal(err)
		}
		log.Fatal(r.serve(context.Background()))
	}
	os.Exit(m.Run())
}

const (
	takeBerth = `UPDATE berths SET n = n + 1`
	marker    = "the stall begins" // is sent with the statement, and at no other time
)

// serve gives each store that can have it a long wait for locks, so that only its guard against stalls can end one.
func (r replica) serve(ctx context.Context) error {
	marked := r.Statement + " /* " + marker + " */"
	var store interface {
		keelwright.Store
		Close() error
	}
	var err error
	switch r.Store {
	case "agent":
		return r.serveThroughAgent(ctx, marked)
	case "PostgreSQL":
		store, err = postgres.Open(ctx, r.DSN, func(ctx context.Context, tx postgres.Tx, _ keelwright.Request) error {
			return inTurn(marked, func(statement string) (any, error) { return tx.Exec(ctx, statement) })
		}, postgres.WithLockTimeout(time.Minute), postgres.WithConnections(2))
	case "reservations":
		stall := &reserve.Custom{Name: "stall", Reserve: `SELECT in_turn($1::text, $2::text)`}
		store, err = reserve.Open(ctx, r.DSN, func(_ context.Context, hold *reserve.Hold, _ keelwright.Request) error {
			hold.Run(stall, takeBerth, marked)
			return nil
		}, stall, reserve.WithLockTimeout(900*time.Millisecond))
	default:
		store, err = mysql.Open(ctx, r.DSN, func(ctx context.Context, tx mysql.Tx, _ keelwright.Request) error {
			return inTurn(marked, func(statement string) (any, error) { return tx.ExecContext(ctx, statement) })
		}, mysql.WithLockTimeout(time.Minute), mysql.WithConnections(2))
	}
	if err != nil {
		return err
	}
	return errors.Join(keelwright.Serve(ctx, r.Profile, store), store.Close())
}

func inTurn(statement string, exec func(string) (any, error)) error {
	_, err := exec(takeBerth)
	if err == nil {
		_, err = exec(statement)
	}
	return err
}

// serveThroughAgent has a superuser's pool, whose sessions are the hardest to end, and an agent that has only been granted that role.
func (r replica) serveThroughAgent(ctx context.Context, statement string) error {
	pool, err := reference.NewPool(ctx, r.DSN)
	if err != nil {
		return err
	}
	defer pool.Close()
	reference.Open(ctx, r.Socket, pool, func(s *reference.Scope, _ []byte) ([]byte, error) {
		conn := s.Conn()
		return nil, inTurn(statement, func(statement string) (any, error) {
			tag, _, err := conn.Query(statement)
			return tag, err
		})
	})
	return agent.Run(ctx, agent.Config{Service: r.Profile, Socket: r.Socket, Postgres: r.DSN + "&user=agent", Connections: 2}, slog.Default())
}
