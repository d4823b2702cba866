package protocol

import (
	"slices"
)

// Founding is the first record in the log of a member that the cluster was created with. A log
// that starts without it belongs to a member that has lost its disk.
func Founding() Message { return DiskRecord{Boots: []Position{{}}, Informed: true} }

// Replay gives the acceptor the next record of its log.
func (a *Acceptor) Replay(index uint64, record Message) {
	a.written = index
	switch r := record.(type) {
	case DiskRecord:
		a.disk.restore(r)
		a.uptimeBase, a.own().Informed = r.Uptime, r.Informed
	case SeriesRecord:
		a.restoreSeries(r)
	case Layout:
		a.learnLayout(r)
	default:
		a.apply(record)
	}
}

// apply changes our state as an acceptor. It is the same when a record is written and when it
// is replayed.
func (a *Acceptor) apply(record Message) {
	switch r := record.(type) {
	case Phase1a:
		a.loggedEpoch(r.ID.Epoch).promise(r.ID.Digest, r.Ballot)
	case Phase2a:
		a.loggedEpoch(r.ID.Epoch).accept(r.ID.Digest, r.Proposal)
	case Close1a:
		e := a.loggedEpoch(r.Epoch)
		e.promiseClosing(r.Ballot)
		e.sealedAt = a.now
	case Close2a:
		e := a.loggedEpoch(r.Epoch)
		e.acceptList(r.Ballot, r.List)
		e.sealedAt = a.now
	case EpochRecord:
		a.applyEpochRecord(r)
	case Closed:
		a.storage.PutList(r.Epoch, r.List)
		s := a.seriesNamed(r.Epoch.Series)
		s.Closed, s.Missing = s.Closed.plus(only(r.Epoch.Number)), s.Missing.minus(only(r.Epoch.Number))
		s.shelved = s.shelved.minus(only(r.Epoch.Number))
		if e := a.epoch(r.Epoch); e != nil {
			a.free(e, r.List.outcome)
		}
	}
}

// loggedEpoch returns the epoch of a record. In a trimmed log the record may come before the
// checkpoint that describes its series.
func (a *Acceptor) loggedEpoch(name Epoch) *epoch {
	if e := a.epoch(name); e != nil {
		return e
	}
	return a.newEpoch(a.seriesNamed(name.Series), name)
}

// Start begins a new boot after the replay. archiveLost says that the archive is not the one
// that the log was trimmed against. The log must be synced before any peer is connected, so
// that nobody hears of a boot that the disk could forget.
func (a *Acceptor) Start(now Time, archiveLost bool) {
	a.now, a.synced = now, a.written
	a.disk.start(a.written, a.cfg.Rand)
	a.uptimeBase -= now
	a.isolatedAt = now

	for _, s := range a.history {
		assert(len(s.Seats) == a.cfg.Size || s.Reach == 0, "a series is logged before its epochs, and again before the log is trimmed")
		s.advancedAt, s.copiedAt = now, now
		if archiveLost {
			a.findMissing(s)
		}
		for _, r := range s.Dropped {
			a.storage.DropLists(s.ID, r)
		}
	}
	a.disk.describe(a.own())
	for _, svc := range a.services {
		svc.detachedAt = now
	}
	a.Checkpoint(now)
}

// findMissing follows the loss of the archive. It looks for each list rather than give them all up.
// The replay has just put some back, and after a crash before the archive's first flush those are
// the only copies anywhere.
func (a *Acceptor) findMissing(s *series) {
	missing := s.Missing.count()
	for _, r := range s.Closed.minus(s.Dropped).minus(s.Missing) {
		for n := r.From; n < r.To; n++ {
			if _, ok := a.storage.List(Epoch{s.ID, n}); !ok {
				s.Missing = s.Missing.plus(only(n))
			}
		}
	}
	// Lists and shelved epochs stand for promises and acceptances, so to lose one is to lose the disk.
	if gone := s.shelved.minus(s.reshelved); len(gone) > 0 || s.Missing.count() > missing {
		s.shelved = s.shelved.minus(gone)
		a.disk.disown()
	}
}

// maxCopiedForward bounds the work of one checkpoint, in epochs.
const maxCopiedForward = 16

// Checkpoint writes what the acceptor would need if its older records were gone. Once that is
// synced and the archive flushed, the records before keepFrom can be trimmed.
func (a *Acceptor) Checkpoint(now Time) (keepFrom uint64) {
	a.now = now
	a.log(a.diskRecord())
	keepFrom = a.written
	if len(a.layout.Groups) > 0 {
		a.log(a.layout)
	}
	copied := 0
	for _, s := range a.history {
		a.log(s.record())
		for _, e := range slices.Clone(s.open) {
			// An epoch that we adopted may have been invented, and then it never closes or falls due.
			unconfirmed := e.name.Number >= s.Reach && a.idle(e)
			if (unconfirmed || a.written-e.logFrom > a.cfg.Epochs.LogRecords) && copied < maxCopiedForward {
				a.copyForward(e)
				copied++
			}
		}
		for _, e := range s.open {
			keepFrom = min(keepFrom, e.logFrom)
		}
	}
	return keepFrom
}

// copyForward writes an epoch again, so that one which cannot be closed does not pin the log.
func (a *Acceptor) copyForward(e *epoch) {
	if a.idle(e) {
		a.shelve(e)
		return
	}
	a.stats.EpochsCopiedForward++
	e.logFrom = a.written
	a.log(e.record(e.name))
}

func (s *series) record() SeriesRecord {
	r := SeriesRecord{Series: s.Series, StoppedAt: s.stoppedAt, ClosedAt: s.expiry.marks(), Shelved: s.shelved}
	r.Settled = s.expiry.settledFloors()
	return r
}

func (a *Acceptor) restoreSeries(r SeriesRecord) {
	s := a.seriesNamed(r.Series.ID)
	s.Series, s.stoppedAt, s.shelved = r.Series, r.StoppedAt, r.Shelved
	// The record may be seconds younger than the last uptime that was saved. If its marks lay in the
	// future, they would put off closing the epochs from before the restart.
	for _, mark := range r.StoppedAt {
		a.uptimeBase = max(a.uptimeBase, mark.At)
	}
	s.expiry.restore(r)
	a.freeDropped(s)
}
