//go:build unix

package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/stores"
)

// A fixture is a directory with the stores that an earlier build wrote. See [TestRegenerateFixtures].
type fixture struct {
	*testing.T
	dir string
}

func unpack(t *testing.T, commit string) fixture {
	x := fixture{t, t.TempDir()}
	command(t, ".", "tar", "-xzf", fixturePath(commit), "-C", x.dir)
	return x
}

// read returns nothing for what the build did not have.
func (x fixture) read(name string) string {
	text, err := os.ReadFile(filepath.Join(x.dir, name))
	if !errors.Is(err, fs.ErrNotExist) {
		must(x.T, err)
	}
	return string(text)
}

func (x fixture) orders() (orders []order.Written) {
	for line := range strings.Lines(x.read("orders.json")) {
		var w order.Written
		must(x.T, json.Unmarshal([]byte(line), &w))
		orders = append(orders, w)
	}
	return orders
}

func TestTheStoresOfEarlierBuildsAreUpgradedWhole(t *testing.T) {
	t.Parallel()
	current := compile(t, root, "current")
	for _, commit := range shortIDs {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			x, b := unpack(t, commit), newBook(newFleet(t))
			services := order.Services[:4]
			if x.read("drained/reserve.sql") == "" {
				services = services[:3]
			}
			b.createOrders(order.Services[len(services):]...)
			for _, service := range services {
				b.load(x, "held", service)
				b.wantRefusal(current.upgradeStore(service, b.places[service]), "not drained")
				b.load(x, "drained", service)
				if service != "embedded" {
					b.interrupt(current, service)
				}
				if _, err := stores.Open(t.Context(), service, b.places[service], nil); !strings.Contains(fmt.Sprint(err), "keelwright upgrade-store") {
					t.Fatalf("opening %s before its upgrade has ended: %v", service, err)
				}
				for _, want := range []string{`"upgraded": true`, `"upgraded": false`} {
					if out := command(t, ".", current.upgradeStore(service, b.places[service]).Args...); !strings.Contains(out, want) {
						t.Fatalf("upgrading %s printed %s, and not %s", service, out, want)
					}
				}
			}

			b.init(current)
			for _, name := range slices.Concat(acceptors, users) {
				b.start(name, current, false)
			}
			b.await("the new cluster", b.whole)
			b.checkEarlier(x.orders())
			stop := b.run()
			defer stop()
			b.awaitProgress("the upgrade")
			stop()
			b.checkStores()
		})
	}
}

func (b build) upgradeStore(service, place string) *exec.Cmd {
	return exec.Command(b.program("keelwright"), "upgrade-store", "--json", "--"+strings.Replace(service, "reserve", "postgres", 1), place)
}

func (f *fleet) wantRefusal(cmd *exec.Cmd, why string) {
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
		f.Fatalf("%v printed %q, and was to fail with %q", cmd.Args, out, why)
	}
}

// load gives a service one of a fixture's two stores. The held one must come first, since the other is made from it.
func (f *fleet) load(x fixture, state, service string) {
	switch service {
	case "embedded":
		must(f.T, os.RemoveAll(f.places[service]))
		must(f.T, os.CopyFS(f.places[service], os.DirFS(filepath.Join(x.dir, state, service))))
	case "reserve":
		f.script(service, `DROP SCHEMA reserve CASCADE; CREATE SCHEMA reserve`, x.read(state+"/reserve.sql"))
	case "postgres":
		if state == "held" {
			f.script(service, x.read("drained/postgres.sql"))
		}
		var name string // begins with the object ids of the database and the fence, which a dump does not keep
		must(f.T, f.databases[service].QueryRow(`SELECT format('keelwright:%s.%s:%s', oid, 'keelwright_fence'::regclass::oid, $1::text)
			FROM pg_database WHERE datname = current_database()`, strings.SplitN(x.read("held/postgres.name"), ":", 3)[2]).Scan(&name))
		f.script(service, fmt.Sprintf(map[string]string{"held": `BEGIN; PREPARE TRANSACTION '%s'`, "drained": `ROLLBACK PREPARED '%s'`}[state], name))
	case "mariadb":
		xid := x.read("held/mariadb.name")
		if state == "drained" {
			f.script(service, "XA ROLLBACK "+xid)
			return
		}
		f.script(service, slices.Concat(strings.Split(strings.TrimSuffix(x.read("drained/mariadb.sql"), ";\n"), ";\n"),
			[]string{"XA START " + xid, `INSERT INTO orders VALUES ('held', 'held')`, "XA END " + xid, "XA PREPARE " + xid})...)
	}
}

// script runs statements in a session of their own, whose settings a dump changes.
func (f *fleet) script(service string, statements ...string) {
	db, err := f.servers[service].Open(service)
	must(f.T, err)
	defer db.Close()
	for _, statement := range statements {
		_, err := db.Exec(statement)
		must(f.T, err)
	}
}

