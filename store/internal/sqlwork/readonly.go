package sqlwork

import (
	"context"
	"database/sql/driver"
	"errors"
	"reflect"
)

// readOnly runs a statement in a read-only transaction, since only the server knows whether a SELECT calls
// a function that writes. If the result is rows, the transaction ends when they are closed.
func readOnly[T any](ctx context.Context, conn plainConn, statement func() (T, error)) (result T, _ error) {
	tx, err := conn.BeginTx(ctx, driver.TxOptions{ReadOnly: true})
	if err != nil {
		return result, err
	}
	if result, err = statement(); err != nil {
		_ = tx.Rollback() // the first error says more, and may be driver.ErrSkip
		return result, err
	}
	if rows, ok := any(&result).(*driver.Rows); ok {
		*rows = readOnlyRows{(*rows).(plainRows), tx}
		return result, nil
	}
	return result, tx.Commit()
}

// plainRows is what both pgx's rows and go-sql-driver's can do.
type plainRows interface {
	driver.RowsColumnTypeDatabaseTypeName
	ColumnTypePrecisionScale(int) (precision, scale int64, ok bool)
	ColumnTypeScanType(int) reflect.Type
}

type readOnlyRows struct {
	plainRows
	tx driver.Tx
}

func (r readOnlyRows) Close() error { return errors.Join(r.plainRows.Close(), r.tx.Commit()) }
