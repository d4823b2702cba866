package postgres_test

import (
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// Each statement is a transaction of its own to the application, so the second must not see the first one's local setting.
// No text shows what makes that setting, or what reads it.
func TestAnUnreadRoutinesLocalSettingEndsWithItsStatement(t *testing.T) {
	knownbug.Fails(t, "check-7003")
	outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
	outside.Do(`CREATE FUNCTION quietly(text, text, bool) RETURNS text LANGUAGE internal STABLE AS 'set_config_by_name'`)
	db, client := serve(t, cluster, outside.DSN), cluster.Client()
	for range 5 { // since a try on a crowded machine can abort for another reason
		_ = joinStatements(t, client, db, `SELECT quietly('app' || '.nowhere', '7', true)`,
			`INSERT INTO counts VALUES (random()::text, concat('0', current_setting('app' || '.nowhere', true))::int)`) // to refuse it would be right too
		outside.WantTotal(0)
	}
}
