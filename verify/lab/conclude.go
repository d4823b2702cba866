package lab

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
	"github.com/keelwright/keelwright/verify/lab/child"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/kernelnet"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

const (
	maxLookedUp   = 10000 // of the sampled transactions; those with no answer are all looked up
	lookupsAtOnce = 256
	timePerLookup = 200 * time.Microsecond // added to the patience for all of them

	// lookUpAllBelow is the rate below which every transaction is looked up, and not only a sample.
	lookUpAllBelow = 1000

	storeRecording = "store-of-" // and the name of a process
)

// auditor is the client that the lab itself becomes after the drain.
func (r *run) auditor() system.Node {
	return r.setup.Node(len(r.plan.Processes), scenario.Process{Name: "auditor", Kind: scenario.Client})
}

// clientRecordings are kept apart at first, to be read while the other processes still write.
func (r *run) clientRecordings() string { return filepath.Join(r.live, "clients") }

// conclude stops the processes, and on the way asks the cluster and the stores what became of the
// transactions. A lookup settles a transaction that nobody is driving, so it must come after the
// drain, or it would hide a failure of P4.
func (r *run) conclude(ctx context.Context) error {
	if err := r.stop(scenario.Client); err != nil {
		return err
	}
	ids, err := r.toLookUp(r.clientRecordings())
	if err != nil {
		return err
	}
	if err := moveFiles(r.clientRecordings(), r.live); err != nil {
		return err
	}
	r.say("looking up %d transactions, and reading the stores", len(ids))
	if err := r.lookUp(ctx, ids); err != nil {
		return err
	}
	if err := errors.Join(r.stop(scenario.Service), r.stop(scenario.Acceptor)); err != nil {
		return err
	}
	r.count()
	if r.scenario.Cluster.SQL() {
		return r.readDatabases(ctx)
	}
	return r.readStores()
}

// readStores records what each stopped service has applied and still holds.
func (r *run) readStores() error {
	var stores errgroup.Group
	stores.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range r.each(scenario.Service) {
		stores.Go(func() error {
			recorder, err := history.Create(r.live, storeRecording+p.Name)
			if err != nil {
				return err
			}
			if err := errors.Join(child.RecordFinal(p.Dir, recorder), recorder.Close()); err != nil {
				return fmt.Errorf("reading the store of %s: %w", p.Name, err)
			}
			return nil
		})
	}
	return errors.Join(stores.Wait(), r.countShards())
}

func (r *run) stop(kind scenario.Kind) error {
	var all errgroup.Group
	for _, p := range r.each(kind) {
		all.Go(p.stop)
	}
	return all.Wait()
}

// toLookUp returns the transactions whose client never had an answer, also because it died, and
// then the rest: all of them at a low rate, and otherwise a sample from all through the run.
func (r *run) toLookUp(clientRecordings string) ([]keelwright.ID, error) {
	h, err := history.Open(clientRecordings)
	if err != nil {
		return nil, err
	}
	all := r.scenario.Load.Rate < lookUpAllBelow
	var (
		scans       errgroup.Group
		mu          sync.Mutex
		ids, sample []keelwright.ID
	)
	for _, recording := range h.Recordings {
		scans.Go(func() error {
			unanswered := make(map[keelwright.ID]struct{})
			var sampled []keelwright.ID
			err := recording.Scan(func(e *history.Event) {
				switch {
				case e.Kind == history.Submit:
					unanswered[e.Tx] = struct{}{}
				case e.Kind == history.Told && e.Outcome != history.Unknown:
					delete(unanswered, e.Tx)
					if all || child.Sampled(e.Tx) {
						sampled = append(sampled, e.Tx)
					}
				}
			})
			mu.Lock()
			defer mu.Unlock()
			ids, sample = slices.AppendSeq(ids, maps.Keys(unanswered)), append(sample, sampled...)
			return err
		})
	}
	err = errors.Join(scans.Wait(), h.Close())
	if all {
		return append(ids, sample...), err
	}
	for i := 0; i < len(sample); i += 1 + len(sample)/maxLookedUp {
		ids = append(ids, sample[i])
	}
	return ids, err
}

// lookUp gives up in time, since a scenario may leave no majority to answer.
func (r *run) lookUp(ctx context.Context, ids []keelwright.ID) (err error) {
	limit := child.Patience + time.Duration(len(ids))*timePerLookup
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	auditor := r.auditor()
	env := netfault.New(auditor.Address.Addr(), 0).Env()
	client, err := r.system.Dial(kernelnet.WithNetwork(transport.WithEnv(ctx, env), r.kernel), auditor, keelwright.Trace{})
	if err != nil {
		if ctx.Err() != nil {
			r.say("no acceptor can serve, so nothing was looked up")
			return nil
		}
		return err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	recorder, err := history.Create(r.live, auditor.Name)
	if err != nil {
		return err
	}
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for i, id := range ids {
		if ctx.Err() != nil {
			r.say("%d lookups were not made within %v", len(ids)-i, limit)
			break
		}
		lookups.Go(func() error { return child.Lookup(ctx, client, recorder, id) })
	}
	return errors.Join(lookups.Wait(), recorder.Close())
}

func moveFiles(from, to string) error {
	files, err := os.ReadDir(from)
	for _, file := range files {
		err = errors.Join(err, os.Rename(filepath.Join(from, file.Name()), filepath.Join(to, file.Name())))
	}
	return errors.Join(err, os.Remove(from))
}
