package lab

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/verify/lab/history"
)

// needsServer is for MySQL, which not every machine can install.
func needsServer(t *testing.T, store string) {
	if localdb.Kind(store) == localdb.MySQL {
		notrun.SkipIf(t, localdb.Installed(localdb.MySQL))
	}
}

// The lab itself fails a run whose rows do not balance.
func TestPromisesHoldOnDatabases(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"postgres", "postgres-reserve", "mariadb", "mysql"} {
		t.Run(store, func(t *testing.T) {
			needsServer(t, store)
			t.Parallel()
			s := small(t, "6s", `
				{at = "0.3s", for = "0.5s", do = "kill", target = ["replica:0"]},
				{at = "1.5s", for = "0.3s", do = "kill", target = ["database:0"]},
				{at = "2.5s", for = "0.3s", do = "kill", target = ["database:all"]},
				{at = "2.5s", for = "0.1s", do = "kill", target = ["service:all", "acceptor:0"]},
				{at = "4.5s", do = "kill", target = ["replica:1"]}`, "cluster.store="+store, "cluster.replicas=2")
			s.Load.Work.Duration = 10 * time.Millisecond // so that the faults catch some parts held
			if r, _ := mustHold(t, s); r.Unsettled > 0 {
				t.Errorf("%d transactions were left prepared or unanswered", r.Unsettled)
			}
		})
	}
}

func TestDatabaseServersAreMetered(t *testing.T) {
	t.Parallel()
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB, localdb.MySQL} {
		t.Run(string(kind), func(t *testing.T) {
			needsServer(t, string(kind))
			t.Parallel()
			server, err := localdb.New(kind)
			if err != nil {
				t.Fatal(err)
			}
			defer func() { server.CloseOrKeep(t.Failed()) }()
			if err := server.Create("lab"); err != nil {
				t.Fatal(err)
			}
			db, err := server.Open("lab")
			if err != nil {
				t.Fatal(err)
			}
			defer db.Close()

			r := &run{scenario: small(t, "3s", ""), databases: []*database{{Server: server}}}
			r.origin.Store(int64(history.Now()))
			var writer sync.WaitGroup
			var metered atomic.Bool
			writer.Go(func() {
				for statement := "CREATE TABLE t (n int)"; !metered.Load(); statement = "INSERT INTO t VALUES (1)" {
					if _, err := db.Exec(statement); err != nil {
						t.Error(err)
						return
					}
				}
			})
			cost := r.meterDatabases(t.Context())
			metered.Store(true)
			if writer.Wait(); cost.CPU == 0 || cost.ContextSwitches == 0 || cost.Syncs == 0 {
				t.Errorf("three seconds of inserts cost %+v", cost)
			}
		})
	}
}
