package protocol

import (
	"math/rand/v2"
	"slices"
)

// A disk's lineage lists the boots whose writes it holds, and a disk counts as lost in a series that
// names any other. So no boot may ever drop out, and yet a crash loop must not make the list grow
// without bound. Each boot is therefore a random step above the one before it on the same disk, and
// all but the latest are summed up as one range. A range is too coarse to show an old disk, but no
// answer depends on that.

const (
	maxLineage = 256 // boots that are listed one by one

	// maxBootStep makes it as good as impossible for an old disk to draw a boot that it has forgotten,
	// and leaves room for 30 million restarts before the numbers come round.
	maxBootStep = 1 << 40
)

// A BootRange is the boots from First up to Last, which may wrap around. The zero value is empty.
type BootRange struct{ First, Last Boot }

// has reports whether a boot is in the range.
func (r BootRange) has(b Boot) bool { return r.First != 0 && b != 0 && b-r.First <= r.Last-r.First }

// ranHere reports whether an entry of a lineage is a boot that ran on this disk, and so not the
// formatting, nor a lost boot that was made good.
func ranHere(p Position) bool { return p.Boot != 0 && p.Index != madeGood }

// drawBoot begins a new boot, whose number is odd and so never 0.
func (d *disk) drawBoot(random *rand.Rand) {
	d.boot = Boot(random.Uint64() | 1)
	oldest := slices.IndexFunc(d.lineage, ranHere)
	if oldest < 0 {
		return
	}
	d.boot = d.lineage[len(d.lineage)-1].Boot + d.boot%maxBootStep + 1
	if len(d.lineage)-oldest > maxLineage {
		if d.earlier.Last = d.lineage[oldest].Boot; d.earlier.First == 0 {
			d.earlier.First = d.earlier.Last
		}
		d.lineage = slices.Delete(d.lineage, oldest, oldest+1)
	}
}

// holds reports whether the member's disk claims to hold the writes of a boot.
func (m *memberDisk) holds(b Boot) bool {
	return m.Boot == b || slices.Contains(m.Lineage, b) || m.Earlier.has(b)
}
