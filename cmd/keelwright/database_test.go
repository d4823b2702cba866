package main

import (
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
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
