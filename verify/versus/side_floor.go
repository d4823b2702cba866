package main

// The floors have no coordinator, and so promise nothing if a process dies.

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"net/http"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

func init() {
	systems["floor-local"] = system{engine: postgreSQL, dial: dialLocal}
	systems["floor-prepared"] = system{engine: postgreSQL, dial: dialPrepared}
	systems["floor-http"] = httpFloor(postgreSQL)
}

func openPools(o order, parameters string) (all [services]*pgxpool.Pool, err error) {
	for i := 0; i < services && err == nil; i++ {
		all[i], err = pgxpool.New(context.Background(), fmt.Sprint(o.Databases[i], parameters, " pool_max_conns=", o.connections(16)))
	}
	return all, err
}

// told is the outcome of a booking that cannot be undone.
func told(err error) (outcome, error) {
	if err != nil {
		return unknown, err
	}
	return committed, nil
}

// dialLocal makes each part a transaction of its own, in one round trip.
func dialLocal(o order) (booker, error) {
	pools, err := openPools(o, "")
	return func(ctx context.Context, b booking) (outcome, error) {
		return told(atOnce(b, func(_ int, p part) error {
			var batch pgx.Batch
			batch.Queue(postgreSQL.take, p.Item)
			batch.Queue(postgreSQL.record, b.ID, p.Item)
			return pools[p.Service].SendBatch(context.WithoutCancel(ctx), &batch).Close()
		}))
	}, err
}

// dialPrepared prepares each part in one round trip, answers, and then commits each in another.
func dialPrepared(o order) (booker, error) {
	const tries = 8
	prepares, err := openPools(o, " lock_timeout=20")
	if err != nil {
		return nil, err
	}
	outcomes, err := openPools(o, "")
	return func(ctx context.Context, b booking) (_ outcome, err error) {
		for try := 0; try < tries && ctx.Err() == nil; try++ {
			prepared := make([]string, len(b.Parts))
			err = atOnce(b, func(i int, p part) error {
				name := fmt.Sprintf("'%d-%d-%d'", b.ID, try, i)
				err := prepares[p.Service].AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return prepareBare(conn.Conn(), name, b.ID, p.Item) })
				if err == nil {
					prepared[i] = name
				}
				return err
			})
			verb := "COMMIT PREPARED "
			if err != nil {
				verb = "ROLLBACK PREPARED "
			}
			for i, name := range prepared {
				if name == "" {
					continue
				}
				go func() {
					if _, err := outcomes[b.Parts[i].Service].Exec(context.Background(), verb+name); err != nil {
						log.Fatal(err)
					}
				}()
			}
			if err == nil {
				return committed, nil
			}
		}
		return failed, err
	}, err
}

func prepareBare(conn *pgx.Conn, name string, id, item int) error {
	ctx, idText, itemText := context.Background(), []byte(strconv.Itoa(id)), []byte(strconv.Itoa(item))
	var batch pgconn.Batch
	for _, s := range []struct {
		sql  string
		args [][]byte
	}{{"BEGIN", nil}, {postgreSQL.take, [][]byte{itemText}}, {postgreSQL.record, [][]byte{idText, itemText}}} {
		description, err := conn.Prepare(ctx, s.sql, s.sql) // once for each connection
		if err != nil {
			return err
		}
		batch.ExecStatement(description, s.args, nil, nil)
	}
	batch.ExecParams("PREPARE TRANSACTION "+name, nil, nil, nil, nil)
	_, err := conn.PgConn().ExecBatch(ctx, &batch).ReadAll()
	if err != nil {
		_, _ = conn.Exec(ctx, "ROLLBACK") // if this fails, the pool drops the connection
	}
	return err
}

// httpFloor is an application's services before they join anything.
func httpFloor(e *engine) system {
	return system{engine: e, listens: true, serve: servePlain, dial: func(o order) (booker, error) {
		call := overHTTP(o, func(_ string, base http.RoundTripper) http.RoundTripper { return base })
		return func(ctx context.Context, b booking) (outcome, error) {
			return told(call.inTurn(context.WithoutCancel(ctx), b))
		}, nil
	}}
}

func openPlain(o order, service, connections int) (*sql.DB, error) {
	db, err := sql.Open(o.system().engine.driver, o.Databases[service])
	if err == nil {
		db.SetMaxOpenConns(connections)
		db.SetMaxIdleConns(connections)
	}
	return db, err
}

func servePlain(o order) error {
	db, err := openPlain(o, o.Service, o.connections(32))
	if err != nil {
		return err
	}
	e := o.system().engine
	return http.ListenAndServe(o.address(), route(func(r *http.Request, payload []byte) error { return e.transact(r.Context(), db, payload) }))
}
