package postgres

import (
	"cmp"
	"context"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// A direct connection is one that only the store is using. The store's statements stay prepared on it, since to parse and
// plan one takes several times as long as to run it. So none may search a table that grows: a plan that was made while
// that was empty would scan all of it.
type direct struct{ *pgx.Conn }

const (
	// statementPrefix begins the name of each statement that is prepared for the life of a connection, here or by the driver.
	statementPrefix = "stmt_"

	// plansKey is a key in a connection's custom data.
	plansKey = "keelwright: plans"

	// maxPlans bounds them, since some of the store's statements have the application's settings in their text.
	maxPlans = 64
)

// plans are the store's statements on one connection, by their text.
type plans map[string]*plan

type plan struct {
	name        string
	description *pgconn.StatementDescription // nil unless the server is known to have it
}

func plansOf(conn *pgx.Conn) plans {
	data := conn.PgConn().CustomData()
	if data[plansKey] == nil {
		data[plansKey] = plans{}
	}
	return data[plansKey].(plans)
}

// forget has each statement prepared again at its next use.
func (all plans) forget() {
	for _, p := range all {
		p.description = nil
	}
}

// send prepares any new statement in the same round trip, at its turn, so that it is parsed with the settings that it runs with.
// With an error, it returns the values that came before.
func (d direct) send(ctx context.Context, s script) ([]string, error) {
	all, pipeline := plansOf(d.Conn), d.PgConn().StartPipeline(ctx)
	var preparing []*plan
	var args [][]byte
	for _, statement := range withEntries(d.Conn, s) {
		args = args[:0]
		for _, arg := range statement.args {
			args = append(args, []byte(arg))
		}
		if !statement.once && all[statement.sql] == nil && len(all) < maxPlans {
			all[statement.sql] = &plan{name: statementPrefix + "keelwright_" + strconv.Itoa(len(all))}
		}
		switch p := all[statement.sql]; {
		case p == nil:
			pipeline.SendQueryParams(statement.sql, args, nil, nil, nil)
		case p.description == nil:
			pipeline.SendDeallocate(p.name)
			pipeline.SendPrepare(p.name, statement.sql, nil)
			pipeline.SendQueryPrepared(p.name, args, nil, nil)
			preparing = append(preparing, p)
		default:
			pipeline.SendQueryStatement(p.description, args, nil, nil)
		}
	}
	row, err := readResults(pipeline, preparing)
	return row, confirmed(d.Conn, cmp.Or(err, pipeline.Close()))
}

func readResults(pipeline *pgconn.Pipeline, preparing []*plan) (row []string, err error) {
	for err = pipeline.Sync(); err == nil; {
		var result any
		result, err = pipeline.GetResults()
		switch result := result.(type) {
		case *pgconn.StatementDescription:
			result.Name = preparing[0].name
			preparing[0].description, preparing = result, preparing[1:]
		case *pgconn.ResultReader:
			for result.NextRow() {
				for _, value := range result.Values() {
					row = append(row, string(value))
				}
			}
			_, err = result.Close()
		case *pgconn.PipelineSync:
			return row, err
		case nil:
			return row, cmp.Or(err, pgconn.ErrConnClosed)
		}
	}
	return row, err
}
