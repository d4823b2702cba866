package report

import (
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// forever is the wait of a failed booking.
const forever = time.Duration(1<<63 - 1)

// rank returns the position, from 1, of the smallest of n values that has perMille of them at or below it.
func rank(n int64, perMille int64) int64 { return (n*perMille + 999) / 1000 }

// A distribution holds any number of times to three digits, rounding up.
type distribution struct {
	finite   *hdrhistogram.Histogram // in microseconds
	infinite int64
	max      time.Duration
}

const longestFinite = 24 * time.Hour

func newDistribution() *distribution {
	return &distribution{finite: hdrhistogram.New(1, longestFinite.Microseconds(), 3)}
}

func (d *distribution) add(t time.Duration) {
	d.max = max(d.max, t)
	if t > longestFinite || d.finite.RecordValue(max(t, 0).Microseconds()) != nil {
		d.infinite++
	}
}

func (d *distribution) merge(other *distribution) {
	d.finite.Merge(other.finite)
	d.infinite += other.infinite
	d.max = max(d.max, other.max)
}

func (d *distribution) percentiles() Percentiles {
	bars := d.finite.Distribution()
	at := func(perMille int64) Millis {
		left := rank(d.finite.TotalCount()+d.infinite, perMille)
		for _, bar := range bars {
			if left -= bar.Count; left <= 0 {
				return millis(min(time.Duration(bar.To)*time.Microsecond, d.max))
			}
		}
		if d.infinite == 0 {
			return 0
		}
		return infinite
	}
	return Percentiles{at(500), at(990), at(999), at(1000)}
}

// A sample holds few enough times to keep them all: a histogram for each second would be larger.
type sample []float32 // milliseconds

func (s *sample) add(t time.Duration) {
	m := infinite
	if t != forever {
		m = millis(t)
	}
	*s = append(*s, float32(m))
}

// percentile sorts the sample.
func (s sample) percentile(perMille int64) Millis {
	if len(s) == 0 {
		return 0
	}
	slices.Sort(s)
	m := Millis(s[rank(int64(len(s)), perMille)-1])
	if m == infinite {
		return m
	}
	return millis(time.Duration(m*1e6 + 500))
}
