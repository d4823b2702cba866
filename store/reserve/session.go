package reserve

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

const (
	// timeLimit is how long the server lets a batch run. It frees the store's lock from a statement that hangs.
	timeLimit = time.Second
	// answerLimit is how long we wait for the server, which may have vanished.
	answerLimit = 3 * timeLimit

	slowPartState = "KW003" // batch.sql raises it
)

var limitTime = fmt.Sprintf("SELECT set_config('statement_timeout', '%d', true)", timeLimit.Milliseconds())

// A slowPartError says that a batch was rolled back because it ran out of time in this part's custom statement.
type slowPartError struct{ part keelwright.Part }

func (*slowPartError) Error() string {
	return fmt.Sprintf("reserve: a custom statement was cancelled, or ran past the batch's limit of %v", timeLimit)
}

// A session is the connection that batches are sent on.
type session struct {
	config  *pgx.ConnConfig
	program *program
	call    string
	conn    *pgconn.PgConn // nil until it is needed
}

func newSession(config *pgx.ConnConfig, p *program) *session {
	return &session{config: config, program: p,
		call: fmt.Sprintf("CALL %s.keelwright_batch_%s($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, NULL)", p.schema, p.hash)}
}

// run sends a batch in one round trip, and fills in its answers. After an error it may or may not have taken effect.
func (s *session) run(ctx context.Context, batch []*op) (err error) {
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	if s.conn == nil {
		if s.conn, err = pgconn.ConnectConfig(ctx, &s.config.Config); err != nil {
			return fmt.Errorf("reserve: %w", err)
		}
	}
	var b pgconn.Batch
	b.ExecParams(limitTime, nil, nil, nil, nil)
	b.ExecParams(s.call, s.arguments(batch), nil, []int16{pgtype.BinaryFormatCode}, nil)
	results, err := s.conn.ExecBatch(ctx, &b).ReadAll()
	if _, abandoned := s.conn.CustomData()[abandonedWait]; abandoned && err == nil {
		err = errUnconfirmed
	}
	if err == nil {
		return deliver(results[1].Rows[0][0], batch)
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == slowPartState {
		if key, _ := hex.DecodeString(e.Detail); len(key) >= len(keelwright.ID{}) {
			return &slowPartError{sqlstore.Part(key)}
		}
	}
	s.close() // the server may no longer be the primary
	return fmt.Errorf("reserve: %w", err)
}

// arguments returns those of keelwright_batch, in the binary format.
func (s *session) arguments(batch []*op) [][]byte {
	var commits, aborts, prepares, rosters, effects, series, recovers, promised, accepted, looks, floors array
	var seen []uint64
	list := []byte{0}
	for _, o := range batch {
		id, service := o.part.Tx[:], []byte(o.part.Service) // together, the part's key
		switch o.kind {
		case prepareOp:
			prepares.add(id, service)
			rosters.add(o.roster)
			effects.add([]byte{1}, o.effects) // the version of jsonb's format
			if epoch := o.part.Tx.Epoch(); !slices.Contains(seen, epoch.Series) {
				seen = append(seen, epoch.Series)
				series.add(id[:8])
			}
		case commitOp:
			commits.add(id, service)
		case abortOp:
			aborts.add(id, service)
		case recoverOp:
			recovers.add(id, service)
			promised.add([]byte(o.raise.Promised))
			accepted.add([]byte(o.raise.Accepted))
		case lookOp:
			looks.add(id, service)
		case listOp:
			list[0] = 1
		case forgetOp:
			for _, floor := range o.floors {
				_, below := sqlstore.Range(floor)
				floors.add(below)
			}
		}
	}
	const bytea, text = pgtype.ByteaOID, pgtype.TextOID
	return [][]byte{commits.of(bytea), aborts.of(bytea), prepares.of(bytea), rosters.of(bytea), effects.of(pgtype.JSONBOID), series.of(bytea),
		recovers.of(bytea), promised.of(text), accepted.of(text), looks.of(bytea), floors.of(bytea), list, []byte(s.program.lockTimeout)}
}

// An array builds PostgreSQL's binary form of an array with one dimension and no nulls.
type array struct {
	elements []byte
	length   uint32
}

// add appends one element, which is the pieces joined.
func (a *array) add(pieces ...[]byte) {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	a.elements = binary.BigEndian.AppendUint32(a.elements, uint32(size))
	for _, piece := range pieces {
		a.elements = append(a.elements, piece...)
	}
	a.length++
}

// of returns the array, given the type of its elements.
func (a *array) of(oid uint32) []byte {
	const dimensions, hasNulls, firstIndex = 1, 0, 1
	out := make([]byte, 0, 20+len(a.elements))
	for _, n := range []uint32{dimensions, hasNulls, oid, a.length, firstIndex} {
		out = binary.BigEndian.AppendUint32(out, n)
	}
	return append(out, a.elements...)
}

func (s *session) close() {
	if s.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), timeLimit)
		defer cancel()
		_ = s.conn.Close(ctx) // the socket is closed even if the goodbye fails
		s.conn = nil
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
