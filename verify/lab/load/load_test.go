package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// near reports whether a count is within five standard deviations of its mean.
func near(count int, mean float64) bool { return math.Abs(float64(count)-mean) <= 5*math.Sqrt(mean)+1 }

func TestZipfMatchesItsDefinition(t *testing.T) {
	const n, draws = 20, 200000
	for _, skew := range []float64{0, 0.5, 0.99, 1, 2.5, 100} {
		z, rng := newZipf(n, skew), rand.New(rand.NewPCG(1, 2))
		var counts [n]int
		for range draws {
			counts[z.draw(rng)]++
		}
		total := 0.0
		for rank := range n {
			total += math.Pow(float64(rank+1), -skew)
		}
		for rank, count := range counts {
			if want := draws * math.Pow(float64(rank+1), -skew) / total; !near(count, want) {
				t.Errorf("skew %v drew rank %d %d times, want about %.0f", skew, rank, count, want)
			}
		}
	}
}

func TestBookings(t *testing.T) {
	type pair struct {
		service history.Service
		key     uint32
	}
	for _, shift := range []uint64{0, 7} {
		l := scenario.Default().Load
		l.Participants, l.VoteNo, l.Locking = []int{1, 1}, 0.1, "exclusive"
		m, rng := newMix(l, 400, shift), rand.New(rand.NewPCG(1, 2))
		const draws = 200000
		hot, declined := make(map[pair]int), 0
		for range draws {
			b := m.draw(rng)
			order, err := ParseOrder(b.Payload(0))
			if err != nil || len(b.Payload(0)) != l.PayloadBytes || !order.Exclusive || order.Decline != (b.Traits&history.DrawnNo != 0) {
				t.Fatalf("%+v has the order %+v, %v", b, order, err)
			}
			if order.Decline {
				declined++
			}
			if b.Traits&history.Hot != 0 {
				hot[pair{b.Services[0], order.Key}]++
			}
		}
		if len(hot) != hotPairs || !near(declined, draws*l.VoteNo) {
			t.Errorf("shift %d: %d hot pairs and %d declined", shift, len(hot), declined)
		}
		if firstIsHot := hot[pair{}] > 0; firstIsHot != (shift == 0) {
			t.Errorf("shift %d: key 0 of service 0 is hot: %v", shift, firstIsHot)
		}
	}
}

func TestServicesAreDistinctAtAnySkew(t *testing.T) {
	for _, skew := range []float64{0, 0.9, 50} {
		l := scenario.Default().Load
		l.ServiceSkew, l.PayloadBytes = skew, 0
		m, rng := newMix(l, 6, 0), rand.New(rand.NewPCG(1, 2))
		for range 1000 {
			services := m.draw(rng).Services
			if distinct := slices.Compact(slices.Sorted(slices.Values(services))); len(distinct) != len(services) || len(services) < 2 {
				t.Fatalf("skew %v drew %v", skew, services)
			}
		}
	}
}

func TestArrivalsFollowThePlan(t *testing.T) {
	for _, arrivals := range []string{"poisson", "uniform"} {
		s, err := scenario.Parse([]byte(`duration = "6s"
			cluster = {clients = 2}
			load = {rate = 2000}
			event = [
				{at = "1s", for = "1s", do = "load", rate = 20000},
				{at = "2s", for = "1s", do = "load", rate = 0},
				{at = "4s", for = "1s", do = "pause", target = ["client:1"]}]`), "load.arrivals="+arrivals)
		if err != nil {
			t.Fatal(err)
		}
		plan := s.Plan()
		stream := NewStream(s, plan, len(plan.Processes)-1, 0)
		var counts [6]int
		for now := time.Duration(0); now != scenario.Forever; {
			if now > 3900*time.Millisecond && now < 5*time.Second {
				now = 5500 * time.Millisecond // stopped early, and resumed late
			}
			now = stream.Due(now, func(due time.Duration, _ Booking) { counts[due/time.Second]++ })
		}
		for second, want := range []float64{1000, 10000, 0, 900, 0, 1000} {
			if !near(counts[second], want) || arrivals == "uniform" && counts[second] != int(want) {
				t.Errorf("%s: %d arrivals in second %d, want %v", arrivals, counts[second], second, want)
			}
		}
	}
}

func BenchmarkDraw(b *testing.B) {
	m, rng := newMix(scenario.Default().Load, 400, 0), rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		m.draw(rng)
	}
}
