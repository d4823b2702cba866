package mysql

import (
	"context"
	"database/sql"
	"strings"
)

// together runs statements in order until one fails, and scans the last one's row into any columns. On
// MariaDB they share a round trip, as a compound statement in which each still has a snapshot of its own.
// The driver's multiStatements would do the same, but would also let SQL that is injected into a handler's
// query run further statements. MySQL has no compound statements outside stored programs.
func (s *Store) together(ctx context.Context, conn *sql.Conn, statements []string, columns ...any) error {
	if s.mariaDB {
		statements = []string{"BEGIN NOT ATOMIC " + strings.Join(statements, "; ") + "; END"}
	}
	for i, statement := range statements {
		if i == len(statements)-1 && len(columns) > 0 {
			return conn.QueryRowContext(ctx, statement).Scan(columns...)
		}
		if err := exec(ctx, conn, statement); err != nil {
			return err
		}
	}
	return nil
}

// refuseIf is a statement for together on MariaDB, which fails on a condition. The reason has no quotes.
func refuseIf(condition, reason string) string {
	return `IF ` + condition + ` THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = '` + reason + `'; END IF`
}
