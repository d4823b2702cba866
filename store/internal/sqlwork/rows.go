package sqlwork

import (
	"database/sql"
	"database/sql/driver"
	"io"
	"reflect"
)

// rows are the results of a query, in memory. Code that was written for a pool runs other statements
// while it goes through its rows, and a session has only one connection.
type rows struct {
	resultSet
	later []resultSet
}

type resultSet struct {
	columns []*sql.ColumnType
	values  [][]any
}

func readAll(source *sql.Rows) (_ driver.Rows, err error) {
	defer source.Close()
	var sets []resultSet
	for more := true; more; more = source.NextResultSet() {
		var set resultSet
		if set.columns, err = source.ColumnTypes(); err != nil {
			return nil, err
		}
		targets := make([]any, len(set.columns))
		for source.Next() {
			row := make([]any, len(targets))
			for i := range row {
				targets[i] = &row[i]
			}
			if err := source.Scan(targets...); err != nil {
				return nil, err
			}
			set.values = append(set.values, row)
		}
		if err := source.Err(); err != nil {
			return nil, err
		}
		sets = append(sets, set)
	}
	return &rows{sets[0], sets[1:]}, source.Err()
}

func (r *rows) Columns() []string {
	names := make([]string, len(r.columns))
	for i, column := range r.columns {
		names[i] = column.Name()
	}
	return names
}

func (r *rows) Next(into []driver.Value) error {
	if len(r.values) == 0 {
		return io.EOF
	}
	for i, value := range r.values[0] {
		into[i] = value
	}
	r.values = r.values[1:]
	return nil
}

func (r *rows) NextResultSet() error {
	if len(r.later) == 0 {
		return io.EOF
	}
	r.resultSet, r.later = r.later[0], r.later[1:]
	return nil
}

func (r *rows) HasNextResultSet() bool { return len(r.later) > 0 }
func (r *rows) Close() error           { return nil }

func (r *rows) ColumnTypeDatabaseTypeName(i int) string { return r.columns[i].DatabaseTypeName() }
func (r *rows) ColumnTypeLength(i int) (int64, bool)    { return r.columns[i].Length() }
func (r *rows) ColumnTypeNullable(i int) (bool, bool)   { return r.columns[i].Nullable() }
func (r *rows) ColumnTypeScanType(i int) reflect.Type   { return r.columns[i].ScanType() }

func (r *rows) ColumnTypePrecisionScale(i int) (int64, int64, bool) {
	return r.columns[i].DecimalSize()
}
