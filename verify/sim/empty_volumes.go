package sim

import "time"

// FirstEmptyVolumesSeed is the first seed whose groups begin on empty volumes, as those of the Helm chart do.
// They are left in peace for a while, and must then keep every promise that other groups keep.
const FirstEmptyVolumesSeed = 4_000_000_000

// foundingTime is that while.
const foundingTime = 10 * time.Second

// quietStart is how long a run goes before its load and its faults begin.
func (p *plan) quietStart() time.Duration {
	if p.emptyVolumes {
		return foundingTime
	}
	return 0
}
