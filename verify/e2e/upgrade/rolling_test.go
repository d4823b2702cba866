//go:build unix

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

var (
	acceptors = []string{"acceptor-0", "acceptor-1", "acceptor-2"}
	users     = []string{"client-0", "postgres-0", "reserve-0", "mariadb-0", "embedded-0", "agent-0", "postgres-1", "reserve-1", "mariadb-1", "client-1"}
)

func TestARunningClusterOfTheReleaseUpgradesAndLosesNothing(t *testing.T) {
	t.Parallel()
	old, current := compile(t, checkOut(t, released, appPackage), "released"), compile(t, root, "current")
	t.Run("a service needs only a majority", func(t *testing.T) {
		t.Parallel()
		checkNames(t, old, current)
	})
	// Each build of an acceptor, a client and a replica meets both builds of the others.
	for name, sequence := range map[string][]string{"acceptors first": slices.Concat(acceptors, users), "acceptors last": slices.Concat(users, acceptors)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, other := startOld(t, old), current // other is the build that the acceptors do not run
			stop := b.run()
			defer stop()
			b.awaitProgress("the start")

			// Every other process crashes, so that the new build recovers the old one's work. The two sequences differ in which.
			for i, name := range sequence {
				if i%2 == 0 {
					b.processes[name].Kill()
				} else {
					must(t, b.processes[name].Stop())
				}
				b.start(name, current, slices.Contains(clients, name))
				if name == acceptors[0] {
					other = old
				}
				b.await("the cluster after the upgrade of "+name, b.whole)
				b.awaitProgress("the upgrade of " + name)
				if name == users[len(users)-1] {
					b.pauseWith(other)
				}
			}
			if sequence[0] == acceptors[0] {
				b.moveToSix(current)
			} else {
				b.rollBack(old)
			}
			stop()
			b.checkKeysAndOutcomes()
			b.checkStores()
			t.Logf("%d orders committed, and %d outcomes were looked up", len(b.results), len(b.told))
		})
	}
}

// startOld returns a cluster that runs one build throughout, and whose stores hold parts.
func startOld(t *testing.T, old build) *book {
	b := newBook(newFleet(t))
	b.createOrders(order.Services...)
	b.init(old)
	for _, name := range slices.Concat(acceptors, users) {
		b.start(name, old, true)
	}
	b.await("the old cluster", b.whole)
	b.leaveHeld()
	return b
}

// rollBack does as the guide says, to one acceptor and to every service and client.
func (b *book) rollBack(old build) {
	for _, name := range append([]string{acceptors[0]}, users...) {
		if must(b.T, b.processes[name].Stop()); name == acceptors[0] {
			time.Sleep(time.Second) // so that the others open series that leave it out, which the old build must close too
		}
		b.start(name, old, slices.Contains(clients, name))
		b.await("the cluster after the return of "+name, b.whole)
	}
	b.awaitProgress("the roll back")
}

// pauseWith fails the test unless a build's command can pause every service, and the load goes on afterwards.
func (b *book) pauseWith(with build) {
	args := slices.Concat([]string{with.program("keelwright"), "pause", "--profile", b.Admin()}, order.Services)
	command(b.T, b.Join(), append(args, "--", "true")...)
	b.awaitProgress("a pause")
}

// leaveHeld has every store hold parts that only the new build will finish: of commits, each with a key, and of an abort.
// The agent cannot be made to, and holds only what it has in flight when it is killed.
func (b *book) leaveHeld() {
	b.place(order.Order{Ref: "before", KeptAt: "embedded"})
	for i, service := range order.Services {
		b.place(order.Order{Ref: "held-" + service, KeptAt: service, InSteps: i%2 == 0, Stalls: true})
	}
	// The decliner keeps the key, since the client would wait for a key that is held.
	// Its decline may overtake the other parts' prepares, and then they hold nothing.
	before, tries := b.reservations(), 0
	b.await("an abort to be held", func(context.Context) error {
		if b.reservations() > before {
			return nil
		}
		tries++
		ref := fmt.Sprint("held-declined-", tries)
		b.place(order.Order{Ref: ref, KeptAt: "embedded", DeclinedBy: "embedded", Stalls: true})
		return errors.New("none is")
	})
	for service := range b.databases {
		for ref := range b.rows(service) {
			if strings.HasPrefix(ref, "held-") && service != "agent" {
				b.Fatalf("%s has applied %s, which it was to leave held", service, ref)
			}
		}
	}
}

