package mysql

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// InnoDB recovers a prepared transaction from its undo log, which has only the rows that it wrote. So a restart or a
// failover frees a row that a part has only locked, and nothing says whether there was one. All joined work, and any handler or step
// that may have locked a row and not changed it, therefore notes the server's life in a row of its own. In any later life, nothing is prepared while it is held.

const (
	// serverStart is the second in which the server started, and one byte of the id that it had then. Two servers may share both.
	serverStart, startBits = `(UUID_SHORT() >> 24)`, 40
	serverHash             = `(CRC32(@@global.server_id) >> 12)`

	// serverLife is different after a restart or a failover.
	serverLife = `(` + serverStart + ` | ` + serverHash + ` << 40)`
)

var errLostLocks = fmt.Errorf("%w: the server has restarted or failed over, and a part that has lost its row locks is still held", keelwright.ErrConflict)

// locksKey is the key of that row. It is no part's, but is pruned with this one's.
func locksKey(part keelwright.Part) []byte {
	service := sha256.Sum256([]byte(part.Service))
	return slices.Concat(part.Tx[:], []byte{0}, service[:])
}

// noteLocks returns the statement that writes that row, given SQL for its key. The locker is the global part of the
// work's name, or else from [Store.lockerOf]. The start comes last and alone, where 0.2.0 looks for it.
func (t *transaction) noteLocks(key, locker string) string {
	return fmt.Sprintf(`INSERT INTO keelwright_work (part, xid) VALUES (%s, '%s #%d %d')`,
		key, locker, t.session.life>>startBits, t.session.life&(1<<startBits-1))
}

// lockerOf stands for the name of a handler's transaction, which is too long for that row.
func (s *Store) lockerOf(xid string) string {
	sum := sha256.Sum256([]byte(xid))
	return fmt.Sprintf("%s%x", s.scope, sum[:16])
}

// checkLocks comes before the use of each new connection for a handler, since no connection outlives its server.
// It asks that connection's own server, since after a switchover the store's others may still lead to the one that has the locks.
func (s *Store) checkLocks(ctx context.Context, server string) error {
	conn, err := s.outcomesOn(ctx, server)
	if err != nil {
		return err
	}
	defer conn.Close()
	var held []string
	err = eachPrepared(ctx, conn, func(xid string, format int64, locker string) {
		if !strings.HasPrefix(locker, s.scope) && !strings.HasPrefix(locker, s.shortScope) {
			return
		}
		if format != workFormatID {
			locker = s.lockerOf(xid)
		}
		held = append(held, fmt.Sprintf("xid LIKE X'%x'", locker+" %"))
	})
	if err != nil || len(held) == 0 {
		return err
	}
	var lost bool
	err = read(ctx, conn, dirty, s.flavor.impatiently(`SELECT COUNT(*) > 0 FROM keelwright_work WHERE (`+strings.Join(held, " OR ")+`)
		AND (SUBSTRING_INDEX(xid, ' ', -1) <> `+serverStart+` OR xid LIKE '% #%' AND xid NOT LIKE CONCAT('% #', `+serverHash+`, ' %'))`), []any{&lost}, func() {})
	if lost {
		return errLostLocks
	}
	return err
}

// outcomesOn returns a connection for outcomes that leads to some server, and closes those that it meets which do not.
func (s *Store) outcomesOn(ctx context.Context, server string) (*sql.Conn, error) {
	for range outcomeConnections + 1 {
		conn, err := s.outcomes.Conn(ctx)
		if err != nil {
			return nil, err
		}
		if session, err := sessionOf(conn); err == nil && session.server == server {
			return conn, nil
		}
		retire(conn)
		_ = conn.Close() // retire has closed it
	}
	return nil, errOtherServer
}

// awaitLocks does the same for the application's own connections. Their statements would have waited for those rows.
func (s *Store) awaitLocks(ctx context.Context, server string) error {
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	for {
		watched, cancel := s.watch.Bound(ctx)
		err := s.checkLocks(watched, server)
		if cancel(); err != nil && s.isClosed() {
			return nil
		}
		if !errors.Is(err, errLostLocks) && number(err) != lockWaitTimeout || sqlstore.Sleep(ctx, 50*time.Millisecond) != nil {
			return err
		}
	}
}

func (s *Store) isClosed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.attached == nil
}

// A checkedConnector makes a connection only if a check passes afterwards.
type checkedConnector struct {
	driver.Connector
	check func(_ context.Context, server string) error
}

func (c checkedConnector) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := c.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.check(ctx, conn.(interface{ serverName() string }).serverName()); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}
