package postgres

import (
	"context"
	"os"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5/pgxpool"
)

// This is an experiment: outcomes that wait for one of so many lanes share a round trip.
var lanes, _ = strconv.Atoi(os.Getenv("LANES"))

type ending struct {
	sql  string
	done chan error
}

var (
	lane    = make(chan struct{}, lanes)
	queueMu sync.Mutex
	endings []ending
)

func (s *Store) sendTogether(ctx context.Context, sql string) error {
	ours := ending{sql, make(chan error, 1)}
	queueMu.Lock()
	endings = append(endings, ours)
	queueMu.Unlock()
	select {
	case err := <-ours.done:
		return err
	case lane <- struct{}{}:
	}
	queueMu.Lock()
	batch := endings
	endings = nil
	queueMu.Unlock()
	var all script
	for _, e := range batch {
		all = all.doOnce(e.sql)
	}
	if all != nil {
		err := s.outcomes.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
			row, err := direct{conn.Conn()}.send(ctx, all.do(readFsync))
			if err == nil && row[0] != "on" {
				return errUnsynced
			}
			return err
		})
		for _, e := range batch {
			e.done <- err
		}
	}
	<-lane
	return <-ours.done
}
