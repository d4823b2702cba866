package protocol

import "slices"

// A member that connects is told which series exist. That shows it which lists it lacks, and tells a
// new disk which series are older than itself. Every restart adds series, so the catalog travels in
// pieces, at a steady pace.

const seriesPerPiece = 256

// A catalog is how far that has got on one session, in each direction.
type catalog struct {
	header   Catalog // what each piece that we send has in common
	unsent   []*series
	received int // series
}

// beginCatalog includes the finished series for a new disk, which could otherwise take one of them
// for a series that it has yet to hear of.
func (a *Acceptor) beginCatalog(to Member, informed bool) {
	c := &a.group[to].catalog
	if c.unsent = a.history; informed {
		c.unsent = slices.Clone(a.live)
	}
	c.header = Catalog{Informed: a.own().Informed, Total: uint32(len(c.unsent))}
	a.sendPiece(to)
}

func (a *Acceptor) continueCatalogs() {
	for i := range Member(a.cfg.Size) {
		if m := &a.group[i]; len(m.catalog.unsent) > 0 && a.reachable(i) && !m.Stalled {
			a.sendPiece(i)
		}
	}
}

func (a *Acceptor) sendPiece(to Member) {
	c := &a.group[to].catalog
	piece, n := c.header, min(len(c.unsent), seriesPerPiece)
	for _, s := range c.unsent[:n] {
		piece.Series = append(piece.Series, s.Series)
	}
	c.unsent = c.unsent[n:]
	a.send(to, piece)
}

// onCatalog takes in a member's series. A new disk is informed once it has had them from all the others,
// of whom F were informed themselves. It then knows of every series in which a wide quorum has
// decided anything, so it can have forgotten nothing that matters of any other.
func (a *Acceptor) onCatalog(from Member, m Catalog) {
	for _, s := range m.Series {
		a.onSeries(from, s)
	}
	c, d := &a.group[from].catalog, &a.disk
	if c.received += len(m.Series); c.received < int(m.Total) {
		return
	}
	if d.catalogs.add(from); m.Informed {
		d.informedCatalogs.add(from)
	}
	if !a.own().Informed && d.catalogs.count()+1 >= a.cfg.Size && d.informedCatalogs.count() >= a.cfg.Size/2 {
		a.own().Informed = true
		a.log(a.diskRecord())
		a.restate()
	}
}

// joined reports whether we have heard from enough members to know which lists we lack.
func (a *Acceptor) joined() bool {
	heard := a.disk.catalogs.count() + 1
	return heard >= a.cfg.Size || a.own().Informed && heard > a.cfg.Size/2
}
