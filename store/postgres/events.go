package postgres

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"

	"github.com/keelwright/keelwright/internal/eventid"
)

// changeEventIDs is for [sqlwork.Session.NameEvents].
func changeEventIDs(ctx context.Context, conn *sql.Conn, changes []eventid.Change) error {
	ids := make([]string, len(changes))
	for i, change := range changes {
		ids[i] = change.To
	}
	var found string
	var tables []string
	err := conn.QueryRowContext(ctx, eventid.FindTables).Scan(&found)
	if err == nil {
		err = json.Unmarshal([]byte(found), &tables)
	}
	for i := 0; i < len(tables) && err == nil; i++ {
		_, err = conn.ExecContext(ctx, fmt.Sprintf(eventid.ChangeRows, tables[i]), ids, tables[i])
	}
	return err
}
