package protocol

import (
	"math"
	"math/rand/v2"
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

// A disk is what an acceptor knows about its own disk, and how far it has seen its peers' logs reach.
type disk struct {
	boot    Boot
	lineage []Position // earlier boots and where each one's log ends here
	earlier BootRange  // those that no longer fit in the lineage
	seen    []Position // for each member, the latest that we have heard from it; zero if nothing

	catalogs, informedCatalogs members // who has sent this boot its Catalog
}

// newDisk returns the state of an empty disk, in a group of the given size.
func newDisk(size int) disk { return disk{seen: make([]Position, size)} }

// currentBoot is the boot that is running, or 0 during the replay.
func (d *disk) currentBoot() Boot { return d.boot }

// restore takes in a record of the log.
func (d *disk) restore(r DiskRecord) {
	assert(d.boot == 0, "the log is replayed before a boot begins")
	d.lineage, d.earlier = slices.Clone(r.Boots), r.Earlier
	copy(d.seen, r.Seen)
}

// record is the inverse of restore.
func (d *disk) record(informed bool, uptime Time) DiskRecord {
	return DiskRecord{
		Boots:    append(slices.Clone(d.lineage), Position{Boot: d.boot}),
		Earlier:  d.earlier,
		Seen:     d.allSeen(),
		Informed: informed,
		Uptime:   uptime,
	}
}

// start begins a new boot, on a log whose last record has the given index.
func (d *disk) start(lastIndex uint64, random *rand.Rand) {
	assert(d.boot == 0, "a process is one boot")
	if n := len(d.lineage); n > 0 {
		d.lineage[n-1].Index = lastIndex
	}
	d.drawBoot(random)
}

// disown gives up the claim to the writes of all earlier boots.
func (d *disk) disown() { d.lineage, d.earlier = nil, BootRange{} }

// describe fills in the boot and the lineage of what we tell our peers.
func (d *disk) describe(own *Standing) {
	own.Boot, own.Earlier, own.Lineage = d.boot, d.earlier, nil
	for _, p := range d.lineage {
		own.Lineage = append(own.Lineage, p.Boot)
	}
}

// lastSeen is the latest boot of a member that this disk has heard from, or 0.
func (d *disk) lastSeen(i Member) Boot { return d.seen[i].Boot }

// allSeen returns how far each member's log had reached when we last heard.
func (d *disk) allSeen() []Position { return slices.Clone(d.seen) }

// noteBoot notes a member's boot, and reports whether it is news.
func (d *disk) noteBoot(i Member, b Boot) bool {
	if d.seen[i].Boot == b {
		return false
	}
	d.seen[i] = Position{Boot: b}
	return true
}

// noteCatalog notes that a member has sent its whole catalog.
func (d *disk) noteCatalog(from Member, informed bool) {
	if d.catalogs.add(from); informed {
		d.informedCatalogs.add(from)
	}
}

// catalogsFrom is the members that have sent this boot their whole catalog.
func (d *disk) catalogsFrom() members { return d.catalogs }

// hasEveryCatalog reports whether all the other members have.
func (d *disk) hasEveryCatalog() bool { return d.catalogs.count()+1 >= len(d.seen) }

// isInformed reports whether a new disk has had the catalogs of all the others, of whom F were
// informed themselves. It then knows of every series in which a wide quorum has decided anything, so
// it can have forgotten nothing that matters of any other.
func (d *disk) isInformed() bool {
	return d.hasEveryCatalog() && d.informedCatalogs.count() >= len(d.seen)/2
}

// joined reports whether we have heard from enough members to know which lists we lack.
func (d *disk) joined(informed bool) bool {
	return d.hasEveryCatalog() || informed && d.catalogs.count()+1 > len(d.seen)/2
}

func (a *Acceptor) uptime() Time { return a.uptimeBase + a.now }

func (a *Acceptor) own() *Standing { return &a.group[a.cfg.Self].Standing }

// notePosition notes how far a member's log has reached.
func (d *disk) notePosition(from Member, p Position) {
	if seen := &d.seen[from]; seen.Boot == p.Boot {
		seen.Index = max(seen.Index, p.Index)
	}
}

// compare takes a peer's word of how far it has seen our log reach, and reports whether that shows
// our disk to be old. If the disk has part of that boot's writes, it gives up its claim to them and
// to all before, and so counts as lost in any series that is older than the next boot.
func (d *disk) compare(seen Position) (old, lineageChanged bool) {
	if d.beganEmpty() || seen.Boot == 0 || seen.Boot == d.boot || d.earlier.has(seen.Boot) {
		return false, false
	}
	i := slices.IndexFunc(d.lineage, func(p Position) bool { return p.Boot == seen.Boot })
	if i >= 0 && d.lineage[i].Index < seen.Index {
		d.lineage, d.earlier = d.lineage[i+1:], BootRange{}
		return true, true
	}
	return i < 0, false
}

// compareDisk notes that our disk is old if a peer has seen it reach further.
func (a *Acceptor) compareDisk(seen Position) {
	own := a.own()
	switch old, lineageChanged := a.disk.compare(seen); {
	case lineageChanged:
		a.disk.describe(own)
		a.repaired = false
		a.log(a.diskRecord())
	case !old || own.Old:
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
		a.isolatedAt = a.now
	}
	if stalled := a.hung(stalledWait); stalled != a.own().Stalled {
		a.own().Stalled = stalled
		a.restate()
	}
	if !a.repaired {
		a.repaired = a.claimLostBoots()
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
	if !own.Informed || !a.disk.hasEveryCatalog() {
		return false
	}
	if slices.ContainsFunc(a.live, func(s *series) bool { return a.lost(self, s) && s.has().nextGap(0) < s.Reach && !a.inherited(s.ID) }) {
		return false
	}
	before := len(own.Lineage)
	claim := func(b Boot) {
		if !a.group[self].holds(b) && a.disk.claim(b) {
			a.disk.describe(own)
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

// claim adds a boot to the lineage whose lost writes no longer matter, and reports whether there was room.
func (d *disk) claim(b Boot) bool {
	if len(d.lineage) >= maxLineage {
		return false
	}
	d.lineage = append([]Position{{b, madeGood}}, d.lineage...)
	return true
}

// beganEmpty reports whether the disk holds no writes of any earlier boot.
func (d *disk) beganEmpty() bool {
	return !slices.ContainsFunc(d.lineage, func(p Position) bool { return p.Index != madeGood })
}

// hung reports whether the disk has owed us a sync for the given time.
func (a *Acceptor) hung(wait time.Duration) bool {
	return a.synced < a.written && a.now-a.waitingSince >= wait
}

func (a *Acceptor) standing() Standing {
	s := *a.own()
	s.Seen = a.disk.allSeen()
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

func (a *Acceptor) diskRecord() DiskRecord { return a.disk.record(a.own().Informed, a.uptime()) }
