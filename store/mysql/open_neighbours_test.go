package mysql_test

import (
	"fmt"
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// Each reading of the catalog has one SHOW GRANTS, which the server counts. MariaDB is the control.
func TestNoVoteWaitsForTheCatalogAfterSomebodyElsesTemporaryTable(t *testing.T) {
	dialect := dialect.Apart(t)
	if isMySQL {
		knownbug.Fails(t, "limit-34")
	}
	db := dialect.Database(t)
	store := open(t, db.DSN, count)
	readingsAfterAVote := func(n uint32) (readings int) {
		req := sqltest.Request(n, fmt.Sprint("key-", n))
		sqltest.Check(t, store.Prepare(t.Context(), req))
		sqltest.Check(t, store.Commit(t.Context(), req.Part))
		sqltest.Check(t, db.QueryRow(`SHOW GLOBAL STATUS LIKE 'Com_show_grants'`).Scan(new(string), &readings))
		return readings
	}
	before := readingsAfterAVote(1)
	db.Do(`CREATE TEMPORARY TABLE scratch (n INT)`)
	if more := readingsAfterAVote(2) - before; before == 0 || more > 0 {
		t.Errorf("the store read the catalog %d times before the temporary table, and %d after it", before, more)
	}
}

// The service's user cannot reach the other database.
func TestNoVoteWaitsForTheCatalogAfterATableIsMadeInAnotherDatabase(t *testing.T) {
	dialect := dialect.Apart(t)
	knownbug.Fails(t, "report-6")
	db, other := dialect.AsService().Database(t), dialect.Database(t)
	store := open(t, db.DSN, count)
	readingsAfterAVote := func(n uint32) (readings int) {
		req := sqltest.Request(n, fmt.Sprint("key-", n))
		sqltest.Check(t, store.Prepare(t.Context(), req))
		sqltest.Check(t, store.Commit(t.Context(), req.Part))
		sqltest.Check(t, other.QueryRow(`SHOW GLOBAL STATUS LIKE 'Com_show_grants'`).Scan(new(string), &readings))
		return readings
	}
	before := readingsAfterAVote(1)
	other.Do(`CREATE TABLE scratch (n INT)`)
	if more := readingsAfterAVote(2) - before; before == 0 || more > 0 {
		t.Errorf("the store read the catalog %d times before the other database's table, and %d after it", before, more)
	}
}
