package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

func TestTheSchemaThatIsPrintedPassesTheCheck(t *testing.T) {
	for name, kind := range map[string]localdb.Kind{"postgres": localdb.Postgres, "mysql": localdb.MariaDB} {
		t.Run(name, func(t *testing.T) {
			s, server := newShell(t), must(localdb.New(kind))
			defer server.Close()
			if err := server.CreateForService("yard"); err != nil {
				t.Fatal(err)
			}
			owner, check := must(server.Open("yard")), "database check "+server.AsService().DSN("yard")
			defer owner.Close()
			s.ok(check, "is ready")
			if kind == localdb.Postgres {
				must(owner.Exec(`REVOKE CREATE ON SCHEMA yard FROM ` + localdb.ServiceUser))
			} else {
				must(owner.Exec(`REVOKE CREATE ON yard.* FROM ` + localdb.ServiceUser + `@localhost`))
			}
			s.fails(check, "keelwright database schema "+name)
			if out, err := s.command(check + " --json").Output(); err == nil || !strings.Contains(string(out), `"ready": false`) {
				t.Errorf("with --json it printed %s: %v", out, err)
			}
			for statement := range strings.SplitSeq(s.ok("database schema "+name), map[string]string{"postgres": "\x00", "mysql": ";\n"}[name]) {
				if statement != "" {
					must(owner.Exec(statement))
				}
			}
			s.ok(check+" --json", `"ready": true`)
		})
	}
}

func TestTheDatabaseCommandsSayWhatTheyTake(t *testing.T) {
	s := newShell(t)
	s.fails("database check mysql://billing@db/harborline", "user@tcp(host)/database")
	s.fails("database check harborline", "postgres://user@host/database")
	s.fails("database schema oracle", "postgres or mysql")
	s.fails("database chek", "chek")
}

func TestTheErrorForAMalformedConnectionStringHasNoneOfItsPassword(t *testing.T) {
	s := newShell(t)
	for source, reason := range map[string]string{
		"host=/nowhere port=x password = sesame":                       "invalid port",
		"host=/nowhere password=open sesame":                           "with quotes",
		"postgres://yard:open@ses ame@/yard?host=/nowhere&port=x":      "malformed",
		"postgres://yard:sesame/open@/yard?host=/nowhere":              "malformed",
		"postgres://yard:sesame@/yard?host=/nowhere&connect_timeout=x": "invalid connect_timeout",
		"yard:sesame/open@unix(nowhere)":                               "user:password@tcp(host)/database",
		"yard:sesame/yard":                                             "user:password@tcp(host)/database",
		"yard:sesame@unix(/nowhere)/yard?parseTime=perhaps":            "invalid bool value: perhaps",
	} {
		flag := "--mariadb"
		var errs []error
		if forPostgres.MatchString(source) {
			flag, errs = "--postgres", append(errs, reserve.Migrate(t.Context(), source))
		}
		upgrade := s.command("upgrade-store " + flag)
		upgrade.Args, upgrade.Stderr = append(upgrade.Args, source), nil
		out, _ := upgrade.CombinedOutput()
		for _, err := range append(errs, checkDatabase(t.Context(), source), errors.New(string(out))) {
			if text := fmt.Sprint(err); strings.Contains(text, "ses") || !strings.Contains(text, reason) {
				t.Errorf("for %s the error is: %s", source, text)
			}
		}
	}
}
