package postgres_test

import (
	"context"
	"database/sql"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

func TestWorkAmongReplicas(t *testing.T) { dialect.Work(t) }

func TestJoinedStatements(t *testing.T) { dialect.Joined(t, postgres.OpenDB) }

func TestJoinedSQLMeansWhatItDoesAlone(t *testing.T) {
	dialect.JoinedSQLMeansWhatItDoesAlone(t, postgres.OpenDB)
}

func serve(t *testing.T, cluster *keelwrighttest.Cluster, dsn string) *sql.DB {
	return sqltest.OpenDB(postgres.OpenDB).Serve(t, cluster, dsn)
}

func TestNoLockTimeoutIsSwallowed(t *testing.T) {
	dialect.NoLockTimeoutIsSwallowed(t, postgres.OpenDB, func(dsn string) keelwright.WorkStore {
		store, err := postgres.Open(t.Context(), dsn, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			_, err := tx.Exec(ctx, string(req.Payload))
			return err
		})
		sqltest.Check(t, err)
		t.Cleanup(func() { sqltest.Check(t, store.Close()) })
		return store
	})
}
