package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/mysql"
)

func init() {
	addXASystems("maria", mariaDB)
	addXASystems("mysql", mySQL)
}

// addXASystems adds the interfaces of store/mysql on an engine, and their floors.
func addXASystems(prefix string, e *engine) {
	xa, http := "floor-"+prefix+"-xa", "floor-"+prefix+"-http"
	systems[xa], systems[http] = system{engine: e, dial: dialXA}, httpFloor(e)
	for name, s := range map[string]system{
		"commit": {floor: xa, serve: serving(openMySQL), dial: dialWhole},
		"steps":  {floor: http, serve: serving(openMySQL), dial: dialSteps},
		"joined": {floor: http, serve: joining(openMySQL, joinHTTP), listens: true, dial: dialJoined},
	} {
		s.engine, s.setUp = e, startCluster
		systems[prefix+"-"+name] = s
	}
}

func openMySQL(o order) (*mysql.Store, error) {
	e, options := o.system().engine, []mysql.Option{mysql.WithConnections(o.connections(64))}
	if o.Settings.LockTimeout > 0 {
		options = append(options, mysql.WithLockTimeout(o.Settings.LockTimeout))
	}
	return mysql.Open(context.Background(), o.database(), func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
		return e.work(ctx, tx, req.Payload)
	}, options...)
}

// dialXA sends one statement at a time, and keeps the connection until the outcome, as MariaDB requires.
func dialXA(o order) (_ booker, err error) {
	const connections = 128
	var dbs [services]*sql.DB
	for i := 0; i < services && err == nil; i++ {
		dbs[i], err = openPlain(o, i, connections)
	}
	e, ctx, room := o.system().engine, context.Background(), make(chan struct{}, connections)
	return func(_ context.Context, b booking) (outcome, error) {
		room <- struct{}{}
		conns, refusals := make([]*sql.Conn, len(b.Parts)), make([]error, len(b.Parts))
		xa := func(verb string, i int) error {
			_, err := conns[i].ExecContext(ctx, fmt.Sprintf("XA %s '%d-%d'", verb, b.ID, i))
			return err
		}
		if err := atOnce(b, func(i int, p part) (err error) {
			if conns[i], err = dbs[p.Service].Conn(ctx); err != nil {
				return err
			}
			err = xa("START", i)
			refusals[i] = e.work(ctx, conns[i], payload(b, p))
			return errors.Join(err, xa("END", i), xa("PREPARE", i))
		}); err != nil {
			log.Fatal(err)
		}
		result, verb, refusal := committed, "COMMIT", errors.Join(refusals...)
		if refusal != nil {
			result, verb = failed, "ROLLBACK"
		}
		go func() {
			if err := atOnce(b, func(i int, _ part) error { return errors.Join(xa(verb, i), conns[i].Close()) }); err != nil {
				log.Fatal(err)
			}
			<-room
		}()
		return result, refusal
	}, err
}