// interrupt kills the command at each of its steps in turn. The statement that it was sending still reaches the server.
func (f *fleet) interrupt(b build, service string) {
	steps := []string{"SELECT count(*)", "UPDATE keelwright_claim"}
	if service == "mariadb" {
		steps = []string{"EXISTS keelwright_register", "EXISTS keelwright_clock", "ALTER TABLE keelwright_fence", "ALTER TABLE keelwright_work",
			"DELETE FROM keelwright_floor", "UPDATE keelwright_claim", "UPDATE keelwright_format"}
	}
	proxy, err := localdb.NewProxy(f.servers[service])
	must(f.T, err)
	defer proxy.Close()
	for _, step := range steps {
		caught, cmd := proxy.Catch(step), b.upgradeStore(service, proxy.DSN(service))
		must(f.T, cmd.Start())
		select {
		case statement := <-caught:
			must(f.T, cmd.Process.Kill())
			statement.Deliver()
			_ = cmd.Wait() // it was killed
		case <-time.After(patience):
			f.Fatalf("the upgrade of %s never sent %s", service, step)
		}
	}
}

// checkEarlier repeats the orders that had keys, in a cluster that has never seen them, and enters all in the book.
func (b *book) checkEarlier(written []order.Written) {
	ctx, cancel := context.WithTimeout(b.Context(), patience)
	defer cancel()
	client, err := keelwright.Dial(ctx, b.Client())
	must(b.T, err)
	defer client.Close()
	for _, w := range written {
		id, err := keelwright.ParseID(w.ID)
		must(b.T, err)
		b.results[w.Order.Ref] = keelwright.Result{ID: id, Values: w.Tokens}
		if w.Order.KeptAt != "" {
			b.place(w.Order)
		}
		if outcome, err := client.Lookup(ctx, id); outcome != keelwright.Expired {
			b.Errorf("the new cluster says that the old one's commit %v is %v: %v", id, outcome, err)
		}
		got, err := client.Await(ctx, id, slices.Collect(maps.Keys(w.Tokens))...)
		if w.Order.KeptAt == "" || w.Order.InSteps { // the services keep no results of those
			if !errors.Is(err, keelwright.ErrExpired) {
				b.Errorf("awaiting %+v: %v", w.Order, err)
			}
		} else if err != nil || !maps.EqualFunc(got.Values, w.Tokens, bytes.Equal) {
			b.Errorf("awaiting %+v gives %q, and not %q: %v", w.Order, got.Values, w.Tokens, err)
		}
	}
}

// Every write and sync of an upgrade is in turn the last before a power cut.
func TestAnEmbeddedStoresUpgradeSurvivesAPowerCutAnywhere(t *testing.T) {
	t.Parallel()
	for _, commit := range shortIDs {
		x := unpack(t, commit)
		var want string
		for cutAt := int64(0); ; cutAt++ { // the first run has none
			disk := vfs.NewCrashableMem()
			must(t, disk.MkdirAll("store", 0o755))
			_, err := vfs.Clone(vfs.Default, disk, filepath.Join(x.dir, "drained/embedded"), "store", vfs.CloneSync)
			must(t, err)
			top, err := disk.OpenDir("")
			must(t, err)
			must(t, errors.Join(top.Sync(), top.Close()))
			var operations atomic.Int64
			var survivor atomic.Pointer[vfs.MemFS]
			_, err = embedded.Upgrade("store", embedded.WithFS(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && operations.Add(1) == cutAt {
					survivor.Store(disk.CrashClone(vfs.CrashCloneCfg{}))
				}
				return nil
			}))))
			must(t, err)
			if cutAt == 0 {
				want = describe(t, disk.CrashClone(vfs.CrashCloneCfg{}), x.orders())
				continue
			} else if survivor.Load() == nil {
				t.Logf("%s: %d power cuts", commit, cutAt-1)
				break
			}
			_, err = embedded.Upgrade("store", embedded.WithFS(survivor.Load()))
			must(t, err)
			if got := describe(t, survivor.Load(), x.orders()); got != want {
				t.Fatalf("after a power cut at operation %d, %s's store has\n%s\nand not\n%s", cutAt, commit, got, want)
			}
		}
	}
}

// describe lists an upgraded store's rows, claims and ledger, and checks the ledger's ids.
func describe(t *testing.T, disk vfs.FS, written []order.Written) string {
	db, err := embedded.Open("store", nil, embedded.WithFS(disk))
	must(t, err)
	defer db.Close()
	var text strings.Builder
	for _, service := range []string{"embedded", "other", "\x00kept"} {
		for key, err := range db.Keys(service) {
			value, getErr := db.Get(service, key)
			count, countErr := db.Count(service, key)
			must(t, errors.Join(err, getErr, countErr))
			fmt.Fprintf(&text, "%q %q %q %d\n", service, key, value, count)
		}
	}
	if !strings.Contains(text.String(), `"other" "count" "" 7`+"\n"+`"other" "seed" "value" 0`) {
		t.Fatalf("the store lacks the rows that it was seeded with:\n%s", &text)
	}
	want, got := []string{fmt.Sprint(1, keelwright.ID{}, "other", "seeded")}, []string(nil)
	for i, w := range written {
		id, err := keelwright.ParseID(w.ID)
		must(t, err)
		want = append(want, fmt.Sprint(i+2, id, "embedded", w.Order.Ref+" "+string(w.Tokens["embedded"])))
	}
	for entry, err := range db.Ledger(1) {
		must(t, err)
		got = append(got, fmt.Sprint(entry.Index, entry.Tx, entry.Service, string(entry.Data)))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the ledger has\n%q\nand not\n%q", got, want)
	}
	return text.String()
}
