package mysql

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

const stallCheckInterval = 500 * time.Millisecond

// startPatrol begins the checks that no call waits for. If one fails, it is made again at its next turn.
func (s *Store) startPatrol() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		began := map[statement]time.Time{}
		for pause := stallCheckInterval; sqlstore.Sleep(ctx, pause) == nil; {
			ctx, cancel := s.watch.Bound(ctx)
			asked := time.Now()
			if pause = stallCheckInterval; s.endStalled(ctx, began) == nil && !s.flavor.hasCompounds {
				pause = max(pause, untilOneMayStall(asked, began))
			}
			cancel()
		}
	})
	running.Go(func() {
		for sqlstore.Sleep(ctx, longFormatInterval) == nil {
			ctx, cancel := s.watch.Bound(ctx)
			_ = s.watchForLongFormats(ctx)
			cancel()
		}
	})
	s.stopPatrol = func() {
		cancel()
		running.Wait()
	}
}

// untilOneMayStall is for MySQL, where each look stands alone, so none is needed before then. Its clock may gain a second.
func untilOneMayStall(oldest time.Time, began map[statement]time.Time) time.Duration {
	for _, at := range began {
		if at.Before(oldest) {
			oldest = at
		}
	}
	return sqlstore.StallLimit - time.Second - time.Since(oldest)
}

// A statement is the one that a session is running, or ran last.
type statement struct{ session, id uint64 }

// endStalled ends any replica's sessions that have reached [sqlstore.StallLimit]. That undoes nothing that is prepared.
// The server's clock for a session starts again when a statement ends, so began remembers when each started.
func (s *Store) endStalled(ctx context.Context, began map[statement]time.Time) error {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return err
	}
	var last statement
	var milliseconds float64
	ages := map[statement]time.Duration{}
	// To end a wait for the standby would end it for all that commit in the same group.
	err = read(ctx, conn, clean, `SELECT id, `+s.flavor.lastStatement+` FROM information_schema.processlist
		WHERE IS_USED_LOCK(`+s.busyLock("id")+`) = id AND COALESCE(state, '') NOT LIKE 'Waiting for semi-sync%' AND COALESCE(info, '') NOT RLIKE '^(SET STATEMENT .* FOR BEGIN NOT ATOMIC )?XA '`,
		[]any{&last.session, &last.id, &milliseconds}, func() { ages[last] = time.Duration(milliseconds * float64(time.Millisecond)) })
	if err := errors.Join(err, conn.Close()); err != nil {
		return err
	}
	maps.DeleteFunc(began, func(last statement, _ time.Time) bool { _, ok := ages[last]; return !ok })
	for last, age := range ages {
		if began[last].IsZero() {
			began[last] = time.Now().Add(-age)
		}
	}
	for last, at := range began {
		if time.Since(at) >= sqlstore.StallLimit {
			_, failed := s.end(ctx, s.busyLock(fmt.Sprint(last.session)), last.session)
			err = errors.Join(err, failed)
		}
	}
	return err
}
