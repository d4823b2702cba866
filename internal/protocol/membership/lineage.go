package membership

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A disk's lineage lists the incarnations whose writes it holds, and a disk counts as lost in a series that
// names any other. So no incarnation may ever drop out, and yet a crash loop must not make the list grow
// without bound. Each incarnation is therefore a random step above the one before it on the same disk, and
// all but the latest are summed up as one range. A range is too coarse to show an old disk, but no
// answer depends on that.

const (
	maxLineage = 256 // incarnations that are listed one by one

	// maxIncarnationStep makes it as good as impossible for an old disk to draw an incarnation that it has forgotten,
	// and leaves room for 30 million restarts before the numbers come round.
	maxIncarnationStep = 1 << 40
)

// ranHere reports whether an entry of a lineage is an incarnation that ran on this disk, and so not the
// formatting, nor a lost incarnation that has since been recovered.
func ranHere(p protocol.Position) bool { return p.Incarnation != 0 && p.Index != recoveredIndex }

// drawIncarnation begins a new incarnation, whose number is odd and so never 0.
func (d *Disk) drawIncarnation(random *rand.Rand) {
	d.incarnation = protocol.Incarnation(random.Uint64() | 1)
	oldest := slices.IndexFunc(d.lineage, ranHere)
	if oldest < 0 {
		return
	}
	d.incarnation = d.lineage[len(d.lineage)-1].Incarnation + d.incarnation%maxIncarnationStep + 1
	if len(d.lineage)-oldest > maxLineage {
		if d.earlier.Last = d.lineage[oldest].Incarnation; d.earlier.First == 0 {
			d.earlier.First = d.earlier.Last
		}
		d.lineage = slices.Delete(d.lineage, oldest, oldest+1)
	}
}

// OfOneDisk reports whether two incarnations are close together, as those of one disk are. To take two disks for one can
// only name one that then abstains.
func OfOneDisk(a, b protocol.Incarnation) bool { return min(a-b, b-a) <= maxLineage*maxIncarnationStep }

// OfCommonestDisk returns an incarnation of the disk that most of the given ones ran on, and of those the first that is
// commonest.
func OfCommonestDisk(heard []protocol.Incarnation) (commonest protocol.Incarnation) {
	most := 0
	for _, a := range heard {
		score := 0
		for _, b := range heard {
			if OfOneDisk(a, b) {
				score += len(heard)
			}
			if a == b {
				score++
			}
		}
		if a != 0 && score > most {
			commonest, most = a, score
		}
	}
	return commonest
}

// Compare takes a peer's word of how far it has seen our log reach, and reports whether that shows
// our disk to be old. If the disk has part of that incarnation's writes, it gives up its claim to them and
// to all before, and so counts as lost in any series that is older than the next incarnation.
func (d *Disk) Compare(seen protocol.Position) (old, lineageChanged bool) {
	if d.BeganEmpty() || seen.Incarnation == 0 || seen.Incarnation == d.incarnation || d.earlier.Has(seen.Incarnation) {
		return false, false
	}
	i := slices.IndexFunc(d.lineage, func(p protocol.Position) bool { return p.Incarnation == seen.Incarnation })
	if i >= 0 && d.lineage[i].Index < seen.Index {
		d.lineage, d.earlier = d.lineage[i+1:], protocol.IncarnationRange{}
		return true, true
	}
	return i < 0, false
}

// Disown gives up the claim to the writes of all earlier incarnations.
func (d *Disk) Disown() { d.lineage, d.earlier = nil, protocol.IncarnationRange{} }

// recoveredIndex stands for the end of the log of an incarnation whose writes were lost, and no longer matter.
const recoveredIndex = math.MaxUint64

// Claim adds an incarnation to the lineage whose lost writes no longer matter, and reports whether there was room.
func (d *Disk) Claim(b protocol.Incarnation) bool {
	if len(d.lineage) >= maxLineage {
		return false
	}
	d.lineage = append([]protocol.Position{{Incarnation: b, Index: recoveredIndex}}, d.lineage...)
	return true
}

// BeganEmpty reports whether the disk holds no writes of any earlier incarnation.
func (d *Disk) BeganEmpty() bool {
	return !slices.ContainsFunc(d.lineage, func(p protocol.Position) bool { return p.Index != recoveredIndex })
}
