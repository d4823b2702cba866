package protocol

import "slices"

// An acceptor changes its memory at once, and its disk a moment later. That is safe because
// nothing that rests on a record leaves the acceptor before the record is durable.

// maxUnsynced bounds what a hung disk can pile up. Beyond it requests are ignored, and their
// senders repeat them.
const maxUnsynced = 1 << 18

// A pendingSync is a reply or an action that may not happen before a record is on disk.
type pendingSync struct {
	index uint64
	to    Member
	reply Message
	then  func()
}

// write applies a record and appends it to the log.
func (a *Acceptor) write(record Message) {
	a.log(record)
	a.apply(record)
}

// log appends a record of something that is already true in memory.
func (a *Acceptor) log(record Message) {
	if a.synced == a.written {
		a.waitingSince = a.now
	}
	a.written = a.storage.Append(record)
}

// reply answers once everything written so far is on disk. Every answer about our own state
// goes this way, including one to a repeated request, which writes nothing itself but may
// report what an earlier request wrote.
func (a *Acceptor) reply(to Member, m Message) {
	if a.synced == a.written {
		a.send(to, m)
		return
	}
	a.unsynced = append(a.unsynced, pendingSync{index: a.written, to: to, reply: m})
}

// onceSynced does something once everything written so far is on disk.
func (a *Acceptor) onceSynced(f func()) {
	if a.synced == a.written {
		f()
	} else {
		a.unsynced = append(a.unsynced, pendingSync{index: a.written, then: f})
	}
}

// Synced tells the acceptor that its log is durable up to and including an index.
func (a *Acceptor) Synced(now Time, index uint64) {
	assert(index <= a.written, "only what was written can be synced")
	if index <= a.synced {
		return
	}
	a.measures.Sync.add(now - a.waitingSince)
	a.now, a.synced, a.waitingSince = now, index, now
	n := 0
	for ; n < len(a.unsynced) && a.unsynced[n].index <= index; n++ {
		if p := a.unsynced[n]; p.then != nil {
			p.then()
		} else {
			a.send(p.to, p.reply)
		}
	}
	a.unsynced = slices.Delete(a.unsynced, 0, n)
}
