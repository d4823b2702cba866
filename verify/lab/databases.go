package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/verify/lab/child"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// databaseOf names the database of a set of services, which is given as their first replica.
func databaseOf(p *process) string { return fmt.Sprint("lab", p.index) }

// A database is the server under one set of services and all their replicas, or with one_server under all the sets.
type database struct {
	*localdb.Server
	run   *run
	first *process   // the first of those replicas
	sets  []*process // the first replica of each set
	down  bool
}

// usersOf lists the processes that use some databases, each given as the first of them.
func (r *run) usersOf(databases []int) (users []int) {
	for _, first := range databases {
		for replica := range r.scenario.Cluster.Replicas {
			users = append(users, first+replica)
		}
	}
	return users
}

func (r *run) startDatabases(context.Context) error {
	if !r.scenario.Cluster.SQL() {
		return nil
	}
	for _, p := range r.each(scenario.Service) {
		switch {
		case p.Replica > 0:
		case r.scenario.Cluster.OneServer && len(r.databases) > 0:
			r.databases[0].sets = append(r.databases[0].sets, p)
		default:
			r.databases = append(r.databases, &database{run: r, first: p, sets: []*process{p}})
		}
	}
	r.say("starting %d %s servers", len(r.databases), r.scenario.Cluster.Store)
	err := r.eachDatabase(func(db *database) (err error) {
		if r.scenario.Cluster.Reserves() {
			return db.startFilled()
		}
		if db.Server, err = localdb.New(localdb.Kind(r.scenario.Cluster.Store)); err != nil {
			return err
		}
		for _, set := range db.sets {
			err = errors.Join(err, db.CreateForService(databaseOf(set)),
				child.CreateStock(db.AsService(), databaseOf(set)))
		}
		return err
	})
	if err != nil {
		return err
	}
	r.setup.Databases = make(map[int]string)
	for _, db := range r.databases {
		for _, set := range db.sets {
			for _, user := range r.usersOf([]int{set.index}) {
				r.setup.Databases[user] = db.AsService().DSN(databaseOf(set))
			}
		}
	}
	return r.setup.Save()
}

// startFilled starts a server for the reservation store, sized as docs/guides/reservations.md advises.
func (db *database) startFilled() (err error) {
	const bytesPerRow, logBytesPerPart, megabyte = 100, 1200, 1 << 20
	s, services := db.run.scenario, 0
	for _, set := range db.sets {
		services += len(set.Services)
	}
	parts := float64(s.Load.Rate) * float64(s.Load.Participants[0]+s.Load.Participants[1]) / 2 * s.Duration.Seconds()
	tableMB := services * s.MostKeys() * bytesPerRow / megabyte
	logMB := min(32+tableMB+int(parts*logBytesPerPart/megabyte)/len(db.run.databases), 1024)
	db.Server, err = localdb.New(localdb.Postgres, "max_prepared_transactions=0", fmt.Sprintf("shared_buffers=%dMB", 256+tableMB),
		fmt.Sprintf("min_wal_size=%dMB", logMB), "max_wal_size=4GB")
	if err != nil {
		return err
	}
	for _, set := range db.sets {
		err = errors.Join(err, db.CreateForService(databaseOf(set)),
			child.FillStock(db.AsService(), databaseOf(set), set.Services, s.MostKeys()))
	}
	return errors.Join(err, db.GrowLog(logMB))
}

func (r *run) eachDatabase(f func(*database) error) error {
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, db := range r.databases {
		all.Go(func() error {
			if err := f(db); err != nil {
				return fmt.Errorf("the database of %s: %w", db.first.Name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// supervise has the database down while any fault that kills it is in force. A fault lasts until
// the server has recovered, which is when its services can take part again.
func (db *database) supervise(ctx context.Context) error {
	r := db.run
	var faults []int
	var times []time.Duration
	for i, f := range r.plan.Faults {
		if slices.Contains(f.Databases, db.first.index) {
			faults, times = append(faults, i), append(times, f.Start, f.End)
		}
	}
	slices.Sort(times)
	for _, at := range slices.Compact(times) {
		if !r.sleepUntil(ctx, at) {
			return nil
		}
		for _, i := range faults {
			if r.plan.Faults[i].Start == at {
				r.faultBegins(i)
				db.Kill()
				db.down = true
			}
		}
		if !slices.ContainsFunc(faults, func(i int) bool { return r.plan.Faults[i].InForce(at) }) {
			if err := db.revive(); err != nil {
				return err
			}
		}
		for _, i := range faults {
			if f := &r.plan.Faults[i]; f.End == at && !f.Permanent {
				r.faultEnded(i)
			}
		}
	}
	return nil
}

func (db *database) revive() error {
	if !db.down {
		return nil
	}
	db.down = false
	return db.Start()
}

// readDatabases crashes each server once more before it reads it, so that only what is durable
// counts, and whatever the server has mislaid comes to light.
func (r *run) readDatabases(ctx context.Context) error {
	return r.eachDatabase(func(db *database) error {
		db.Kill()
		if err := db.Start(); err != nil {
			return err
		}
		recorder, err := history.Create(r.live, storeRecording+db.first.Name)
		if err != nil {
			return err
		}
		for _, set := range db.sets {
			err = errors.Join(err,
				child.RecordFinalSQL(ctx, r.scenario.Cluster, db.AsService(), databaseOf(set), recorder))
		}
		return errors.Join(err, recorder.Close())
	})
}

// closeDatabases keeps only their logs, unless a test has broken a promise.
func (r *run) closeDatabases() error {
	return r.eachDatabase(func(db *database) error {
		if db.Server == nil {
			return nil
		}
		log, err := os.ReadFile(db.LogPath())
		return errors.Join(err, os.WriteFile(filepath.Join(r.Out, "logs", "database-of-"+db.first.Name+".log"), log, 0o644), db.CloseOrKeep(r.broken))
	})
}
