package mysql_test

import (
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

func endsAnySession() string { return either("CONNECTION ADMIN", "CONNECTION_ADMIN") + " ON *.*" }

// The controls are code that runs as the service's user. verify/e2e/stalls shows that the grant is enough.
func TestCodeThatTheStoreCouldNotInterruptIsRefused(t *testing.T) {
	db := dialect.AsService().Apart(t).Database(t)
	const service = localdb.ServiceUser + "@localhost"
	db.Do(`CREATE PROCEDURE invoked() SQL SECURITY INVOKER DO 0`, `CREATE DEFINER = `+service+` PROCEDURE own() DO 0`)
	db.Store()

	db.Do(`CREATE PROCEDURE dawdle() DO SLEEP(60)`)
	wantRefusal(t, db.DSN, "`dawdle`", "GRANT "+endsAnySession())
	db.Do(`DROP PROCEDURE dawdle`, `CREATE TRIGGER slow AFTER INSERT ON counts FOR EACH ROW DO SLEEP(60)`)
	db.Do(wantRefusal(t, db.DSN, "`slow`", "GRANT "+endsAnySession())...)
	db.Store()
}
