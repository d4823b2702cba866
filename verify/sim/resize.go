package sim

import "github.com/keelwright/keelwright/internal/protocol"

// FirstResizedSeed is the first seed whose groups retire into groups of other sizes. From there every range of seeds
// comes again, with the same faults.
const FirstResizedSeed = 2 * FirstEvenSeed

func (p *plan) withOtherSizes(d dice) {
	sizes := pick(d, []int{3, 6}, []int{3, 6}, []int{3, 4}, []int{5, 6}, []int{6, 3}, []int{4, 5}, []int{3, 6, 3})
	p.size, p.laterSizes, p.groupCount, p.retirements = sizes[0], sizes[1:], len(sizes), len(sizes)-1
}

func (p *plan) sizeOf(g protocol.GroupID) int {
	if g == 0 || int(g) > len(p.laterSizes) {
		return p.size
	}
	return p.laterSizes[g-1]
}

// largestInProfile is the group_size of the profile that a client or a participant starts with.
func (w *world) largestInProfile() (size int) {
	for g := range w.youngestInProfile() + 1 {
		size = max(size, w.sizeOf(g))
	}
	return size
}
