// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An acceptor changes its memory at once, and its disk a moment later. That is safe because
// nothing that rests on a record leaves the acceptor before the record is durable.

// A durableLog appends records, and holds back whatever rests on them until they are on disk.
type durableLog struct {
	*env
	peers *peers

	written      uint64        // index of the last record appended
	synced       uint64        // index of the last record on disk
	unsynced     []pendingSync // what waits for the difference, oldest first
	sharing      int           // how many more transactions those are for than their number
	waitingSince protocol.Time // when the disk last finished a sync, or was given work while idle
	syncTime     time.Duration // smoothed
}

// A pendingSync is a reply or an action that may not happen before a record is on disk.
type pendingSync struct {
	index uint64
	to    protocol.Member
	more  int32 // transactions than one
	reply protocol.Message
	then  func()
}

// append appends a record of something that is already true in memory.
func (dl *durableLog) append(record protocol.Message) {
	if dl.synced == dl.written {
		dl.waitingSince = dl.now
	}
	dl.written = dl.storage.Append(record)
}

// reply answers once everything written so far is on disk. Every answer about our own state
// goes this way, including one to a repeated request, which writes nothing itself but may
// report what an earlier request wrote.
func (dl *durableLog) reply(to protocol.Member, m protocol.Message) { dl.replyFor(1, to, m) }

// replyFor is reply for an answer about so many transactions.
func (dl *durableLog) replyFor(transactions int, to protocol.Member, m protocol.Message) {
	if dl.synced == dl.written {
		dl.peers.send(to, m)
		return
	}
	dl.unsynced = append(dl.unsynced, pendingSync{index: dl.written, to: to, more: int32(transactions - 1), reply: m})
	dl.sharing += transactions - 1
}

// isFull reports whether so much waits for the disk that nothing more should be promised or accepted.
func (dl *durableLog) isFull() bool { return len(dl.unsynced)+dl.sharing >= maxUnsynced }

// onceSynced does something once everything written so far is on disk.
func (dl *durableLog) onceSynced(f func()) {
	if dl.synced == dl.written {
		f()
	} else {
		dl.unsynced = append(dl.unsynced, pendingSync{index: dl.written, then: f})
	}
}

// Synced tells the acceptor that its log is durable up to and including an index.
func (a *Acceptor) Synced(now protocol.Time, index uint64) {
	protocol.Assert(index <= a.log.written, "only what was written can be synced")
	if index <= a.log.synced {
		return
	}
	a.measures.Sync.add(now - a.log.waitingSince)
	a.log.syncTime += (now - a.log.waitingSince - a.log.syncTime) / 4
	a.now, a.log.synced, a.log.waitingSince = now, index, now
	n := 0
	for ; n < len(a.log.unsynced) && a.log.unsynced[n].index <= index; n++ {
		if p := a.log.unsynced[n]; p.then != nil {
			p.then()
		} else {
			a.peers.send(p.to, p.reply)
			a.log.sharing -= int(p.more)
		}
	}
	a.log.unsynced = slices.Delete(a.log.unsynced, 0, n)
}

// hung reports whether the disk has owed us a sync for the given time.
func (dl *durableLog) hung(wait time.Duration) bool {
	return dl.synced < dl.written && dl.now-dl.waitingSince >= wait
}
