package reserve

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/postgres/internal/hosts"
)

// A batch that runs out of time has its session ended, which is as safe as a crash. Neither a cancel nor the server's statement_timeout
// will do: the application's code could catch those, and the batch would commit without a write. No clock can show that it has.
//
// The batch's sender ends it. If that has gone, so does any replica that has waited for the store's lock. The server does too,
// from version 17 on, or if it finds that the connection has closed.

const (
	// limitNote follows each batch's statement. It lets any replica tell when that is overdue, and its sender find it whatever the server's clock says.
	limitNote = " /* limit %d ms, batch %s */"

	// overduePause is how long the sender waits before it looks for an overdue batch again, which may not have arrived.
	overduePause = batchLimit / 4

	terminated = "57P01"
)

// These say that a batch was rolled back because it ran out of time, and whether its outcomes were what took it.
var (
	errOutOfTime    = errors.New("reserve: the batch ran out of time")
	errSlowOutcomes = errors.New("reserve: applying the outcome took too long, so look for a slow trigger or statement, or a foreign key with no index")
)

// A slowPartError says that a batch was rolled back because it ran out of time in this part's custom statement.
type slowPartError struct{ part keelwright.Part }

func (*slowPartError) Error() string {
	return "reserve: a custom statement ran past the batch's time limit"
}

// endOverdue takes the start of the store's calls, and the id of a batch. It finds sessions by their statements, and so works behind
// a pooler. Only their own user may see and end them. It spares one that is flushing its commit, which could not be stopped.
const endOverdue = `SET LOCAL ROLE NONE; SET LOCAL statement_timeout = 500;
	SELECT pg_terminate_backend(a.pid) FROM pg_stat_activity a
	WHERE CASE WHEN a.datname = current_database() AND a.usename = session_user AND a.state = 'active' AND starts_with(a.query, %s)
	THEN coalesce(a.wait_event, '') !~* '^wal' AND (substring(a.query FROM ', batch (\w+)') = %s
		OR a.query_start < clock_timestamp() - interval '100 ms' - substring(a.query FROM ' limit ([0-9]+ ms)')::interval) END`

// endOverdue may fail, since each batch that runs out of time behind the same one tries again.
func (s *session) endOverdue(ctx context.Context, conn *pgconn.PgConn, id string) {
	_ = conn.Exec(ctx, fmt.Sprintf(endOverdue, literal(s.program.call()), literal(id))).Close()
}

// watch ends a batch that is not answered in time, from another connection, unless the context ends first.
func (s *session) watch(ctx context.Context, id string, limit time.Duration) *time.Timer {
	return time.AfterFunc(limit, func() {
		for ctx.Err() == nil {
			if conn, err := hosts.Connect(ctx, s.config); err == nil {
				s.endOverdue(ctx, conn.PgConn(), id)
				_ = conn.Close(ctx) // the socket is closed even if the goodbye fails
			}
			_ = sqlstore.Sleep(ctx, overduePause)
		}
	})
}

// customNote begins each custom statement (effects.sql). It has the part, and how long after the batch the statement began.
var customNote = regexp.MustCompile(`/\* keelwright part ([0-9a-f]+) after (-?\d+) ms \*/`)

// explainOverdue says what a batch was doing when its session was ended, from the calls that the server lists with its last error.
func explainOverdue(e *pgconn.PgError, took time.Duration) error {
	if note := customNote.FindStringSubmatch(e.Where); note != nil {
		key, _ := hex.DecodeString(note[1])
		began, _ := strconv.Atoi(note[2])
		if len(key) >= len(keelwright.ID{}) && took-time.Duration(began)*time.Millisecond >= slowBatch {
			return &slowPartError{sqlstore.Part(key)}
		}
	}
	if strings.Contains(e.Where, "keelwright_finish_") {
		return errSlowOutcomes
	}
	return fmt.Errorf("%w: %w", errOutOfTime, e)
}
