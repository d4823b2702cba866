package netfault

import (
	"math/rand/v2"
	"time"
)

// reorderHold is how much longer a reordered packet is held, on top of one
// more Delay, so that later packets pass it.
const reorderHold = time.Millisecond

// Conditions describe one direction of a link. The zero value is a perfect one.
type Conditions struct {
	Loss      float64       // share of packets lost
	LossBurst float64       // mean run of consecutive losses; 1 or less means independent
	LossSlot  time.Duration // above 0, Loss is the share of such slots of time in which everything is lost
	Duplicate float64       // share of packets delivered twice
	Reorder   float64       // share of packets held back
	Delay     time.Duration // added to every packet
	Jitter    time.Duration // a further delay, uniform from zero up to this
	Cut       bool          // nothing passes
	NoUDP     bool          // only TCP passes; a [Network] applies it, and a Link does not
}

// A Link decides the fate of each packet sent in one direction. It has no
// clock, so a simulator can use it too.
type Link struct {
	Conditions
	source rand.PCG // these two lie here, and not behind pointers, since a service sends with cold caches
	rand   rand.Rand
	sent   uint64 // by a [Network]
	losing bool   // the last packet was lost

	slotEnd  time.Duration // of the slot in which the last packet was sent
	slotDraw float64       // that slot is lost if this is below Loss
}

// NewLink returns a link whose draws depend only on the two seeds.
func NewLink(c Conditions, seed1, seed2 uint64) *Link {
	l := &Link{Conditions: c}
	l.source.Seed(seed1, seed2)
	l.rand = *rand.New(&l.source)
	return l
}

// Fate appends to delays the delay of each copy of the next packet that
// arrives: none, one or two. A link with a LossSlot needs [Link.FateAt].
func (l *Link) Fate(delays []time.Duration) []time.Duration { return l.FateAt(0, delays) }

// FateAt is [Link.Fate] for a packet that is sent at a time, on any clock that starts at 0 or later.
func (l *Link) FateAt(now time.Duration, delays []time.Duration) []time.Duration {
	if l.Cut || l.lose(now) {
		return delays
	}
	delays = append(delays, l.delay())
	if l.chance(l.Duplicate) {
		delays = append(delays, l.delay())
	}
	return delays
}

func (l *Link) lose(now time.Duration) bool {
	if l.LossSlot <= 0 {
		return l.loseByPacket()
	}
	if end := now.Truncate(l.LossSlot) + l.LossSlot; end != l.slotEnd {
		l.slotEnd, l.slotDraw = end, l.rand.Float64()
	}
	return l.slotDraw < l.Loss
}

// loseByPacket steps a two-state chain. A run of losses ends with probability
// 1/LossBurst, and runs begin just often enough to lose the share Loss.
func (l *Link) loseByPacket() bool {
	if l.LossBurst <= 1 || l.Loss <= 0 || l.Loss >= 1 {
		l.losing = l.chance(l.Loss)
		return l.losing
	}
	odds := l.Loss / (1 - l.Loss)
	end := 1 / max(l.LossBurst, odds) // heavy loss is impossible with short runs
	if l.losing {
		l.losing = !l.chance(end)
	} else {
		l.losing = l.chance(end * odds)
	}
	return l.losing
}

func (l *Link) delay() time.Duration {
	d := l.Delay
	if l.Jitter > 0 {
		d += time.Duration(l.rand.Int64N(int64(l.Jitter)))
	}
	if l.chance(l.Reorder) {
		d += l.Delay + reorderHold
	}
	return d
}

func (l *Link) chance(p float64) bool { return p > 0 && l.rand.Float64() < p }
