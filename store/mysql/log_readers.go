package mysql

import (
	"context"
	"log/slog"
)

// warnOfLogReaders takes the number of sessions that follow the binary log. The server logs a part's rows at its vote,
// and an abort adds only an XA ROLLBACK. A replica obeys that, but a program that reads row events may not. The server
// tells the two apart only for a semi-synchronous standby.
func (s *Store) warnOfLogReaders(ctx context.Context, readers int, plugin semiSync) (err error) {
	var standbys int
	if plugin != noSemiSync {
		err = s.outcomes.QueryRowContext(ctx, `SHOW GLOBAL STATUS LIKE '`+plugin.name("clients")+`'`).Scan(new(string), &standbys)
	}
	if err == nil && readers > standbys {
		slog.WarnContext(ctx, "something other than a semi-synchronous standby reads the binary log, "+
			"which has the rows of aborted transactions. A replica undoes those, "+
			"but change data capture and online schema changes may not",
			"readers", readers-standbys, "fix", "feed other systems from the outbox's relay; see docs/guides/mariadb.md")
	}
	return err
}
