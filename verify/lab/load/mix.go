package load

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// hotPairs is how many (service, key) pairs the report counts as hot.
const hotPairs = 100

// maxRedraws bounds the search for a service that the booking does not have yet. Only an extreme
// skew gets that far, and then the hottest one left is nearly certain to be next anyway.
const maxRedraws = 64

// A Booking is one piece of work for the system under test.
type Booking struct {
	Services []history.Service
	Traits   history.Traits
	payloads []byte
}

// Payload returns what the booking sends to Services[i].
func (b Booking) Payload(i int) []byte {
	size := len(b.payloads) / len(b.Services)
	return b.payloads[i*size : (i+1)*size : (i+1)*size]
}

// A mix draws the bookings of one load.
type mix struct {
	load           scenario.Load
	services, keys zipf
	byRank         []history.Service
	keyOffset      int           // the key of rank 0
	hotKeys        [hotPairs]int // by a service's rank, how many of its hottest keys make hot pairs
}

// newMix ranks services and keys by shift alone, so that all clients agree on what is hot.
func newMix(l scenario.Load, services int, shift uint64) *mix {
	m := &mix{load: l, services: newZipf(services, l.ServiceSkew), keys: newZipf(l.Keys, l.KeySkew)}
	for s := range services {
		m.byRank = append(m.byRank, history.Service(s))
	}
	if shift != 0 {
		rng := rand.New(rand.NewPCG(shift, 0))
		rng.Shuffle(services, func(i, j int) { m.byRank[i], m.byRank[j] = m.byRank[j], m.byRank[i] })
		m.keyOffset = rng.IntN(l.Keys)
	}
	m.findHotPairs()
	return m
}

func (m *mix) findHotPairs() {
	total := 0.0
	for rank := range m.services.n {
		total += m.services.weight(rank)
	}
	type pair struct {
		service int
		share   float64
	}
	var pairs []pair
	draws := float64(m.load.Participants[0]+m.load.Participants[1]) / 2
	for service := range min(m.services.n, hotPairs) {
		// A booking has a service at most once, which flattens the top of the distribution.
		touched := 1 - math.Pow(1-m.services.weight(service)/total, draws)
		// A pair is no hotter than any whose two ranks are both at most its own.
		for key := range min(m.keys.n, hotPairs/(service+1)) {
			pairs = append(pairs, pair{service, touched * m.keys.weight(key)})
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(b.share, a.share) })
	for _, p := range pairs[:min(len(pairs), hotPairs)] {
		m.hotKeys[p.service]++
	}
}

func (m *mix) draw(rng *rand.Rand) Booking {
	least, most := m.load.Participants[0], min(m.load.Participants[1], m.services.n)
	n := least + rng.IntN(most-least+1)
	b := Booking{Services: make([]history.Service, n), payloads: filler(rng, n*max(m.load.PayloadBytes, orderBytes))}
	decliner := -1
	if rng.Float64() < m.load.VoteNo {
		decliner = rng.IntN(n)
		b.Traits |= history.DrawnNo
	}
	for i := range n {
		service, key := m.drawService(rng, b.Services[:i]), m.keys.draw(rng)
		if service < hotPairs && key < m.hotKeys[service] {
			b.Traits |= history.Hot
		}
		b.Services[i] = m.byRank[service]
		Order{uint32((key + m.keyOffset) % m.keys.n), m.load.Locking == "exclusive", i == decliner}.put(b.Payload(i))
	}
	return b
}

// drawService returns the rank of a service that is not among those taken.
func (m *mix) drawService(rng *rand.Rand, taken []history.Service) int {
	free := func(s history.Service) bool { return !slices.Contains(taken, s) }
	for range maxRedraws {
		if rank := m.services.draw(rng); free(m.byRank[rank]) {
			return rank
		}
	}
	return slices.IndexFunc(m.byRank, free)
}