// reservations counts the parts that the reservation store holds.
func (f *fleet) reservations() (held int) {
	must(f.T, f.databases["reserve"].QueryRow(`SELECT count(*) FROM keelwright_held`).Scan(&held))
	return held
}

// checkKeysAndOutcomes repeats every order, looks every transaction up, and waits until each commit has been applied.
func (b *book) checkKeysAndOutcomes() {
	ctx, cancel := context.WithTimeout(b.Context(), patience)
	defer cancel()
	client, err := keelwright.Dial(ctx, b.Client())
	must(b.T, err)
	defer client.Close()
	var checks errgroup.Group
	checks.SetLimit(16)
	orders, results, told := slices.Clone(b.orders), maps.Clone(b.results), maps.Clone(b.told)
	for id, want := range told {
		checks.Go(func() error {
			if got, err := client.Lookup(ctx, id); got != want {
				return fmt.Errorf("%v was %v, and is now %v: %v", id, want, got, err)
			}
			return nil
		})
	}
	for _, o := range orders {
		if want, committed := results[o.Ref]; committed {
			checks.Go(func() error {
				b.place(o)
				got, err := client.Await(ctx, want.ID, order.Services...)
				if err != nil || !o.InSteps && !maps.EqualFunc(got.Values, want.Values, slices.Equal) {
					return fmt.Errorf("the order %+v had the result %+v, and awaiting it gives %+v: %v", o, want, got, err)
				}
				return nil
			})
		}
	}
	must(b.T, checks.Wait())
}

// checkStores stops the services. Each must have one row for each commit, with the token that it gave as its result, and hold nothing.
func (b *book) checkStores() {
	b.await("the databases to hold nothing", b.nothingHeld)
	for _, name := range users {
		must(b.T, b.processes[name].Stop())
	}
	db, err := embedded.Open(b.places["embedded"], nil)
	must(b.T, err)
	defer db.Close()
	if held, err := db.Held(b.Context()); len(held) > 0 || err != nil {
		b.Errorf("the embedded store holds %v: %v", held, err)
	}
	if count, err := db.Count("embedded", "orders"); int(count) != len(b.results) || err != nil {
		b.Errorf("the embedded store counts %d of %d orders: %v", count, len(b.results), err)
	}
	rows := map[string]map[string][]string{"embedded": {}}
	for entry, err := range db.Ledger(1) {
		must(b.T, err)
		if entry.Service != "embedded" { // a fixture has another
			continue
		}
		ref, token, _ := strings.Cut(string(entry.Data), " ")
		rows["embedded"][ref] = append(rows["embedded"][ref], token)
		if value, err := db.Get("embedded", ref); string(value) != token || err != nil {
			b.Errorf("the ledger has %q, and the row %q: %v", entry.Data, value, err)
		}
	}
	for service := range b.databases {
		rows[service] = b.rows(service)
	}
	for service, tokens := range rows {
		results := b.tokens(service)
		if len(tokens) != len(results) {
			b.Errorf("%s has rows for %d orders, and %d committed", service, len(tokens), len(results))
		}
		for ref, want := range results {
			if !slices.Equal(tokens[ref], []string{want}) {
				b.Errorf("%s has %q for the order %s, and its result was %q", service, tokens[ref], ref, want)
			}
		}
	}
}

// tokens returns a service's results, by order. Only some orders of a fixture lack one.
func (b *book) tokens(service string) map[string]string {
	tokens := map[string]string{}
	for ref, result := range b.results {
		if token, ok := result.Values[service]; ok {
			tokens[ref] = string(token)
		}
	}
	return tokens
}

func (b *book) nothingHeld(ctx context.Context) error {
	for service, query := range map[string]string{
		"postgres": `SELECT FROM pg_prepared_xacts`,
		"mariadb":  `XA RECOVER`,
		"reserve":  fmt.Sprintf(`SELECT FROM stock WHERE free <> %d`, stock-len(b.tokens("reserve"))),
	} {
		rows, err := b.databases[service].QueryContext(ctx, query)
		if err != nil {
			return err
		}
		found := rows.Next()
		if rows.Close(); found || rows.Err() != nil {
			return fmt.Errorf("%s: %s finds a row, or fails: %v", service, query, rows.Err())
		}
	}
	return nil
}
