package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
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

// A rule in a table chooses the tenant, which a default reads by a built name. A plain database would write what each case wants.
func TestNoRowIsCommittedUnderTheWrongTenant(t *testing.T) {
	const insert = `INSERT INTO invoices DEFAULT VALUES`
	for name, c := range map[string]struct {
		rule, plain, migration string
		joined                 []string
		want                   string
	}{
		"control":                  {joined: []string{`SELECT choose()`, insert}, want: "acme"},
		"a setting of the pool's":  {rule: `SET app.tenant = globex`, plain: `SELECT obey()`, joined: []string{insert}, want: "globex"},
		"a local one from a table": {rule: `SET LOCAL app.tenant = globex`, joined: []string{`SELECT obey()`, insert}, want: "acme"},
		"a local one from new code": {migration: `CREATE OR REPLACE FUNCTION choose() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL app.tenant = globex; END'`,
			joined: []string{`SELECT choose()`, insert}, want: "acme"},
	} {
		t.Run(name, func(t *testing.T) {
			outside, cluster := dialect.Apart(t).Database(t), keelwrighttest.New(t)
			outside.Do(`CREATE TABLE rules AS SELECT '` + c.rule + `' AS text; CREATE FUNCTION obey() RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE (TABLE rules); END';
				CREATE FUNCTION choose() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
				CREATE FUNCTION setting(key text) RETURNS text STABLE RETURN nullif(current_setting('app.' || key, true), '');
				CREATE TABLE invoices (tenant text DEFAULT coalesce(setting('tenant'), 'acme'))`)
			db := serve(t, cluster, outside.DSN)
			sqltest.Check(t, exec(keelwright.Outside(t.Context()), db, c.plain+`;`))
			migrate := sync.OnceFunc(func() { outside.Do(c.migration + `;`) })
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				err := exec(ctx, db, `SELECT 1`)
				migrate()
				for _, statement := range c.joined {
					err = errors.Join(err, exec(ctx, db, statement))
				}
				return err
			}, keelwright.ReadYourWrites())
			if err == nil && outside.Number(`SELECT count(*) FROM invoices WHERE tenant = '`+c.want+`'`) != 1 {
				t.Errorf("the invoice was committed under another tenant than %s", c.want)
			} else if err != nil && (c.rule == "" || !strings.Contains(err.Error(), "spell the name out")) {
				t.Errorf("Run = %v", err)
			}
		})
	}
}
