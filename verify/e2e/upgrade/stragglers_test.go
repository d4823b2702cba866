//go:build unix

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/stores"
)

// checkStragglers has a process of the release remain in a cluster that has been upgraded. In each control it meets nothing new.
func checkStragglers(t *testing.T, old, current build) {
	for name, story := range map[string]func(t *testing.T, old, current build, meetsNew bool){
		"an old client goes on":          oldClientGoesOn,
		"an old replica finishes a part": oldReplicaFinishesAPart,
		"an old replica keeps a key":     oldReplicaKeepsAKey,
	} {
		t.Run(name+", control", func(t *testing.T) {
			t.Parallel()
			story(t, old, current, false)
		})
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Fails(t, "limit-13")
			story(t, old, current, true)
		})
	}
	t.Run("a new replica dates an old one's keys", func(t *testing.T) {
		t.Parallel()
		newReplicaDatesAKey(t, old, current)
	})
}

// upgraded starts the acceptors and clients, and a database for each service that is given. This process serves the others.
func upgraded(t *testing.T, old, current build, knownBug bool, databases map[localdb.Kind][]string) (b *book) {
	t.Cleanup(func() {
		if knownBug && b != nil { // whose logs nobody needs
			os.RemoveAll(b.Join(".."))
		}
	})
	b = newBook(newFleetWith(t, databases))
	for name := range b.databases {
		b.createOrders(name)
	}
	b.init(old)
	for _, name := range slices.Concat(acceptors, clients) {
		b.start(name, current, slices.Contains(clients, name))
	}
	for _, name := range order.Services {
		if b.databases[name] == nil {
			store, err := stores.Open(t.Context(), "embedded", t.TempDir(), keelwright.Request.SetResult)
			must(t, err)
			t.Cleanup(func() { store.Close() })
			service, err := keelwright.Start(t.Context(), b.Service(name), store)
			must(t, err)
			t.Cleanup(func() { service.Close() })
		}
	}
	return b
}

func oldClientGoesOn(t *testing.T, old, current build, movesToSix bool) {
	b := upgraded(t, old, current, movesToSix, nil)
	b.start("client-old", old, false)
	b.await("the cluster", b.whole)
	if movesToSix {
		stop := b.run()
		defer stop()
		b.moveToSix(current)
	}
	b.awaitWithin(shortly(movesToSix), "the old client's order", func(context.Context) error {
		answer, err := b.post("client-old", order.Order{Ref: "late", KeptAt: "embedded"})
		if err == nil && answer.Error != "" {
			return fmt.Errorf("it was told: %s", answer.Error)
		}
		return err
	})
}

// shortly is how long to wait for something. One that is known not to come gets twice the time in which locks are to be released.
func shortly(knownBug bool) time.Duration {
	if knownBug {
		return 10 * time.Second
	}
	return patience
}

func oldReplicaFinishesAPart(t *testing.T, old, current build, partIsNew bool) {
	b := upgraded(t, old, current, partIsNew, map[localdb.Kind][]string{localdb.MariaDB: {"mariadb"}})
	b.start("mariadb-0", map[bool]build{false: old, true: current}[partIsNew], true)
	b.await("the cluster", b.whole)
	client, err := keelwright.Dial(t.Context(), b.Client(), keelwright.WithTrace(keelwright.Trace{Submit: func(_ context.Context, id keelwright.ID, _ []keelwright.Op) {
		must(t, os.WriteFile(b.Join("stall", id.String()), nil, 0o600))
	}}))
	must(t, err)
	defer client.Close()
	b.await("a commit", func(ctx context.Context) error {
		_, err := client.Commit(ctx, order.Order{Ref: "held"}.Ops([]string{"embedded", "mariadb"})...) // only a plain payload's part has a new name
		return err
	})
	b.processes["mariadb-0"].Kill()
	b.start("mariadb-0", old, false)
	b.awaitWithin(shortly(partIsNew), "the commit to be applied", func(context.Context) error {
		if len(b.rows("mariadb")) == 0 {
			return errors.New("it is still held")
		}
		return nil
	})
}

// The old replica starts first, so at equal intervals it would be the one to advance the store's clock, and to date keys.
func newReplicaDatesAKey(t *testing.T, old, current build) {
	b := upgraded(t, old, current, false, map[localdb.Kind][]string{localdb.Postgres: {"postgres"}})
	b.start("postgres-0", old, false)
	b.await("the cluster", b.whole)
	b.place(order.Order{Ref: "retried", KeptAt: "postgres"})
	b.start("postgres-1", current, false)
	var ahead int64
	b.awaitWithin(3*patience, "the key to be dated", func(ctx context.Context) error {
		return b.databases["postgres"].QueryRowContext(ctx, `SELECT max(stamp) - (SELECT max(micros) FROM keelwright_clock) FROM keelwright_claim`).Scan(&ahead)
	})
	if kept := time.Duration(ahead) * time.Microsecond; kept < 23*time.Hour {
		t.Errorf("the key will be kept for %v beyond the cluster's retention", kept)
	}
}

// No new replica gets to the key first. An old one expires keys only once a minute, so a session stands for it, with that build's statements.
func oldReplicaKeepsAKey(t *testing.T, old, current build, savedByOld bool) {
	b := upgraded(t, old, current, savedByOld, map[localdb.Kind][]string{localdb.Postgres: {"postgres"}})
	b.start("postgres-0", current, false)
	b.await("the cluster", b.whole)
	o := order.Order{Ref: "retried", KeptAt: "postgres"}
	b.place(o)
	b.await("the order to be applied", func(context.Context) error {
		if len(b.rows("postgres")) == 0 {
			return errors.New("it is still held")
		}
		return nil
	})
	save := ``
	if savedByOld {
		save = `CREATE TEMPORARY TABLE saved AS SELECT k, value FROM keelwright_claim; DELETE FROM keelwright_claim;
			INSERT INTO keelwright_claim SELECT k, value FROM saved ON CONFLICT DO NOTHING;`
	}
	b.exec("postgres", save+`UPDATE keelwright_claim SET stamp = (SELECT max(micros) FROM keelwright_clock) WHERE stamp IS NULL`)
	// Two hours later, with a retention of one.
	b.exec("postgres", fmt.Sprintf(`DELETE FROM keelwright_claim WHERE stamp < (SELECT max(micros) FROM keelwright_clock) + %d`, time.Hour.Microseconds()))
	b.place(o) // which fails the test unless it is told of the first commit
}
