//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
)

// restoreScenarios take a service's store back in time, or give the service a second one. Every acceptor's disk stays whole.
var restoreScenarios = []scenario{
	{"restored-store", settings{MustSee: []string{forgottenParts}}, storesGoBack(oldCopy)},
	{"restored-store-5", settings{Acceptors: 5, MustSee: []string{forgottenParts}}, storesGoBack(oldCopy)},
	{"far-restored-store", far(settings{MustSee: []string{forgottenParts}}), storesGoBack(oldCopy)},
	{"sql-restored-store", settings{Rate: 200, Stores: map[string]string{"billing": "postgres", "customs": "postgres", "yard": "embedded"}, MustSee: []string{forgottenParts}}, storesGoBack(oldCopy)},
	{"emptied-store", settings{MustSee: []string{forgottenParts}}, storesGoBack(noCopy)},
	{"emptied-store-5", settings{Acceptors: 5, MustSee: []string{forgottenParts}}, storesGoBack(noCopy)},
	{"restored-past-retention", settings{Retention: 5 * time.Second, MustSee: []string{"looked-up expired", "parts restored"}}, restoredPastRetention},
	{"restored-store-in-calm", settings{MustSee: []string{"awaited " + unapplied}}, restoredInCalm},
	{"sql-restored-store-in-calm", settings{Rate: 200, Stores: map[string]string{"billing": "postgres", "yard": "embedded"}, MustSee: []string{"awaited " + unapplied}}, restoredInCalm},
	{"doubled-store", withBookings, twoStores(noCopy)},
	{"restored-store-and-groups", settings{MustSee: []string{forgottenParts, "parts restored"}}, restoredAfterRetirement},
	{"doubled-store-and-groups", settings{}, twinOutlastsDisks},
	{"copied-store", withBookings, twoStores(oldCopy)},
	{"last-commits-lost", settings{MustSee: []string{lossesRefused}}, lastCommitsLost},
	{"last-commits-lost-5", settings{Acceptors: 5, MustSee: []string{lossesRefused}}, lastCommitsLost},
	{"agent-last-commits-lost", throughAgents.seeing(lossesRefused), lastCommitsLost},
	{"sql-lagging-standby", settings{Rate: 200, Stores: map[string]string{"billing": "postgres", "yard": "embedded"}, MustSee: []string{lossesRefused}}, laggingStandbys},
	{"steps-last-commits-lost", retryingKeys(withBookings), lastCommitsLost},
	{"sql-steps-lagging-standby", retryingKeys(settings{Rate: 200, Stores: map[string]string{"billing": "postgres", "yard": "embedded"}}), laggingStandbys},
	{"other-cluster", settings{}.seeing(straysRefused, "parts restored"), otherCluster},
	{"sql-other-cluster", onDatabases.seeing(straysRefused, "parts restored"), otherCluster},
}

func retryingKeys(s settings) settings {
	s.Habits.Bookings, s.Habits.RetriedKeys, s.MustSee = true, true, []string{lossesRefused, lostKeysRetried, "keys repeated"}
	return s
}

// What takes a store's place, or stands beside it.
const (
	oldCopy = "old"
	noCopy  = "empty"
)

const (
	backups    = "backups" // the folder of the stores' copies
	twinSuffix = "-twin"   // of a second process with a service's profile, whose store is in a folder of that name
)

// copyStore copies the files of a running service's plain or embedded store, as a storage system would.
func (r *rig) copyStore(service, to string) {
	to = filepath.Join(r.dir, to)
	must(os.RemoveAll(to))
	must(os.Mkdir(to, 0o777))
	r.pause(service)
	must(exec.Command("cp", "-a", r.storeFiles(service), to).Run())
	r.resume(service)
}

func (r *rig) storeFiles(service string) string {
	if r.Stores[service] == "plain" {
		return filepath.Join(r.dir, service+".jsonl")
	}
	return filepath.Join(r.dir, service)
}

