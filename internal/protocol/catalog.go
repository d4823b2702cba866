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

// onCatalog takes in a piece of a member's catalog.
func (a *Acceptor) onCatalog(from Member, m Catalog) {
	for _, s := range m.Series {
		a.onSeries(from, s)
	}
	c := &a.group[from].catalog
	if c.received += len(m.Series); c.received < int(m.Total) {
		return
	}
	a.disk.noteCatalog(from, m.Informed)
	if !a.own().Informed && a.disk.isInformed() {
		a.own().Informed = true
		a.log(a.diskRecord())
		a.restate()
	}
}

// joined reports whether we have heard from enough members to know which lists we lack.
func (a *Acceptor) joined() bool { return a.disk.joined(a.own().Informed) }
