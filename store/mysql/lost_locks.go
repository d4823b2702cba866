package mysql

import (
	"context"
	"crypto/sha256"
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

// serverLife is different after a restart or a failover. It is a hash of the server's name, and the time at which it started.
// UUID_SHORT() has that time, but only one byte of the id that the server had then. It comes last, where 0.2.0 looks for it.
const serverLife = `CAST(CONCAT(HEX(CRC32(` + serverName + `)), ' ', UUID_SHORT() >> 24) AS BINARY)`

var errLostLocks = fmt.Errorf("%w: the server has restarted or failed over, and a part that has lost its row locks is still held", keelwright.ErrConflict)

// locksKey is the key of that row. It is no part's, but is pruned with this one's.
func locksKey(part keelwright.Part) []byte {
	service := sha256.Sum256([]byte(part.Service))
	return slices.Concat(part.Tx[:], []byte{0}, service[:])
}

// noteLocks returns the statement that writes that row, given SQL for its key. The locker is the global part of the
// work's name, or else from [Store.lockerOf].
func (t *transaction) noteLocks(key, locker string) string {
	return fmt.Sprintf(`INSERT INTO keelwright_work (part, xid) VALUES (%s, '%s %s')`, key, locker, t.session.life)
}

// lockerOf stands for the name of a handler's transaction, which is too long for that row.
func (s *Store) lockerOf(xid string) string {
	sum := sha256.Sum256([]byte(xid))
	return fmt.Sprintf("%s%x", s.scope, sum[:16])
}

// isOfLife reports whether such a row was written in a life. One from 0.2.0 has only the time.
func isOfLife(row, life string) bool {
	_, noted, _ := strings.Cut(row, " ")
	_, started, _ := strings.Cut(life, " ")
	return noted == life || noted == started
}

// A lockCheck says when it was found that no held part has lost its locks.
type lockCheck struct {
	term       uint64
	promotions int64
}

// checkLocks comes before the first use of a connection for the application's SQL, and takes its [serverName]. No connection
// outlives its server, so the finding is good for as long as that stays the primary.
func (s *Store) checkLocks(ctx context.Context, server string) (found lockCheck, err error) {
	if found, err = s.lookForLostLocks(ctx, server); errors.Is(err, errOtherServer) { // the store's connection may be the stale one
		return s.lookForLostLocks(ctx, server)
	}
	return found, err
}

// lookForLostLocks asks on a connection of the store's, which has the settings that the questions need.
func (s *Store) lookForLostLocks(ctx context.Context, server string) (found lockCheck, _ error) {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return found, err
	}
	defer conn.Close()
	found.term = s.term.Load()
	var name, life string
	var readOnly bool
	switch err := s.flavor.together(ctx, conn, nil, countPromotions(&found.promotions),
		ask(`SELECT `+serverName+`, `+serverLife+`, @@read_only = 1`, &name, &life, &readOnly)); {
	case err != nil:
		return found, err
	case name != server:
		s.leave(conn)
		return found, errOtherServer
	case readOnly: // a standby may yet receive such a part
		s.leave(conn)
		return found, errReadOnly
	}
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
		return found, err
	}
	var row string
	var lost bool
	err = read(ctx, conn, dirty, s.flavor.impatiently(`SELECT xid FROM keelwright_work WHERE `+strings.Join(held, " OR ")), []any{&row}, func() {
		lost = lost || !isOfLife(row, life)
	})
	if lost {
		return found, errLostLocks
	}
	return found, err
}

// checkSession is the check of each new connection for parts.
func (s *Store) checkSession(ctx context.Context, conn driver.Conn) (_ driver.Conn, err error) {
	c := conn.(*session)
	c.checked, err = s.checkLocks(ctx, c.server)
	c.isCurrent = func(context.Context) bool { return s.term.Load() == c.checked.term }
	return c, err
}

// A lockCheckedConn is one of the application's own connections. Its statements would have waited for those rows.
type lockCheckedConn struct {
	*leasedConn
	term uint64 // in which it was last checked
}

// checkPlain is the check of each new one.
func (s *Store) checkPlain(ctx context.Context, conn driver.Conn) (driver.Conn, error) {
	c := &lockCheckedConn{leasedConn: conn.(*leasedConn)}
	return c, c.awaitLocks(ctx)
}

// CheckUsable implements [sqlwork.CheckedConn].
func (c *lockCheckedConn) CheckUsable(ctx context.Context) error {
	if err := c.leasedConn.CheckUsable(ctx); err != nil || c.term == c.store.term.Load() {
		return err
	}
	return c.awaitLocks(ctx)
}

func (c *lockCheckedConn) awaitLocks(ctx context.Context) error {
	s := c.store
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	for {
		watched, cancel := s.watch.Bound(ctx)
		found, err := s.checkLocks(watched, c.server)
		switch cancel(); {
		case err == nil:
			c.term = found.term
			return nil
		case s.isClosed():
			return nil
		case errors.Is(err, errOtherServer): // package sql then tries another connection
			return fmt.Errorf("%w: %w", err, driver.ErrBadConn)
		case !errors.Is(err, errLostLocks) && number(err) != lockWaitTimeout || sqlstore.Sleep(ctx, 50*time.Millisecond) != nil:
			return err
		}
	}
}

func (s *Store) isClosed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.attached == nil
}

// A checkedConnector makes a connection only if a check passes afterwards. The check returns the connection to use.
type checkedConnector struct {
	driver.Connector
	check func(context.Context, driver.Conn) (driver.Conn, error)
}

func (c checkedConnector) Connect(ctx context.Context) (driver.Conn, error) {
	conn, err := c.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	checked, err := c.check(ctx, conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return checked, nil
}