// backUp returns a function that takes the service's store back to now, or to nothing, once the service is dead.
func (r *rig) backUp(service, how string) (restore func()) {
	loss, files := event{Kind: storeLost, Node: service, Text: how}, r.storeFiles(service)
	if how == oldCopy {
		loss.Since = now()
		if r.Stores[service] == "postgres" {
			backup := r.copyServer(service)
			return func() {
				r.crash(service + "-server")
				r.startCopy(backup)
				r.pointAt(service, backup)
				r.record.add(loss)
			}
		}
		r.copyStore(service, backups)
	}
	return func() {
		must(os.RemoveAll(files))
		if how == oldCopy {
			must(os.Rename(filepath.Join(r.dir, backups, filepath.Base(files)), files))
		}
		r.record.add(loss)
	}
}

// storesGoBack has each service in turn lose its last seconds, or everything, while a healthy one holds parts that
// have committed. A restarted stranger then asks about all of them again. F acceptors are away, and another has
// restarted. They went before those commits, or after, or were the only others to know of them. Last, all restart.
func storesGoBack(how string) func(*rig) {
	return func(r *rig) {
		s := r.shuffled(r.services())
		for round, service := range s {
			pivot := r.anyOf(r.acceptors)
			ignorant, away := r.around(pivot)
			restarted := []string{pivot}
			switch round {
			case 0:
				r.kill(away...)
			case 2:
				r.isolate(ignorant...)
			case 3:
				restarted = r.acceptors
			}
			restore := r.backUp(service, how)
			r.sleep(1.5, 2.5)
			healthy := r.killHolding(s[(round+1)%len(s)], service)
			r.sleep(0.3, 0.6)
			r.kill(slices.Concat(away, restarted, []string{service, stranger})...)
			r.mend()
			restore()
			r.start(slices.Concat(restarted, healthy)...)
			r.start(service, stranger)
			r.sleep(7, 8)
			r.start(away...)
			r.awaitSlack()
			r.sleep(3, 4)
		}
	}
}

// awaitParts asks each service, long afterwards, whether it has applied its part of a sample of the commits.
func (c *client) awaitParts(events []event) {
	const sample = 4000
	commits := map[string]bool{}
	for _, e := range events {
		commits[e.Tx] = commits[e.Tx] || e.isOutcome() && e.Result == committed
	}
	begins := slices.DeleteFunc(events, func(e event) bool { return e.Kind != begun || !commits[e.Tx] })
	var calls errgroup.Group
	calls.SetLimit(64)
	for _, i := range c.random.Perm(len(begins))[:min(sample, len(begins))] {
		id, err := keelwright.ParseID(begins[i].Tx)
		must(err)
		for service := range begins[i].Ops {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(context.Background(), longWait)
				defer cancel()
				// A first shard's name stands for the later ones that took part too.
				later := slices.DeleteFunc(slices.Clone(shards[1:]), func(shard string) bool { return unsharded(shard) != service || begins[i].Ops[shard] == "" })
				e := event{Kind: awaited, Node: service, Tx: begins[i].Tx, Since: now(), Result: confirmed}
				if _, err := c.Await(ctx, id, service); errors.Is(err, keelwright.ErrAborted) {
					e.Result = aborted
				} else if err != nil && !blamesOnly(err, later) {
					e.Result, e.Text = unapplied, err.Error()
				} else if err == nil {
					for _, shard := range later {
						c.record.add(event{Kind: awaited, Node: shard, Tx: e.Tx, Since: e.Since, Result: confirmed})
					}
				}
				c.record.add(e)
				return nil
			})
		}
	}
	must(calls.Wait())
}

// blamesOnly reports whether Await says that some of these have not confirmed their parts, and that the rest have.
func blamesOnly(err error, names []string) bool {
	u, ok := errors.AsType[*keelwright.UnappliedError](err)
	return ok && len(u.Services) > 0 && len(without(u.Services, names)) == 0
}

