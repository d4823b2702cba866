package membership

import (
	"math/rand/v2"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Disk is what an acceptor knows about its own disk, and how far it has seen its peers' logs reach.
type Disk struct {
	incarnation protocol.Incarnation
	lineage     []protocol.Position       // earlier incarnations and where each one's log ends here
	earlier     protocol.IncarnationRange // those that no longer fit in the lineage
	seen        []protocol.Position       // for each member, the latest that we have heard from it; zero if nothing

	catalogs, informedCatalogs protocol.Members // who has sent this incarnation its Catalog
}

// NewDisk returns the state of an empty disk, in a group of the given size.
func NewDisk(size int) Disk { return Disk{seen: make([]protocol.Position, size)} }

// Incarnation is the incarnation that is running, or 0 during the replay.
func (d *Disk) Incarnation() protocol.Incarnation { return d.incarnation }

// Restore takes in a record of the log.
func (d *Disk) Restore(r protocol.DiskRecord) {
	protocol.Assert(d.incarnation == 0, "the log is replayed before an incarnation begins")
	d.lineage, d.earlier = slices.Clone(r.Incarnations), r.Earlier
	copy(d.seen, r.Seen)
}

// Record is the inverse of restore.
func (d *Disk) Record(informed bool, uptime protocol.Time) protocol.DiskRecord {
	return protocol.DiskRecord{
		Incarnations: append(slices.Clone(d.lineage), protocol.Position{Incarnation: d.incarnation}),
		Earlier:      d.earlier,
		Seen:         d.AllSeen(),
		Informed:     informed,
		Uptime:       uptime,
	}
}

// Start begins a new incarnation, on a log whose last record has the given index.
func (d *Disk) Start(lastIndex uint64, random *rand.Rand) {
	protocol.Assert(d.incarnation == 0, "a process is one incarnation")
	if n := len(d.lineage); n > 0 {
		d.lineage[n-1].Index = lastIndex
	}
	d.drawIncarnation(random)
}

// Describe fills in the incarnation and the lineage of what we tell our peers.
func (d *Disk) Describe(own *protocol.Hello) {
	own.Incarnation, own.Earlier, own.Lineage = d.incarnation, d.earlier, nil
	for _, p := range d.lineage {
		own.Lineage = append(own.Lineage, p.Incarnation)
	}
}

// LastSeen is the latest incarnation of a member that this disk has heard from, or 0.
func (d *Disk) LastSeen(i protocol.Member) protocol.Incarnation { return d.seen[i].Incarnation }

// AllSeen returns how far each member's log had reached when we last heard.
func (d *Disk) AllSeen() []protocol.Position { return slices.Clone(d.seen) }

// NoteIncarnation notes a member's incarnation, and reports whether it is news.
func (d *Disk) NoteIncarnation(i protocol.Member, b protocol.Incarnation) bool {
	if d.seen[i].Incarnation == b {
		return false
	}
	d.seen[i] = protocol.Position{Incarnation: b}
	return true
}

// NotePosition notes how far a member's log has reached.
func (d *Disk) NotePosition(from protocol.Member, p protocol.Position) {
	if seen := &d.seen[from]; seen.Incarnation == p.Incarnation {
		seen.Index = max(seen.Index, p.Index)
	}
}

// NoteCatalog notes that a member has sent its whole catalog.
func (d *Disk) NoteCatalog(from protocol.Member, informed bool) {
	if d.catalogs.Add(from); informed {
		d.informedCatalogs.Add(from)
	}
}

// CatalogsFrom is the members that have sent this incarnation their whole catalog.
func (d *Disk) CatalogsFrom() protocol.Members { return d.catalogs }

// HasEveryCatalog reports whether all the other members have.
func (d *Disk) HasEveryCatalog() bool { return d.catalogs.Count()+1 >= len(d.seen) }

// IsInformed reports whether a new disk has had the catalogs of all the others, of whom F were
// informed themselves. It then knows of every series in which a wide quorum has decided anything, so
// it can have forgotten nothing that matters of any other.
func (d *Disk) IsInformed() bool {
	return d.HasEveryCatalog() && d.informedCatalogs.Count() >= len(d.seen)/2
}

// Joined reports whether we have heard from enough members to know which lists we lack.
func (d *Disk) Joined(informed bool) bool {
	return d.HasEveryCatalog() || informed && d.catalogs.Count()+1 > len(d.seen)/2
}
