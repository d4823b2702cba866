package mysql_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// amongMany returns a part of a transaction with twenty services, two of which have the same code.
func amongMany(n uint32) keelwright.Request {
	req := sqltest.Request(n, fmt.Sprint(n))
	submit := protocol.Submit{Ops: []protocol.Op{{Service: req.Service, Payload: req.Payload}, {Service: "inventory-service-167"}, {Service: "inventory-service-230"}}}
	for len(submit.Ops) < 20 {
		submit.Ops = append(submit.Ops, protocol.Op{Service: fmt.Sprint("customs-declarations-", len(submit.Ops))})
	}
	roster := submit.Roster()
	req.Tx, req.Roster = roster.ID(protocol.IDFromBytes(req.Tx).Epoch).Bytes(), identity.TagOf("harbor").Sign(nil, roster)
	return req
}

func TestAPartAmongManyServicesNeedsNoCopyAndIsRecoveredUnderMaintenance(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	first, successor := open(t, db.DSN, count), open(t, db.DSN, count)
	parts := []keelwright.Request{amongMany(1), amongMany(2), amongMany(3)}
	for _, req := range parts {
		sqltest.Check(t, first.Prepare(ctx, req))
	}
	if copies := db.Number(`SELECT COUNT(*) FROM keelwright_copy WHERE part <> 'services'`); copies != 1 {
		t.Errorf("there are %d copies, and only the first part needed one", copies)
	}
	sqltest.Check(t, errors.Join(first.Forget(ctx, sqltest.Above), first.Close()))
	wantRosters := func() {
		for _, req := range parts {
			if record, err := successor.Recover(ctx, req.Part, keelwright.Register{}); err != nil || record.State != keelwright.PartHeld || !bytes.Equal(record.Roster, req.Roster) {
				t.Errorf("Recover = %+v, %v", record, err)
			}
		}
	}
	wantRosters()
	endings := optimizeBoth(t, db)
	wantRosters()
	for _, req := range parts {
		endings = append(endings, sqltest.Go(func() (err error) {
			sqltest.Took(30*time.Second, func() bool { err = successor.Commit(ctx, req.Part); return err == nil })
			return err
		}))
	}
	for _, ended := range endings {
		sqltest.Check(t, <-ended)
	}
	db.WantTotal(3)
}
