package protocol

// A disk that has never heard of a series is believed to have forgotten nothing of it, once its peers have told it of
// every older one. Two things can happen to a group that nobody may be left to tell: it loses every disk, or a machine
// is replaced and the old one misses all that follows. So a series' id, which the services keep with their parts,
// carries a stamp of both.

// An Era is how much of its group's life a member knows of.
type Era struct {
	// Founding is 0 for a group that was formatted as one. A group whose disks all began empty, or have all been
	// lost, draws another.
	Founding     uint16
	Replacements uint16 // of the group's machines
}

// NewSeries names a series that an acceptor opens in this era.
func (e Era) NewSeries(opener AcceptorID, random uint32) SeriesID {
	return SeriesID(opener)<<48 | SeriesID(e.Founding+e.Replacements)<<32 | SeriesID(random)
}

// Includes reports whether a series was opened since the founding, and before any replacement that is not counted here.
func (e Era) Includes(s SeriesID) bool { return uint16(s>>32)-e.Founding <= e.Replacements }

// ReplacedSince reports whether a machine may have been replaced since a series was opened.
func (e Era) ReplacedSince(s SeriesID) bool {
	return e.Replacements > 0 && uint16(s>>32)-e.Founding != e.Replacements
}

// Replacements counts how often the group's machines have been replaced. A generation's high half has each one's count.
func (g Group) Replacements() (n uint16) {
	for _, h := range g.Hosts {
		if h.Generation > 0 {
			n += uint16(max(h.Generation>>32, 1))
		}
	}
	return n
}
