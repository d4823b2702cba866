package reserve

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

const (
	// batchLimit is how long the server lets a batch run. It frees the shards' locks from a statement that hangs.
	batchLimit = time.Second
	// reviewLimit is the same for listing and forgetting, which hold up nothing.
	reviewLimit = 8 * time.Second
	// answerGrace is how much longer we wait for a server, which may have vanished.
	answerGrace = 2 * time.Second

	queryCanceled = "57014"
	slowPartState = "KW003" // batch.sql raises it
)

// With glibc, a server gives its heap back to the kernel after each batch, and faults it in again for the next. That
// stops once it has freed one large block, as this statement makes it do. Behind a pooler it reaches each session in time.
const (
	keepHeap      = `SELECT length(repeat(repeat('x', 1000), 4000))`
	keepHeapEvery = 10_000
)

// A slowPartError says that a batch was rolled back because it ran out of time in this part's custom statement.
type slowPartError struct{ part keelwright.Part }

func (*slowPartError) Error() string {
	return fmt.Sprintf("reserve: a custom statement was cancelled, or ran past the batch's limit of %v", batchLimit)
}

// A session is a connection that batches are sent on.
type session struct {
	config          *pgx.ConnConfig
	limit           time.Duration
	limitTime, call string
	lockTimeout     []byte

	conn    *pgconn.PgConn // nil until it is needed
	batches int            // sent on it
	arguments
}

func newSession(config *pgx.ConnConfig, p *program, limit time.Duration) *session {
	return &session{config: config, limit: limit, lockTimeout: []byte(p.lockTimeout),
		limitTime: fmt.Sprintf("SELECT set_config('statement_timeout', '%d', true)", limit.Milliseconds()),
		call:      fmt.Sprintf("CALL %s.keelwright_batch_%s($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17, $18, NULL)", p.schema, p.hash)}
}

// run sends a batch in one round trip, and fills in its answers. After an error it may or may not have taken effect.
// It returns how long the server worked on it, if that was slow.
func (s *session) run(ctx context.Context, batch []*op) (worked time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.limit+answerGrace)
	defer cancel()
	if s.conn == nil {
		if s.conn, err = pgconn.ConnectConfig(ctx, &s.config.Config); err != nil {
			return 0, fmt.Errorf("reserve: %w", err)
		}
	}
	var b pgconn.Batch
	if s.batches++; s.batches%keepHeapEvery == 1 {
		b.ExecParams(keepHeap, nil, nil, nil, nil)
	}
	b.ExecParams(s.limitTime, nil, nil, nil, nil)
	b.ExecParams(s.call, append(s.encode(batch), s.lockTimeout), nil, []int16{pgtype.BinaryFormatCode}, nil)
	results, err := s.conn.ExecBatch(ctx, &b).ReadAll()
	if _, abandoned := s.conn.CustomData()[abandonedWait]; abandoned {
		err = errUnconfirmed
	}
	if err == nil {
		return deliver(results[len(results)-1].Rows[0][0], batch)
	}
	switch e, _ := errors.AsType[*pgconn.PgError](err); {
	case e != nil && e.Code == slowPartState:
		if key, _ := hex.DecodeString(e.Detail); len(key) >= len(keelwright.ID{}) {
			return 0, &slowPartError{sqlstore.Part(key)}
		}
	case e != nil && e.Code == queryCanceled: // a new session would only add to the load on a slow server
		return s.limit, fmt.Errorf("reserve: %w", err)
	}
	s.close() // the server may no longer be the primary
	return 0, fmt.Errorf("reserve: %w", err)
}

func (s *session) close() {
	if s.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), batchLimit)
		defer cancel()
		_ = s.conn.Close(ctx) // the socket is closed even if the goodbye fails
		s.conn, s.batches = nil, 0
	}
}

var errUnconfirmed = errors.New("the wait for the synchronous standby timed out or was cancelled, so it may not have the change")

// abandonedWait is a key in a connection's custom data.
const abandonedWait = "keelwright: abandoned wait"

// noteAbandonedWait looks for the warning that comes with success when the server gives up waiting for
// its standby. The text may be translated and there is no code for it, so this goes by the function's name.
func noteAbandonedWait(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.Routine == "SyncRepWaitForLSN" {
		conn.CustomData()[abandonedWait] = true
	}
}
