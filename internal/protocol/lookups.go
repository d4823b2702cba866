package protocol

import (
	"slices"
	"time"
)

// To answer for an epoch that is closed or shelved takes a read from the archive, which costs a
// hundred times what any other request does. So each credential has a budget of reads. Beyond it
// its lookups wait in its own queue, where all those about one epoch share a read.

// readRate gives an account about a tenth of the thread. A unit is one short list.
var readRate = rate{burst: 256, interval: 250 * time.Microsecond}

const (
	digestsPerRead = 1024
	// To bring an epoch back from the shelf also writes it to the log twice, at every member.
	unshelveReads, unshelvedPerRead = 32, 128
	// Aborts and higher ballots take more room than a plain commit, and are charged by their size.
	contestBytes, contestBytesPerRead = 32, 512

	maxReadsPerChore = 64

	// maxQueuedLookups bounds an account's queue, in lookups of an ordinary size.
	maxQueuedLookups = 1 << 14

	// maxRecentLists are kept at hand, since lookups come in runs.
	maxRecentLists = 8
)

// lookups is an account's share of the archive.
type lookups struct {
	reads   budget
	queue   []Epoch // oldest first
	waiting map[Epoch][]lookup
	queued  int // the sum of their sizes
}

type lookup struct {
	from Peer
	Ask
}

func (l lookup) size() int { return 1 + len(l.Roster)/256 }

// awaitRead reports whether a lookup has to wait for the archive, and if so sees to it. Otherwise
// it can be answered from memory.
func (a *Acceptor) awaitRead(from *session, m Ask) bool {
	acct, name := from.account, m.ID.Epoch
	if !a.needsRead(from, name) {
		return false
	}
	if len(acct.queue) == 0 && acct.reads.left(a.now, readRate) > 0 {
		a.read(acct, name)
		return false
	}
	if acct.queued >= maxQueuedLookups {
		a.turnAway(acct, &a.rationed.Lookups)
		return true
	}
	if len(acct.queue) == 0 {
		a.readers, acct.waiting = append(a.readers, acct), map[Epoch][]lookup{}
	}
	if acct.waiting[name] == nil {
		acct.queue = append(acct.queue, name)
	}
	m.Roster = slices.Clone(m.Roster) // or it would keep its whole envelope
	l := lookup{from.peer, m}
	acct.waiting[name], acct.queued = append(acct.waiting[name], l), acct.queued+l.size()
	return true
}

func (a *Acceptor) needsRead(from *session, name Epoch) bool {
	s, n := a.series[name.Series], name.Number
	if s == nil || from.Role == RoleClient && n < s.Expired {
		return false
	}
	_, atHand := a.recentList(name)
	return s.shelved.has(n) || s.archived(n) && !atHand
}

// read brings an epoch, or its list, into memory.
func (a *Acceptor) read(acct *account, name Epoch) {
	cost := 1
	if !a.series[name.Series].shelved.has(name.Number) {
		list, _ := a.list(name)
		cost += len(list.Committed) / digestsPerRead
	} else if e := a.openEpoch(name); e != nil {
		contests, bytes := e.contestSizes()
		cost = unshelveReads + e.size()/unshelvedPerRead + (contests*contestBytes+bytes)/contestBytesPerRead
	}
	acct.reads.spend(a.now, readRate, cost)
}

// serveLookups reads an epoch for each account in turn, while any can pay.
func (a *Acceptor) serveLookups() {
	for reads, unable := 0, 0; reads < maxReadsPerChore && unable < len(a.readers); {
		acct := a.readers[0]
		if a.readers = a.readers[1:]; acct.reads.left(a.now, readRate) > 0 {
			reads, unable = reads+1, 0
			a.serveEpoch(acct)
		} else {
			unable++
		}
		if len(acct.queue) > 0 {
			a.readers = append(a.readers, acct)
		}
	}
}

func (a *Acceptor) serveEpoch(acct *account) {
	name := acct.queue[0]
	waiting := acct.waiting[name]
	if delete(acct.waiting, name); len(acct.queue) == 1 {
		acct.waiting = nil
	}
	acct.queue = acct.queue[1:]
	for _, l := range waiting {
		acct.queued -= l.size()
		if from := a.sessions[l.from]; from != nil {
			if a.needsRead(from, name) {
				a.read(acct, name)
			}
			a.answer(from, l.Ask)
		}
	}
}

// archived reports whether an epoch's list should be in our archive.
func (s *series) archived(n uint32) bool {
	return s.Closed.has(n) && !s.Dropped.has(n) && !s.Missing.has(n)
}

func (a *Acceptor) recentList(name Epoch) (List, bool) {
	for _, c := range a.recentLists {
		if c.Epoch == name {
			return c.List, true
		}
	}
	return List{}, false
}

func (a *Acceptor) keepAtHand(name Epoch, list List) {
	if len(a.recentLists) == maxRecentLists {
		a.recentLists = slices.Delete(a.recentLists, 0, 1)
	}
	a.recentLists = append(a.recentLists, Closed{name, list})
}
