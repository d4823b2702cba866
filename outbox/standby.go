package outbox

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/standbywatch"
)

// logPosition returns how far PostgreSQL has written its log, or 0 if it has no synchronous standby.
func (s session) logPosition(ctx context.Context) (position int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	var role string
	var seesStandbys bool
	err := s.conn.QueryRowContext(ctx, `SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint, quote_ident(current_user), pg_has_role('pg_read_all_stats', 'USAGE')
		WHERE current_setting('synchronous_standby_names') <> '' AND NOT pg_is_in_recovery()`).Scan(&position, &role, &seesStandbys)
	if errors.Is(err, sql.ErrNoRows) {
		return 0, nil
	} else if err == nil && !seesStandbys {
		err = fmt.Errorf("the relay cannot see whether the synchronous standby has an event: run GRANT pg_read_all_stats TO %s", role)
	}
	return position, err
}

// awaitPostgresStandby asks how far the standbys have got. A wait that is cancelled ends with only a warning, which database/sql does not show.
func awaitPostgresStandby(ctx context.Context, s session, standbys standbywatch.Watch) error {
	position, err := s.logPosition(ctx)
	if err != nil {
		return err
	} else if _, err := s.exec(ctx, s.flush); err != nil || position == 0 {
		return err
	}
	lacking, err := s.number(ctx, fmt.Sprintf(`SELECT coalesce(substring(lower(names) FROM $$^\s*(?:any|first)?\s*(\d+)\s*\($$)::int, 1)
		- (SELECT count(*) FROM pg_stat_replication WHERE sync_priority > 0 AND flush_lsn - '0/0' >= %d)
		FROM current_setting('synchronous_standby_names') AS names WHERE names <> ''`, position))
	if lacking > 0 {
		return errors.New("the wait for the synchronous standby has ended, as when it is cancelled, and a failover could still undo an event's transaction")
	} else if err != nil {
		return err
	}
	return s.awaitSynced(ctx, standbys)
}

// awaitSynced asks the standbys themselves, since one that has fsync off tells its primary the same as any other.
func (s session) awaitSynced(ctx context.Context, standbys standbywatch.Watch) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	err := standbywatch.ErrOtherDriver
	if standbys != nil {
		err = s.conn.Raw(func(conn any) error {
			if stores, ok := conn.(interface{ Plain() driver.Conn }); ok {
				conn = stores.Plain()
			}
			return standbys.Await(ctx, conn)
		})
	}
	if err != standbywatch.ErrOtherDriver {
		return err
	}
	if n, err := s.number(ctx, `SELECT count(*) FROM keelwright_standby WHERE trim(address) = '`+standbywatch.Trusted+`'`); n == 0 {
		return errors.Join(errCannotAsk, err)
	}
	return nil
}

var errCannotAsk = errors.New("the relay cannot see whether the synchronous standby syncs. Give it a pool of pgx, in a program that imports " +
	"github.com/keelwright/keelwright/store/postgres. Or, if you know that each standby has fsync = on, list '" + standbywatch.Trusted + "' in keelwright_standby")

// awaitSemiSync repeats a write until nothing has interrupted its wait for the disk and the synchronous standby.
func awaitSemiSync(ctx context.Context, s session, _ standbywatch.Watch) error {
	before, err := semiSyncInterruptions(ctx, s)
	for err == nil {
		if _, err = s.exec(ctx, s.flush); err != nil {
			break
		}
		var after string
		if after, err = semiSyncInterruptions(ctx, s); after == before {
			break
		}
		before = after
	}
	if err != nil || before == "" {
		return err
	}
	return s.awaitApplied(ctx)
}

// noSuchTable begins the text of that error. The package imports no driver, and so has no type for it.
const noSuchTable = "Error 1146"

// awaitApplied waits until the store in this database has seen a standby apply all that came before. A standby that has only received
// a change may never apply it, and the relay's pool does not lead there. Package store/mysql writes the tickets, at least twice a second.
func (s session) awaitApplied(ctx context.Context) error {
	// The server hides a table from a user who has no right to it, so only its own word that there is none will do.
	ticket, err := s.number(ctx, `SELECT (UUID_SHORT() & ((1 << 56) - 1)) + (CRC32(@@global.server_id) << 30) FROM keelwright_flush WHERE id = 1`)
	if err != nil && !strings.Contains(err.Error(), noSuchTable) {
		return fmt.Errorf("asking what the standby has applied, which needs GRANT SELECT ON keelwright_flush "+
			"(or GRANT SELECT, CREATE, if the database has no store): %w", err)
	} else if ticket == 0 { // no store looks at this database's standbys
		return nil
	}
	for began := time.Now(); time.Since(began) < callLimit; time.Sleep(10 * time.Millisecond) {
		applied, err := s.number(ctx, fmt.Sprintf(`SELECT COUNT(*) FROM keelwright_flush WHERE id = 2 AND count - %d BETWEEN 0 AND %d`, ticket, 1<<24-1))
		if applied > 0 || err != nil {
			return err
		}
	}
	return errors.New("no standby is known to have applied the events' transactions: see that the service is running, and what its log says of the standby")
}

// semiSyncInterruptions fails if the server has given up waiting for its standby. MariaDB also gives up
// if a KILL reaches any session that commits in the same group, and of that the only trace is its count of those.
// The result is empty if the server has no such standby.
func semiSyncInterruptions(ctx context.Context, s session) (string, error) {
	values := map[string]string{}
	isOn := func(list, name string) (bool, error) {
		old, current := `rpl_semi_sync_master_`+name, `rpl_semi_sync_source_`+name
		err := s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error {
			var name, value string
			err := rows.Scan(&name, &value)
			values[strings.ToLower(name)] = value
			return err
		}, `SHOW GLOBAL `+list+` WHERE Variable_name IN ('com_kill', '`+old+`', '`+current+`')`)
		return values[old] == "ON" || values[current] == "ON", err
	}
	if enabled, err := isOn("VARIABLES", "enabled"); !enabled || err != nil {
		return "", err
	}
	waits, err := isOn("STATUS", "status")
	if err == nil && !waits {
		err = errors.New("semi-synchronous replication has fallen back to asynchronous, so a failover could undo an event's transaction: " +
			"bring the standby back, or turn semi-synchronous replication off to go on without it")
	}
	if !s.isMariaDB || err != nil {
		return "0", err
	}
	return values["com_kill"], s.checkNoKillRuns(ctx)
}

// checkNoKillRuns follows a reading of the count, since the server counts a KILL before it has taken effect.
// The first table is there only to fail for a user who would be shown no other user's statements.
func (s session) checkNoKillRuns(ctx context.Context) error {
	running, err := s.number(ctx, `SELECT COUNT(p.id) FROM (SELECT 1 FROM information_schema.innodb_sys_tables LIMIT 1) AS allowed
		LEFT JOIN information_schema.processlist p ON p.info RLIKE '(?is)^[[:space:]]*(/[*].*[*]/[[:space:]]*)?kill'`)
	switch {
	case err != nil:
		return fmt.Errorf("looking for a KILL that could end a wait for the standby, which needs GRANT PROCESS ON *.*: %w", err)
	case running > 0:
		return errors.New("a KILL is running, which could end a wait for the standby unseen, so no event is published until it is over")
	}
	return nil
}
