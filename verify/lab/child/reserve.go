package child

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/postgres/reserve"
	"github.com/keelwright/keelwright/verify/lab/load"
)

// Under the reservation store every item has a row of stock from the start, as a service's real table would.
// A unit is taken from that row, and a row is added to the ledger on a commit.

// initialStock is more than any run can take.
const initialStock = 1_000_000_000

var (
	freeUnits = &reserve.Counter{Table: "stock", Column: "free", Key: []string{"service", "item"}}
	ledger    = &reserve.Rows{Table: "ledger", Columns: []string{"tx", "service", "item"}}
	owners    = &reserve.Rows{Table: "owners", Columns: []string{"work", "tx", "run"}}
)

// FillStock makes the tables for the reservation store, with a row for each item of each service.
func FillStock(server localdb.Address, database string, services []int, items int) error {
	db, err := server.Open(database)
	if err != nil {
		return err
	}
	// The spare room lets a row be updated within its page, and so without a change to the index.
	_, err1 := db.Exec(`CREATE TABLE stock (service INT NOT NULL, item BIGINT NOT NULL, free BIGINT NOT NULL) WITH (fillfactor = 90);` + ledgerTable + ";" + ownersTable)
	_, err2 := db.Exec(`INSERT INTO stock SELECT service, generate_series(0, $2 - 1), $3 FROM unnest($1::int[]) AS service`, services, items, initialStock)
	_, err3 := db.Exec(`ALTER TABLE stock ADD PRIMARY KEY (service, item)`)
	_, err4 := db.Exec(`VACUUM (FREEZE, ANALYZE) stock`)
	_, err5 := db.Exec(`SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT count(*) FROM stock`) // reads the index into the cache
	return errors.Join(err1, err2, err3, err4, err5, db.Close())
}

// takeReserved has the lock recorded when it is asked for, since the store grants it only after the handler has
// returned. So the lock's time includes the wait for a batch.
func (s *stock) takeReserved(ctx context.Context, hold *reserve.Hold, req keelwright.Request) error {
	if row := owner(ctx, req); row != nil {
		hold.Insert(owners, row...)
		return nil
	}
	return s.take(ctx, req, func(order load.Order) error {
		service, item := int32(lockOf(req.Part).service), int64(order.Key)
		if order.Exclusive {
			hold.Lock(strconv.FormatInt(item, 10))
		}
		hold.Take(freeUnits, 1, service, item)
		hold.Insert(ledger, req.Tx.String(), service, item)
		return nil
	})
}

// reservedUnits lists the units that have been taken from each item.
var reservedUnits = fmt.Sprintf(`SELECT service, item, %[1]d - free AS taken FROM stock WHERE free <> %[1]d`, initialStock)

// An asyncStock is a [stock] over the reservation store. It records locks as stock and [shared] do.
type asyncStock struct {
	*stock
	async keelwright.AsyncStore
}

// served returns the stock with all the methods that its real store has.
func (s *stock) served() keelwright.Store {
	if async, ok := s.real().(keelwright.AsyncStore); ok {
		return asyncStock{s, async}
	}
	return s
}

func (s asyncStock) StartPrepare(ctx context.Context, req keelwright.Request, done func(error)) {
	part, found := req.Part, s.holds(req.Part)
	s.async.StartPrepare(ctx, req, func(err error) {
		if err == nil {
			s.mark(lockOf(part), true)
		} else if !found {
			s.released(part)
		}
		done(err)
	})
}

func (s asyncStock) StartCommit(ctx context.Context, part keelwright.Part, done func(error)) {
	s.async.StartCommit(ctx, part, s.releasing(part, done))
}

func (s asyncStock) StartAbort(ctx context.Context, part keelwright.Part, done func(error)) {
	s.async.StartAbort(ctx, part, s.releasing(part, done))
}

func (s asyncStock) releasing(part keelwright.Part, done func(error)) func(error) {
	return func(err error) {
		if err == nil {
			s.released(part)
		}
		done(err)
	}
}
