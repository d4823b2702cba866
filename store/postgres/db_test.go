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

// Nothing spells the setting's name, so the store cannot ask the pool's session about it.
func TestAPoolOfOneLosesNoSettingThatIsReadByABuiltName(t *testing.T) {
	const built = `concat('0', current_setting('app' || '.nowhere', true))::int`
	for name, c := range map[string]struct{ schema, value string }{
		"control":   {`SELECT`, `7`},
		"statement": {`SELECT`, built},
		"view":      {`CREATE VIEW amount AS SELECT ` + built, `(TABLE amount)`},
	} {
		t.Run(name, func(t *testing.T) {
			outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
			outside.Do(c.schema)
			db := serve(t, cluster, outside.DSN)
			db.SetMaxOpenConns(1)
			sqltest.Check(t, exec(keelwright.Outside(t.Context()), db, `DO $$ BEGIN EXECUTE reverse('7 = erehwon.ppa TES'); END $$`))
			if err := joinStatements(t, cluster.Client(), db, `INSERT INTO counts VALUES ('k', `+c.value+`)`); name == "control" {
				outside.WantTotal(7)
			} else if !strings.Contains(fmt.Sprint(err), "spell the name out") {
				t.Errorf("Run = %v", err)
			}
		})
	}
}
