package child

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

const (
	// Bookings with a key share it with about this many others, of any client, that arrive near the same
	// time. Some instead take the key of a time up to lateRepeat ago, and so from before a fault.
	bookingsPerKey = 3
	lateRepeat     = 5 * time.Second
)

// drawKey may give a booking a key. It then makes the service that keeps the key one of the booking's.
func (b *booker) drawKey(due time.Duration, services []history.Service) (key uint64) {
	l := b.setup.Scenario.Load
	if l.Keyed == 0 || rand.Float64() >= l.Keyed {
		return 0
	}
	if rand.IntN(4) == 0 {
		due -= rand.N(lateRepeat)
	}
	key = uint64(int64((due+time.Hour).Seconds()*l.Rate*l.Keyed/bookingsPerKey)) * 0x9e3779b97f4a7c15
	if keeper := b.keeper(key); !slices.Contains(services, keeper) {
		services[0] = keeper
	}
	return key
}

func (b *booker) keeper(key uint64) history.Service {
	return history.Service(key >> 32 % uint64(len(b.names)))
}

// stepThrough makes a booking in the style of steps or of results.
func (b *booker) stepThrough(j *job) error {
	client, l := b.client().(*keelwright.Client), b.setup.Scenario.Load
	var opts []keelwright.TxOption
	if j.key != 0 {
		opts = append(opts, keelwright.Key(b.names[b.keeper(j.key)], strconv.FormatUint(j.key, 16)))
	}
	reads := l.ReadYourWrites > 0 && rand.Float64() < l.ReadYourWrites
	if reads {
		opts = append(opts, keelwright.ReadYourWrites())
	}
	var result keelwright.Result
	var err error
	if l.Style == scenario.Steps {
		result, err = client.Run(j, func(ctx context.Context) error { return b.steps(ctx, j) }, opts...)
	} else {
		ops := make([]keelwright.Op, len(j.Services))
		for i, s := range j.Services {
			ops[i] = keelwright.Op{Service: b.names[s], By: b.by(j, i), Payload: withTrailer(nil, j.Payload(i), 0, j.key)}
		}
		if result, err = client.Exec(j, ops, opts...); errors.Is(err, keelwright.ErrKeyReused) {
			// Bookings that share a key differ, and the checker still wants to see what the first one gave.
			result, err = client.Run(j, func(context.Context) error { return nil }, opts...)
		}
	}
	if _, committed := errors.AsType[*keelwright.UnappliedError](err); err != nil && !committed {
		return err
	}
	if err == nil && reads {
		b.recorder.Step(history.Applied, result.ID, 0, 0)
	}
	if j.key != 0 {
		b.recorder.Step(history.Keyed, madeUpID(0, j.key), 0, abbreviate(result.ID))
	}
	if err == nil && !result.Repeated && len(result.Values) != len(j.Services) {
		must(fmt.Errorf("transaction %s has %d services, and gave %d results", result.ID, len(j.Services), len(result.Values)))
	}
	if l.Style == scenario.Results || result.Repeated { // those of steps were recorded with the submit
		for service, value := range result.Values {
			b.recorder.Step(history.Saw, result.ID, lockOf(keelwright.Part{Service: service}).service, parseResult(value))
		}
	}
	return nil
}

// steps calls the booking's services one after another, each with the last one's result.
func (b *booker) steps(ctx context.Context, j *job) error {
	j.results = slices.Grow(j.results[:0], len(j.Services))
	var last uint64
	var payload []byte
	for i, s := range j.Services {
		ctx := ctx
		if key := b.by(j, i); key != "" {
			ctx = keelwright.By(ctx, key)
		}
		payload = withTrailer(payload, j.Payload(i), last, j.key)
		value, err := keelwright.Step(ctx, b.names[s], payload)
		if err != nil {
			return err
		}
		last = parseResult(value)
		j.results = append(j.results, last)
	}
	return nil
}

func parseResult(value []byte) uint64 {
	if len(value) != 8 {
		must(fmt.Errorf("no service returns the result %x", value))
	}
	return binary.BigEndian.Uint64(value)
}
