package postgres

import (
	"database/sql/driver"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/internal/callers"
)

// OpenDB stands in for two pools, which read a timestamp that has no zone differently: pgx's as UTC, and
// the one that GORM opens in the connection string's TimeZone. Each reader gets what its own would give.

// A zoned connector is that of a connection string with a time zone. It implements [sqlwork.RowReader].
type zoned struct {
	driver.Connector
	zone func() (*time.Location, error)
}

func withGORMsZone(plain driver.Connector, config *pgx.ConnConfig) driver.Connector {
	for _, key := range []string{"TimeZone", "timezone"} {
		if name := config.RuntimeParams[key]; name != "" && name != "UTC" && strings.Contains(config.ConnString(), key+"=") { // and not from PGTZ
			return zoned{plain, sync.OnceValues(func() (*time.Location, error) { return time.LoadLocation(name) })}
		}
	}
	return plain
}

// typedRows is what both plain and joined rows can do.
type typedRows interface {
	driver.RowsColumnTypeDatabaseTypeName
	driver.RowsColumnTypeLength
	driver.RowsColumnTypePrecisionScale
	driver.RowsColumnTypeScanType
}

func (z zoned) ReadRows(rows driver.Rows) driver.Rows {
	typed := rows.(typedRows)
	var columns []int
	for i := range typed.Columns() {
		if typed.ColumnTypeDatabaseTypeName(i) == "TIMESTAMP" {
			columns = append(columns, i)
		}
	}
	if len(columns) == 0 || !isGORMsQuery() {
		return rows
	}
	return zonedRows{typed, columns, z.zone}
}

// isGORMsQuery looks only at the caller of database/sql, since one of GORM's hooks may make queries of its own.
func isGORMsQuery() bool {
	inPool := false
	for name := range callers.Functions() {
		if strings.HasPrefix(name, "database/sql.") {
			inPool = true
		} else if inPool {
			return strings.HasPrefix(name, "gorm.io/")
		}
	}
	return false
}

type zonedRows struct {
	typedRows
	columns []int
	zone    func() (*time.Location, error)
}

func (r zonedRows) Next(row []driver.Value) error {
	if err := r.typedRows.Next(row); err != nil {
		return err
	}
	zone, err := r.zone()
	if err != nil {
		return fmt.Errorf("postgres: the connection string's TimeZone: %w", err)
	}
	for _, i := range r.columns {
		if t, ok := row[i].(time.Time); ok {
			row[i] = time.Date(t.Year(), t.Month(), t.Day(), t.Hour(), t.Minute(), t.Second(), t.Nanosecond(), zone)
		}
	}
	return nil
}
