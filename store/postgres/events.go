package postgres

import (
	"context"
	"database/sql"

	"github.com/keelwright/keelwright/internal/eventid"
)

// changeEventIDs is for [sqlwork.Session.NameEvents].
func changeEventIDs(ctx context.Context, conn *sql.Conn, changes []eventid.Change) error {
	ids := make([]string, len(changes))
	for i, change := range changes {
		ids[i] = change.To
	}
	_, err := conn.ExecContext(ctx, eventid.ChangeRows, ids)
	return err
}
