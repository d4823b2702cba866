package protocol

import (
	"math"
	"slices"
	"time"
)

// Each boot tells its peers which earlier boots' writes its disk holds. That shows an empty disk
// for what it is. An old disk may look whole, and the group survives one without spotting it; see
// package quorum. It also catches up in the same way after every restart. But peers remember how far
// each other's logs reached, and so often do spot an old disk. That warns the operator, and makes
// transactions wait rather than guess if too many disks are bad.

// A Position says that a boot's log was durable up to an index.
type Position struct {
	Boot  Boot
	Index uint64
}

const (
	stalledWait = time.Second      // a sync that takes this long is taken for a hung disk
	hungWait    = 10 * time.Second // then we stop coordinating too, since we cannot prune what that leaves
)

// disk is what an acceptor knows about its own disk, and its peers'.
type disk struct {
	boot    Boot
	lineage []Position // earlier boots and where each one's log ends here
	earlier BootRange  // those that no longer fit in the lineage
	seen    []Position // for each member, the latest that we have heard from it; zero if nothing

	catalogs, informedCatalogs members // who has sent this boot its Catalog
	repaired                   bool    // nothing is left to make good of what the disk had lost

	uptimeBase   Time // uptime minus the current boot's clock
	waitingSince Time // when the disk last finished a sync, or was given work while idle
	isolatedAt   Time // when we last lacked a majority
}

func (a *Acceptor) uptime() Time { return a.disk.uptimeBase + a.now }

func (a *Acceptor) own() *Standing { return &a.group[a.cfg.Self].Standing }

// onPosition notes how far a member's log has reached.
func (a *Acceptor) onPosition(from Member, p Position) {
	if seen := &a.disk.seen[from]; seen.Boot == p.Boot {
		seen.Index = max(seen.Index, p.Index)
	}
}

// compareDisk notes that our disk is old if a peer has seen it reach further.
func (a *Acceptor) compareDisk(seen Position) {
	d, own := &a.disk, a.own()
	if d.beganEmpty() || seen.Boot == 0 || seen.Boot == d.boot || d.earlier.has(seen.Boot) {
		return
	}
	switch i := slices.IndexFunc(d.lineage, func(p Position) bool { return p.Boot == seen.Boot }); {
	case i >= 0 && d.lineage[i].Index < seen.Index:
		// We have lost writes of that boot, and so count as lost in any series that is older than the next.
		d.lineage, own.Lineage = d.lineage[i+1:], own.Lineage[i+1:]
		d.earlier, own.Earlier, d.repaired = BootRange{}, BootRange{}, false
		a.log(a.diskRecord())
	case i >= 0 || own.Old:
		return
	}
	if !own.Old {
		a.stats.OldDisksFound++
	}
	own.Old = true
	a.restate()
}

func (a *Acceptor) reviewDisk() {
	if !a.hasMajority() {
		a.disk.isolatedAt = a.now
	}
	if stalled := a.hung(stalledWait); stalled != a.own().Stalled {
		a.own().Stalled = stalled
		a.restate()
	}
	if !a.disk.repaired {
		a.disk.repaired = a.claimLostBoots()
	}
}

// madeGood stands for the end of the log of a boot whose writes were lost, and no longer matter.
const madeGood = math.MaxUint64

// claimLostBoots adds the boots whose writes we lost to our lineage, once we have the list of every
// epoch in which they can have written, and reports whether we do. Otherwise we would count as lost for
// good in a series that names one of them. Such a series can turn up at any time, on a peer's old disk,
// if no majority ever saved it. With that peer lost in it too, it could never be closed.
func (a *Acceptor) claimLostBoots() bool {
	self, own := a.cfg.Self, a.own()
	if !own.Informed || a.disk.catalogs.count()+1 < a.cfg.Size {
		return false
	}
	if slices.ContainsFunc(a.live, func(s *series) bool { return a.lost(self, s) && s.has().nextGap(0) < s.Reach && !a.inherited(s.ID) }) {
		return false
	}
	before := len(own.Lineage)
	claim := func(b Boot) {
		if !a.group[self].holds(b) && len(own.Lineage) < maxLineage {
			a.disk.lineage, own.Lineage = append([]Position{{b, madeGood}}, a.disk.lineage...), append([]Boot{b}, own.Lineage...)
		}
	}
	claim(0)
	for _, s := range slices.Backward(a.history) {
		if s.Seats != nil && !a.inherited(s.ID) {
			claim(s.Seats[self])
		}
	}
	if len(own.Lineage) > before {
		a.log(a.diskRecord())
		a.restate()
	}
	return true
}

// beganEmpty reports whether the disk holds no writes of any earlier boot.
func (d *disk) beganEmpty() bool {
	return !slices.ContainsFunc(d.lineage, func(p Position) bool { return p.Index != madeGood })
}

// hung reports whether the disk has owed us a sync for the given time.
func (a *Acceptor) hung(wait time.Duration) bool {
	return a.synced < a.written && a.now-a.disk.waitingSince >= wait
}

func (a *Acceptor) standing() Standing {
	s := *a.own()
	s.Seen = slices.Clone(a.disk.seen)
	return s
}

// restate tells the group that our standing has changed.
func (a *Acceptor) restate() {
	a.own().Version++
	a.broadcast(a.standing(), 1<<a.cfg.Self)
	a.retrySoon()
}

// mayHaveForgotten reports whether any member has restarted since a series opened. An old disk can
// look whole, so every restart is taken to have lost writes, and the series may not survive another
// bad disk until its epochs are closed. A member that we have not heard from may be gone for good.
// If it has restarted, it says so itself.
func (a *Acceptor) mayHaveForgotten(s *series) bool {
	return !slices.EqualFunc(a.group, s.Seats, func(m member, seat Boot) bool { return m.Boot == seat || m.Boot == 0 })
}

func (a *Acceptor) diskRecord() DiskRecord {
	d := &a.disk
	return DiskRecord{
		Boots:    append(slices.Clone(d.lineage), Position{Boot: d.boot}),
		Earlier:  d.earlier,
		Seen:     slices.Clone(d.seen),
		Informed: a.own().Informed,
		Uptime:   a.uptime(),
	}
}
