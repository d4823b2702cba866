package protocol

import "hash/fnv"

// A copy of a store has its identity, so a process must also show that it shares its data with the others.
//
// Each process writes a mark in its store: a floor in a series of its own, which no transaction can have. It raises
// that as it works. Nobody else writes there, so a store has the mark only if it is the writer's, or was copied
// from that afterwards. The acceptors keep a board of the marks for each service, and give work only to a process
// whose mark is [Serving]. They read no store, so all the judging is done by the processes:
//
//   - A newcomer posts its mark as [Asking]. One that is serving looks for it, and says [Vouched] or [Foreign].
//     The mark is newer than any copy that the newcomer could be serving, so a copy of any age is found. The newcomer
//     looks for its voucher's mark in turn, in case that is the copy.
//   - A store that has a foreign mark is a known copy, and is not served alone either.
//   - With nobody to vouch for it, a newcomer looks for the marks of those who served before. If it has them all
//     it takes over, and they are [Superseded]. If not, it is a restored backup, or a copy whose original is away.
//     Nothing can tell those apart, so it waits a little for the original, and then the marks are [Lost].
//   - Either way it posts [Serving], and looks at a majority's boards again before it works. Of two that do so
//     at once, at least one sees the other, and asks again.
//   - A process whose mark was superseded or lost gets no work until it has asked again, with a new one.
//
// Package verify/model/marks checks these rules. If two stores turn out both to have been served, each may have commits that the other lacks. That is a fork, and
// the name is then [Disputed].

// A MarkState only ever rises.
type MarkState uint8

// The states, in order.
const (
	Asking MarkState = iota
	Foreign
	Vouched
	Serving
	Superseded
	Lost
)

// A StoreMark says that a store's floor in the series Writer has reached Count.
type StoreMark struct {
	Writer SeriesID
	Count  uint32
	State  MarkState

	// Filled in by the acceptor.
	Judge      SeriesID // the writer who gave it its state, if that was another
	Service    string
	Generation uint64 // of the service's binding, when the writer last posted
	Key        string // of the credential that last changed it, and it ends if that is revoked as stolen
	Live       bool   // in a Board: the writer is connected, and answers
}

// Floor is the mark as a store keeps it.
func (m StoreMark) Floor() Epoch { return Epoch{m.Writer, m.Count} }

// Merge returns what holds once news of the same writer has been taken in.
func (m StoreMark) Merge(news StoreMark) StoreMark {
	if news.State > m.State {
		m.Judge = news.Judge
	}
	m.Count, m.State, m.Generation = max(m.Count, news.Count), max(m.State, news.State), max(m.Generation, news.Generation)
	return m
}

// MarkSeries makes a series for marks from a random number. Its opener is a member that no group has.
func MarkSeries(random uint64) SeriesID { return SeriesID(random | 0xffff<<48) }

// IsMark reports whether a series is one for marks.
func (s SeriesID) IsMark() bool { return s == MarkSeries(uint64(s)) }

// ServedMark is the floor that a store is given once it has had a service's name. Another cluster's does not count.
func ServedMark(cluster, service string) Epoch {
	h := fnv.New64a()
	h.Write([]byte(cluster + "/" + service))
	return Epoch{MarkSeries(h.Sum64()), 1}
}

type (
	// Post is all that a participant has to say of marks. It replaces any with a lower version.
	Post struct {
		Version uint32
		Own     StoreMark
		Others  []StoreMark // with the states that it has found them to have
		Fork    SeriesID    // if not 0, the writer of a mark that shows a fork
		Failing bool        // the store does not answer, so another replica would serve better
	}

	// Board has the marks of a participant's services, and is sent again whenever they change.
	Board struct {
		Version uint32 // of the board, within its session
		Post    uint32 // the version of the post that it has taken in, and saved
		Marks   []StoreMark
	}

	// Marks is a record of the log, and is how acceptors pass marks on.
	Marks struct{ All []StoreMark }
)

func (Post) message()  {}
func (Board) message() {}
func (Marks) message() {}
