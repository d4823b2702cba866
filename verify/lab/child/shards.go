package child

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ops/reshard"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/load"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

func serviceOf(name string) history.Service {
	service, err := history.ParseService(name)
	must(err)
	return service
}

func servicesOf(ops []keelwright.Op) []history.Service {
	services := make([]history.Service, len(ops))
	for i, op := range ops {
		services[i] = serviceOf(op.Service)
	}
	return services
}

// by returns the key that chooses the shard for a booking's i-th service, if that has any.
func (b *booker) by(j *job, i int) string {
	if int(j.Services[i]) >= b.sharded {
		return ""
	}
	order, err := load.ParseOrder(j.Payload(i))
	must(err)
	return strconv.FormatUint(uint64(order.Key), 10)
}

// A shardStock is the stock of a process that is a shard.
type shardStock struct {
	*stock
	shard.Store
}

// Slots implements [shard.Work].
func (w *work) Slots() shard.Tx { return w.Work.(shard.Work).Slots() }

// beginMoves has the first client play the operator, so that moves meet the same faults as bookings and are in the
// history. It returns once the shards that the run begins with have their slots. If it is killed, its next life goes on.
func (c *child) beginMoves(ctx context.Context) (finish func() error, _ error) {
	s := c.setup.Scenario
	if s.ShardedServices() == 0 || c.node.Index > 0 {
		return func() error { return nil }, nil
	}
	client, err := c.system.Dial(ctx, system.MoverOf(c.node), keelwright.Trace{
		Submit: func(_ context.Context, id keelwright.ID, ops []keelwright.Op) {
			c.recorder.Submit(history.Booking{}.At(servicesOf(ops)), id)
		},
		Told: func(_ context.Context, id keelwright.ID, err error) { c.recorder.Told(id, outcomeOf(err)) },
	})
	if err != nil {
		return nil, err
	}
	spread := func(shards int) error {
		c.busy.Add(1)
		defer c.busy.Add(-1)
		var services errgroup.Group
		for service := range s.ShardedServices() {
			m := reshard.Mover{Client: client.(*keelwright.Client), Service: scenario.ServiceName(service), Report: func(format string, args ...any) {
				slog.Info(fmt.Sprintf(format, args...))
			}}
			services.Go(func() error { return m.Spread(ctx, shards) })
		}
		return services.Wait()
	}
	shards := max(s.Cluster.Shards, 1)
	if c.spec.Origin == 0 {
		err = spread(shards)
	}
	var later errgroup.Group
	later.Go(func() error {
		for _, f := range c.plan.Faults {
			if f.Event.Do == scenario.AddShard && c.reaches(ctx, f.Start) {
				shards++
				if err := spread(shards); err != nil {
					return fmt.Errorf("adding a shard at %v: %w", f.Start, err)
				}
			}
		}
		return nil
	})
	return func() error { return errors.Join(later.Wait(), client.Close()) }, err
}

// reaches waits for a time of the plan, unless ctx ends first.
func (c *child) reaches(ctx context.Context, at time.Duration) bool {
	select {
	case <-c.begun:
		select {
		case <-time.After(at - c.now()):
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// RecordStock compares the rows in one service's shards with their ledgers, which do not move. It records how many
// keys have rows in several stores, or have not lost exactly the units that the ledgers say.
func RecordStock(service history.Service, dirs []string, recorder *history.Recorder) error {
	balances, homes := map[string]int64{}, map[string]int{}
	for n, dir := range dirs {
		if err := countStock(dir, service.Shard(n).String(), balances, homes); err != nil {
			return err
		}
	}
	wrong := uint64(0)
	for key, balance := range balances {
		if balance != 0 || homes[key] != 1 {
			wrong++
		}
	}
	if wrong > 0 {
		recorder.Step(history.Miscounted, madeUpID(1, uint64(service)), service, wrong)
	}
	return nil
}

func countStock(dir, name string, balances map[string]int64, homes map[string]int) (err error) {
	db, err := embedded.Open(dir, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	for entry, err := range db.Ledger(0) {
		if err != nil {
			return err
		} else if len(entry.Data) > trailerBytes {
			balances[string(entry.Data[trailerBytes:])]++
		}
	}
	for key, err := range db.Keys(name) {
		count, countErr := db.Count(name, key)
		if err := errors.Join(err, countErr); err != nil {
			return err
		}
		balances[key] += count
		homes[key]++
	}
	return nil
}
