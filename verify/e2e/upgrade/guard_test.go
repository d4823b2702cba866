//go:build unix

package upgrade

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// checkGuard has replicas of both builds share a reservation store, whose guard of held rows the old one knows nothing of.
func checkGuard(t *testing.T, old, current build) {
	server, err := localdb.New(localdb.Postgres)
	must(t, err)
	defer func() { server.CloseOrKeep(t.Failed()) }()
	must(t, server.Create("port"))
	db, err := server.Open("port")
	must(t, err)
	defer db.Close()
	_, err = db.Exec(`CREATE TABLE quays (id int PRIMARY KEY, owner text);
		CREATE FUNCTION replace_quay() RETURNS void LANGUAGE sql AS $$DELETE FROM quays WHERE id = 1; INSERT INTO quays VALUES (1, 'replacer')$$`)
	must(t, err)
	call := func(b build, calls, wantError, wantRows string) {
		t.Helper()
		said, err := exec.Command(b.program("quays"), append([]string{server.DSN("port")}, strings.Fields(calls)...)...).CombinedOutput()
		var rows string
		must(t, db.QueryRow(`SELECT coalesce(string_agg(id || ' ' || owner, ', ' ORDER BY id), '') FROM quays`).Scan(&rows))
		if (err == nil) != (wantError == "") || !strings.Contains(string(said), wantError) || rows != wantRows {
			t.Fatalf("%s said %q (%v) and left %q, want %q and %q", calls, said, err, rows, wantError, wantRows)
		}
	}

	call(old, "claim 2 3 4", "", "2 claimant, 3 claimant, 4 claimant")
	call(current, "claim 1", "", "1 claimant, 2 claimant, 3 claimant, 4 claimant")
	call(old, "abort 2 3", "", "1 claimant, 4 claimant") // it still finishes its parts
	call(old, "commit 4", "", "1 claimant, 4 claimant")
	call(old, "replace 5", "is held by a Keelwright transaction", "1 claimant, 4 claimant")
	call(old, "abort 1", "", "4 claimant")
	call(old, "replace 6", "", "1 replacer, 4 claimant") // the control

	// Another type has the old build make other routines, which the current one has not seen.
	_, err = db.Exec(`ALTER TABLE quays ALTER owner TYPE varchar`)
	must(t, err)
	call(old, "claim 7", "", "1 replacer, 4 claimant, 7 claimant")
	call(old, "abort 7", "", "1 replacer, 4 claimant")
	_, err = db.Exec(`DELETE FROM quays`)
	must(t, err)
	_, err = db.Exec(`CREATE OR REPLACE FUNCTION replace_quay() RETURNS void LANGUAGE sql AS 'DELETE FROM quays'`)
	must(t, err)
	call(old, "claim 8", "", "8 claimant")
	call(old, "replace 9", "is held by a Keelwright transaction", "8 claimant")
}
