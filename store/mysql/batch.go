package mysql

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
)

// A step is one of the store's statements, which shares a round trip with others. Each still has a snapshot of its own.
type step struct {
	text    string
	columns []any  // if it is a query
	each    func() // if that may have any number of rows
	refusal error  // see refuseIf
}

func do(statement string) step { return step{text: statement} }

// ask is a query that has one row.
func ask(query string, columns ...any) step { return step{text: query, columns: columns} }

// askOfSettings is ask for a condition that reads no table. Only the limit on rows could hinder that, so its verb is in lower
// case, and [joinForMySQL] adds no hints.
func askOfSettings(condition string, holds *bool) step {
	return ask(`select `+condition+` AS holds LIMIT 1`, holds)
}

// refuseIf keeps the later steps from running if a condition holds. A batch may have only one.
func (f *flavor) refuseIf(condition string, refusal error) step {
	s := f.fail(condition)
	s.refusal = refusal
	return s
}

// together runs steps in order until one fails. The session is given if its settings are the application's.
func (f *flavor) together(ctx context.Context, conn *sql.Conn, in *session, steps ...step) error {
	statements := make([]string, len(steps))
	var queries []step
	var refusal error
	for i, s := range steps {
		if statements[i], refusal = s.text, cmp.Or(refusal, s.refusal); s.columns != nil {
			queries = append(queries, s)
		}
	}
	err := send(ctx, conn, f.join(statements, in), queries)
	if refusal != nil && number(err) == f.failure {
		return refusal
	}
	return err
}

func send(ctx context.Context, conn *sql.Conn, batch string, queries []step) error {
	if queries == nil { // package sql gives each query a goroutine
		return exec(ctx, conn, batch)
	}
	rows, err := conn.QueryContext(ctx, batch)
	if err != nil {
		return err
	}
	err = scanResults(rows, queries)
	return cmp.Or(rows.Err(), err, rows.Close())
}

func scanResults(rows *sql.Rows, queries []step) error {
	more := true
	for _, q := range queries {
		answered := more && q.each != nil
		for ; rows.Next(); answered = true {
			if err := rows.Scan(q.columns...); err != nil {
				return err
			}
			if q.each != nil {
				q.each()
			}
		}
		if !answered {
			return fmt.Errorf("mysql: the server gave no answer to %s", q.text)
		}
		more = rows.NextResultSet() // which also brings the error of any later statement
	}
	return nil
}
