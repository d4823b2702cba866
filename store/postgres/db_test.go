package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

// Two shards have the same tables, and the pool of one is given the other's service.
func TestAPoolNeverWritesToAnotherStoresDatabase(t *testing.T) {
	east, west, cluster := dialect.Database(t), dialect.Database(t), keelwrighttest.New(t)
	service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("east"), open(t, east.DSN, postgres.NoHandler))
	sqltest.Check(t, err)
	defer service.Close()
	cluster.Await("east")
	db := open(t, west.DSN, postgres.NoHandler).DB(service)
	defer db.Close()
	err = joinStatements(t, cluster.Client(), db, `INSERT INTO counts VALUES ('k', 1)`)
	if east.WantTotal(0); !strings.Contains(fmt.Sprint(err), "the service that serves its store") {
		t.Errorf("Run = %v", err)
	}
}