// restoredInCalm restores two stores and hurts nothing else, so that they have dropped their fences by the time that their parts are awaited.
func restoredInCalm(r *rig) {
	for _, service := range r.services()[:2] {
		restore := r.backUp(service, oldCopy)
		r.sleep(2, 3)
		r.kill(service)
		restore()
		r.start(service)
		r.sleep(4, 5)
	}
	r.sleep(35, 36)
}

// restoredPastRetention brings back copies that hold parts, of each kind of store, once those commits have expired.
func restoredPastRetention(r *rig) {
	s := r.services()
	for _, pair := range [][]string{{s[0], s[2]}, {s[1], s[3]}} {
		service, partner := pair[0], pair[1]
		r.jam(partner)
		r.sleep(0.2, 0.3)
		restore := r.backUp(service, oldCopy)
		r.unjam(partner)
		r.sleep(35, 36)
		r.kill(service)
		restore()
		r.start(service)
		r.sleep(7, 8)
	}
}

// twoStores starts a second process with a service's profile and a store of its own, as a rolling update or a wrong
// setting would. It comes while the real one runs, while that restarts, and first of the two to acceptors that have restarted.
// Nothing is promised to it, and only the real store's ledger counts.
func twoStores(how string) func(*rig) {
	return func(r *rig) {
		service, a := r.anyOf(r.services()), r.shuffled(r.acceptors)
		twin := service + twinSuffix
		if how == oldCopy {
			r.copyStore(service, twin)
		} else {
			must(os.Mkdir(filepath.Join(r.dir, twin), 0o777))
		}
		for _, victims := range [][]string{nil, {service}, {service, stranger, a[0], a[1], a[2]}, {service, stranger, a[0], a[1]}} {
			r.kill(victims...)
			if len(victims) == 4 {
				r.kill(a[2])
			}
			r.start(slices.DeleteFunc(slices.Clone(victims), func(name string) bool { return name == service })...)
			r.start(twin)
			r.sleep(0.5, 1)
			r.start(service)
			r.sleep(6.5, 7)
		}
		r.kill(twin)
	}
}

// restoredAfterRetirement brings back a copy that holds parts of a group which has since been retired, and switched
// off. F of its successor's acceptors are away, and another has restarted.
func restoredAfterRetirement(r *rig) {
	old, s := slices.Clone(r.acceptors), r.shuffled(r.services())
	r.jam(s[1])
	r.sleep(0.2, 0.3)
	restore := r.backUp(s[0], oldCopy)
	r.unjam(s[1])
	r.addGroup(1, func([]string) {})
	r.retire(0, old, func() {})
	pivot := r.anyOf(r.acceptors)
	away, _ := r.around(pivot)
	r.kill(append(away, pivot, s[0], stranger)...)
	restore()
	r.start(pivot, s[0], stranger)
	r.sleep(7, 8)
}

// twinOutlastsDisks offers a second, empty store while the real one is dead and every disk that has known it goes:
// first by the retirement of the group, and then one by one. The real store must still be served when it returns.
func twinOutlastsDisks(r *rig) {
	old, service := slices.Clone(r.acceptors), r.anyOf(r.services())
	twin := service + twinSuffix
	must(os.Mkdir(filepath.Join(r.dir, twin), 0o777))
	r.kill(service)
	r.addGroup(1, func([]string) {})
	r.retire(0, old, func() { r.start(twin) })
	for _, name := range r.shuffled(r.acceptors) {
		away, _ := r.around(name)
		r.kill(append(away, name, twin)...)
		r.startEmpty(name)
		r.start(twin)
		r.sleep(2, 3)
		r.start(away...)
		r.awaitSlack()
	}
	r.start(service)
	r.sleep(6, 7)
	r.kill(twin)
}

// serviceOf returns the service that a process serves, if any.
func (s settings) serviceOf(process string) (string, bool) {
	service, ok := s.participants()[strings.TrimSuffix(process, twinSuffix)]
	return service, ok
}

func isTwin(process string) bool { return strings.HasSuffix(process, twinSuffix) }
