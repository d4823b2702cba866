//go:build unix

package upgrade

import (
	"bytes"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	tables "github.com/keelwright/keelwright/internal/ops/upgrade"
)

// A session stands for a replica of df0bf7a that holds no part. It saves a copy of a key's record, with that build's statement.
// To refuse either the upgrade or that write would do.
func TestAnOldReplicaLeavesNoUnreadableKeyInAnUpgradedStore(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"control, it writes before the upgrade": false, "it writes afterwards": true} {
		t.Run(name, func(t *testing.T) {
			server, err := localdb.New(localdb.Postgres)
			must(t, err)
			defer func() { server.CloseOrKeep(t.Failed()) }()
			must(t, server.Create("postgres"))
			f := &fleet{T: t, servers: map[string]localdb.Address{"postgres": server.Address}}
			f.script("postgres", unpack(t, "df0bf7a").read("drained/postgres.sql"))
			db, err := server.Open("postgres")
			must(t, err)
			defer db.Close()
			replica, err := db.Conn(t.Context())
			must(t, err)
			defer replica.Close()
			var key, record []byte
			must(t, db.QueryRow(`SELECT k, value FROM keelwright_claim ORDER BY length(value) DESC`).Scan(&key, &record))
			save := func() error {
				_, err := replica.ExecContext(t.Context(), `INSERT INTO keelwright_claim VALUES ($1, $2) ON CONFLICT DO NOTHING`, []byte("copy"), record)
				return err
			}
			if !late {
				must(t, save())
			}
			if _, err = tables.Postgres(t.Context(), db); late && (err != nil || save() != nil) {
				return
			}
			must(t, err)
			var want, got []byte
			must(t, db.QueryRow(`SELECT a.value, b.value FROM keelwright_claim a, keelwright_claim b WHERE a.k = $1 AND b.k = 'copy'`, key).Scan(&want, &got))
			if bytes.Equal(want, record) || !bytes.Equal(got, want) {
				t.Errorf("the record %x was upgraded to %x, and its copy is %x", record, want, got)
			}
		})
	}
}

func TestAnOldReplicaSavesNoKeyInAnUpgradedMariaDBStore(t *testing.T) {
	t.Parallel()
	server, err := localdb.New(localdb.MariaDB)
	must(t, err)
	defer func() { server.CloseOrKeep(t.Failed()) }()
	must(t, server.Create("mariadb"))
	f := &fleet{T: t, servers: map[string]localdb.Address{"mariadb": server.Address}}
	f.script("mariadb", strings.Split(strings.TrimSuffix(unpack(t, "df0bf7a").read("drained/mariadb.sql"), ";\n"), ";\n")...)
	db, err := server.Open("mariadb")
	must(t, err)
	defer db.Close()
	save := func(key string) error {
		_, err := db.Exec(`INSERT IGNORE INTO keelwright_claim (k, value) VALUES (?, ?)`, key, "a record")
		return err
	}
	must(t, save("early"))
	_, err = tables.MariaDB(t.Context(), db)
	must(t, err)
	if err := save("late"); err == nil || !strings.Contains(err.Error(), "has been upgraded") {
		t.Errorf("the old replica's statement gave %v", err)
	}
}
