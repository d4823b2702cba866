//go:build unix

package upgrade

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

// shortIDs are the builds whose stores are in testdata. The last two are early: they had no keys, results or reservations.
var shortIDs = []string{"df0bf7a", "136a0c2", "42e4503"}

var regenerate = flag.Bool("regenerate", false, "have TestRegenerateFixtures rewrite testdata, which builds three commits")

func fixturePath(commit string) string { return filepath.Join("testdata", commit+".tar.gz") }

// TestRegenerateFixtures is a tool, and checks nothing:
//
//	go test ./verify/e2e/upgrade -run Regenerate -regenerate
//
// Each archive has orders.json, which lists what committed, and the stores twice: drained/, and held/ with a part more.
// A prepared transaction cannot be dumped, so held/ has a statement that prepares one under the name that the build gave it.
func TestRegenerateFixtures(t *testing.T) {
	if !*regenerate {
		t.Skip("give -regenerate to rewrite testdata")
	}
	for i, commit := range shortIDs {
		t.Run(commit, func(t *testing.T) {
			services, tags, bin, out := order.Services[:4], "-tags=", t.TempDir(), t.TempDir()
			if i > 0 {
				services, tags = services[:3], "-tags=early"
			}
			command(t, checkOut(t, commit, appPackage), "go", "build", "-buildvcs=false", tags, "-o", bin, "./cmd/keelwright", "./"+appPackage+"/writer")
			f := newFleet(t)
			f.createOrders(order.Services...)
			f.init(build(bin))
			for _, name := range acceptors {
				f.start(name, build(bin), false)
			}
			args := []string{string(f.Folder)}
			for _, service := range services {
				args = append(args, service+"="+f.places[service])
			}
			write := func(name, text string) { must(t, os.WriteFile(filepath.Join(out, name), []byte(text), 0o644)) }
			writer := func(what string) string { return command(t, ".", append([]string{bin + "/writer", what}, args...)...) }
			dumpSchema := func(schema string) string {
				dump := command(t, ".", "pg_dump", "--inserts", "--no-owner", "--schema", schema, strings.Split(f.places[schema], "&search_path")[0])
				return regexp.MustCompile(`(?m)^(\\|CREATE SCHEMA).*`).ReplaceAllString(dump, "")
			}

			write("orders.json", strings.Join(regexp.MustCompile(`(?m)^\{"Order.*\n`).FindAllString(writer("commit"), -1), ""))
			must(t, os.CopyFS(out+"/drained/embedded", os.DirFS(f.places["embedded"])))
			write("drained/postgres.sql", dumpSchema("postgres"))
			write("drained/mariadb.sql", command(t, ".", "mariadb-dump", "--no-defaults", "--user=root", "--compact", "--hex-blob",
				"--socket", f.servers["mariadb"].Dir+"/socket", "mariadb"))
			if i == 0 {
				write("drained/reserve.sql", dumpSchema("reserve"))
			}

			writer("hold")
			must(t, os.CopyFS(out+"/held/embedded", os.DirFS(f.places["embedded"])))
			var name, xid string
			must(t, f.databases["postgres"].QueryRow(`SELECT gid FROM pg_prepared_xacts`).Scan(&name))
			write("held/postgres.name", name)
			must(t, f.databases["mariadb"].QueryRow(`XA RECOVER FORMAT = 'SQL'`).Scan(new(int), new(int), new(int), &xid))
			write("held/mariadb.name", xid)
			if i == 0 {
				write("held/reserve.sql", dumpSchema("reserve"))
			}
			command(t, ".", "tar", "--owner=0", "--group=0", "--numeric-owner", "-czf", fixturePath(commit), "-C", out, ".")
		})
	}
}
