package main

import (
	"context"
	"errors"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

func init() {
	joinable := openPostgres(32, postgres.NoHandler)
	for name, s := range map[string]system{
		"commit":         {floor: "floor-prepared", serve: serving(openPostgres(16, execute)), dial: dialWhole},
		"queue":          {floor: "floor-prepared", serve: serving(openPostgres(16, queue)), dial: dialWhole},
		"steps":          {floor: "floor-http", serve: serving(openPostgres(32, execute)), dial: dialSteps},
		"joined":         {floor: "floor-http", serve: joining(joinable, joinHTTP), listens: true, dial: dialJoined},
		"joined-grpc":    {floor: "floor-http", serve: joining(joinable, joinGRPC), listens: true, dial: dialJoinedGRPC},
		"reserve":        {floor: "floor-prepared", serve: serving(openReserve), dial: dialWhole},
		"reserve-steps":  {floor: "floor-http", serve: serving(openReserve), dial: dialSteps},
		"reserve-joined": {floor: "floor-http", serve: joinReserve, listens: true, dial: dialJoined},
	} {
		s.engine, s.setUp = postgreSQL, startCluster
		systems[name] = s
	}
}

// execute is an ordinary handler.
func execute(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
	id, item, err := parse(req.Payload)
	if err != nil {
		return err
	}
	taken, err := tx.Exec(ctx, postgreSQL.take, item)
	if err != nil {
		return err
	} else if taken.RowsAffected() == 0 {
		return errSoldOut
	}
	_, err = tx.Exec(ctx, postgreSQL.record, id, item)
	return err
}

// queue leaves it to the table's check to refuse what is sold out.
func queue(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
	id, item, err := parse(req.Payload)
	return errors.Join(err, postgres.Queue(ctx, tx, `UPDATE stock SET free = free - 1 WHERE item = $1`, item), postgres.Queue(ctx, tx, postgreSQL.record, id, item))
}

func openPostgres(connections int, handler postgres.Handler) func(order) (*postgres.Store, error) {
	return func(o order) (*postgres.Store, error) {
		options := []postgres.Option{postgres.WithConnections(o.connections(connections))}
		if o.Settings.LockTimeout > 0 {
			options = append(options, postgres.WithLockTimeout(o.Settings.LockTimeout))
		}
		return postgres.Open(context.Background(), o.database(), handler, options...)
	}
}

var (
	reservedStock    = &reserve.Counter{Table: "stock", Column: "free", Key: []string{"item"}}
	reservedBookings = &reserve.Rows{Table: "bookings", Columns: []string{"booking", "item"}}
)

func holdBooking(hold *reserve.Hold, id, item int) {
	hold.Take(reservedStock, 1, item)
	hold.Insert(reservedBookings, id, item)
}

func openReserve(o order) (*reserve.Store, error) {
	return reserve.Open(context.Background(), o.database(), func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		id, item, err := parse(req.Payload)
		holdBooking(hold, id, item)
		return err
	}, reservedStock, reservedBookings)
}

func joinReserve(o order) error {
	_, service, err := startService(o, openReserve)
	if err != nil {
		return err
	}
	return serveJoined(o, service, func(ctx context.Context, payload []byte) error {
		id, item, err := parse(payload)
		return errors.Join(err, reserve.Add(ctx, service, func(hold *reserve.Hold) { holdBooking(hold, id, item) }))
	})
}
