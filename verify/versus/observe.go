package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A description says what was seen while some number of parts committed.
type description func(parts int) (string, error)

// observe begins a census or a sampling, if the trial asks for one.
func (t *trial) observe() (stop func() description) {
	switch {
	case t.Census:
		return t.census()
	case t.Sample && t.engine.waits != "":
		return t.sample()
	}
	return func() description { return func(int) (string, error) { return "", nil } }
}

type counts struct{ statements, roundTrips, flushes float64 }

// count returns the totals so far. A session of PostgreSQL reports its flushes about once a second, so those need a run of several.
func (t *trial) count() (c counts, err error) {
	for i, s := range t.used {
		traffic := t.proxies[i].Traffic()
		var flushes float64
		err = errors.Join(err, s.admin.QueryRow(s.flushes).Scan(&flushes))
		if s.statements != "" {
			err = errors.Join(err, s.admin.QueryRow(s.statements).Scan(&traffic.Statements))
		}
		c = counts{c.statements + float64(traffic.Statements), c.roundTrips + float64(traffic.RoundTrips), c.flushes + flushes}
	}
	return c, err
}

func (t *trial) census() func() description {
	a, firstErr := t.count()
	return func() description {
		b, err := t.count()
		return func(parts int) (string, error) {
			n := float64(parts)
			return fmt.Sprintf("    a part: %.1f statements, %.1f round trips, %.2f flushes\n",
				(b.statements-a.statements)/n, (b.roundTrips-a.roundTrips)/n, (b.flushes-a.flushes)/n), errors.Join(firstErr, err)
		}
	}
}

func (t *trial) sample() func() description {
	stop, sums, samples := make(chan struct{}), map[string]float64{}, 0.0
	var failure error
	go func() {
		for ; ; samples++ {
			select {
			case <-stop:
				return
			case <-time.After(40 * time.Millisecond):
			}
			for _, s := range t.used {
				waiting, err := readPairs[string, float64](s.admin, s.waits)
				failure = cmp.Or(failure, err)
				for what, n := range waiting {
					sums[what] += n
				}
			}
		}
	}()
	return func() description {
		stop <- struct{}{}
		return func(parts int) (string, error) {
			line := fmt.Sprintf("    prepared for %.1f ms a part; mean sessions:", sums["prepared"]/samples/float64(parts)*t.Duration.Seconds()*1000)
			names := slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return cmp.Compare(sums[b], sums[a]) })
			for _, name := range names[:min(len(names), 7)] {
				line += fmt.Sprintf(" %s %.1f,", name, sums[name]/samples)
			}
			return line + "\n", failure
		}
	}
}
