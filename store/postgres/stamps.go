package postgres

import (
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// stamps are the xmin of the identity's row and of its copy; see [sqlstore.Stamp]. No vacuum changes those.
type stamps struct {
	// A part reads this one, since it may lock the floors and not the register, and a lent role may read no more.
	floor sqlstore.Stamp
	// Whatever follows PREPARE TRANSACTION reads this one, since maintenance of the floors may be waiting for that part.
	register sqlstore.Stamp
}

// stampIn is an expression for the stamp in a table, given the name of its key.
func stampIn(table, key string) string {
	return fmt.Sprintf(`coalesce((SELECT xmin::pg_catalog.text FROM %s
		WHERE %s OPERATOR(pg_catalog.=) pg_catalog.decode('%x', 'hex')), '')`, table, key, sqlstore.IdentitySeries)
}

var (
	floorStamp        = stampIn("keelwright_floor", "series")
	readRegisterStamp = `SELECT ` + stampIn("keelwright_register", "part")
)

// checkStamp fails the part that is the first to find the tables rewritten.
func (s *Store) checkStamp(floorStamp string) error {
	if s.anchor.NoteStamp(&s.stamps.floor, floorStamp) {
		return sqlstore.ErrRewritten
	}
	return nil
}

// queueStamp has a batch note a stamp as it is at that point.
func (s *Store) queueStamp(b *pgx.Batch, stamp *sqlstore.Stamp, query string) {
	b.Queue(query).QueryRow(func(row pgx.Row) error {
		var value string
		err := row.Scan(&value)
		if err == nil {
			s.anchor.NoteStamp(stamp, value)
		}
		return err
	})
}
