package embedded_test

import (
	"context"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

func TestARestartDoesNotWaitForAnAbortThatTheStoreHasApplied(t *testing.T) {
	db, err := embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil })
	sqltest.Check(t, err)
	defer db.Close()
	sqltest.ARestartDoesNotWaitForAnAbortThatTheStoreHasApplied(t, db, nil)
}
