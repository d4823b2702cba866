package identity

import (
	"iter"
	"slices"
	"sort"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Commits is the transactions with a part in one service whose commits an acceptor has accepted, and that no mark covers yet.
// The service voted prepared in each, so its store holds the part, or has applied it, or the transaction has aborted after all.
//
// A commit's position is the index of its record in the acceptor's log. The acceptor tells the service a position, and the
// service then raises its mark. That comes later in the store's log than every part up to the position, so it covers them.
type Commits struct {
	Inherited uint64 // the position of the last that came on another acceptor's word, so that its proposer is not known

	entries []commit
	seconds []uint64 // the position at the end of each in which there were commits, until a mark passes it

	// The oldest epoch of each series among so many of the entries.
	oldest  []protocol.Epoch
	scanned int
}

type commit struct {
	id       protocol.ID
	shownBy  protocol.SeriesID // not 0 if it was listed before any vote counted; see [protocol.Show]
	position uint64
	logged   uint64 // the index of the latest record that has it
}

// anyWriter stands for a process whose mark is not known. It is no mark itself.
const anyWriter protocol.SeriesID = 1

func (e *commit) shown() bool { return e.shownBy != 0 }

// A mark covers a commit within about two seconds. A list that has grown in overdueSeconds without one is overdue, and after
// fullSeconds it is full, unless it is still short.
const overdueSeconds, fullSeconds, shortList = 4, 30, 1 << 12

// keptRoom is how many entries a quiet service keeps room for, since its list empties every second.
const keptRoom = 256

const commitsPerRecord = protocol.MaxBodyBytes / protocol.IDBytes

// Add adds nothing to a vote or to the log, since the commit's own record rebuilds it.
func (c *Commits) Add(id protocol.ID, position uint64) {
	if n := len(c.entries); n == cap(c.entries) {
		c.entries = slices.Grow(c.entries, n) // append would add a quarter, and copy a long list many times
	}
	c.entries = append(c.entries, commit{id: id, position: position, logged: position})
}

// Next returns where the next will be written, or nil, for an owner that fetches its memory ahead of time.
func (c *Commits) Next() *protocol.ID {
	if n := len(c.entries); n < cap(c.entries) {
		return &c.entries[:n+1][n].id
	}
	return nil
}

// All yields them with the oldest first.
func (c *Commits) All() iter.Seq[protocol.ID] {
	return func(yield func(protocol.ID) bool) {
		for i := range c.entries {
			if !yield(c.entries[i].id) {
				return
			}
		}
	}
}

// OldestEpochs returns the oldest of each series. It is valid until the list changes.
func (c *Commits) OldestEpochs() []protocol.Epoch {
	for ; c.scanned < len(c.entries); c.scanned++ {
		e := c.entries[c.scanned].id.Epoch
		if i := slices.IndexFunc(c.oldest, func(o protocol.Epoch) bool { return o.Series == e.Series }); i < 0 {
			c.oldest = append(c.oldest, e)
		} else {
			c.oldest[i].Number = min(c.oldest[i].Number, e.Number)
		}
	}
	return c.oldest
}

// Len is how many there are.
func (c *Commits) Len() int { return len(c.entries) }

// Oldest returns the position of the first, if there is any.
func (c *Commits) Oldest() (position uint64, ok bool) {
	if len(c.entries) == 0 {
		return 0, false
	}
	return c.entries[0].position, true
}

// Latest returns the position of the last, or 0.
func (c *Commits) Latest() uint64 {
	if len(c.entries) == 0 {
		return 0
	}
	return c.entries[len(c.entries)-1].position
}

// Cover drops those up to a position, but for some epochs'.
func (c *Commits) Cover(position uint64, except protocol.Epochs) {
	c.oldest, c.scanned = c.oldest[:0], 0
	c.seconds = slices.DeleteFunc(c.seconds, func(end uint64) bool { return end <= position })
	c.entries = slices.DeleteFunc(c.entries, func(e commit) bool { return e.position <= position && (except == "" || !except.Has(e.id.Epoch)) })
	if len(c.entries) == 0 && cap(c.entries) > keptRoom {
		c.entries = nil
	}
}

// Uncovered returns those that such a Cover would leave.
func (c *Commits) Uncovered(position uint64, except protocol.Epochs) *Commits {
	rest := &Commits{entries: slices.Clone(c.entries)}
	rest.Cover(position, except)
	return rest
}

// Age is called once a second.
func (c *Commits) Age() {
	if latest := c.Latest(); latest > 0 && !slices.Contains(c.seconds, latest) {
		c.seconds = append(c.seconds[len(c.seconds)/fullSeconds:], latest)
	}
}

// IsOverdue reports whether the list grows, and no mark covers it.
func (c *Commits) IsOverdue() bool { return len(c.seconds) >= overdueSeconds }

// IsFull reports whether the service must be given no more work until one does.
func (c *Commits) IsFull() bool { return len(c.seconds) >= fullSeconds && len(c.entries) > shortList }

// In the log, and between groups, a change of a service's commits is a [protocol.Request]. Its body has ids to add, its
// tag a position that is covered, and its client the exceptions. An earlier release passes over that, so the log's format stays as it was.

// CoverRecord is the record of a [Commits.Cover].
func CoverRecord(service string, position uint64, except protocol.Epochs) protocol.Request {
	return protocol.Request{Service: service, Tag: position, Client: string(except)}
}

// ShownRecord adds a part that the service has shown.
func ShownRecord(part protocol.Part) protocol.Request {
	id := part.ID.Bytes()
	return protocol.Request{Service: part.Service, Client: shownBy, Body: id[:]}
}

const shownBy = "s"

// Parts appends them to one list if they have only been shown, and to another if not.
func (c *Commits) Parts(service string, voted, shown []protocol.Part) (_, _ []protocol.Part) {
	for _, e := range c.entries {
		if part := (protocol.Part{ID: e.id, Service: service}); e.shown() {
			shown = append(shown, part)
		} else {
			voted = append(voted, part)
		}
	}
	return voted, shown
}

// NoteVoter says whose [protocol.UnlistedVote] the part is that has just been shown, or 0. That is not saved.
func (c *Commits) NoteVoter(writer protocol.SeriesID) {
	c.entries[len(c.entries)-1].shownBy = max(writer, anyWriter)
}

// OthersParts appends those that have had a vote, unless one writer is known to have cast it.
func (c *Commits) OthersParts(service string, writer protocol.SeriesID, parts []protocol.Part) []protocol.Part {
	own := map[protocol.ID]bool{} // that await their commits, which come soon after
	for i := range c.entries {
		switch e := &c.entries[i]; {
		case e.shownBy == writer:
			own[e.id] = true
		case e.shown():
		case own[e.id]:
			delete(own, e.id)
		default:
			parts = append(parts, protocol.Part{ID: e.id, Service: service})
		}
	}
	return parts
}

// Apply takes a record that has the given index.
func (c *Commits) Apply(record protocol.Request, index uint64) {
	if record.Tag > 0 {
		c.Cover(record.Tag, protocol.Epochs(record.Client))
	}
	for rest := record.Body; len(rest) >= protocol.IDBytes; rest = rest[protocol.IDBytes:] {
		c.Add(protocol.IDFromBytes([protocol.IDBytes]byte(rest)), index)
		if record.Client == shownBy {
			c.entries[len(c.entries)-1].shownBy = anyWriter
		}
	}
}

// CommitsIn returns those that a record adds, all at position 0.
func CommitsIn(record protocol.Request) *Commits {
	c := new(Commits)
	c.Apply(record, 0)
	return c
}

// Select returns those up to a position that are wanted.
func (c *Commits) Select(position uint64, wanted func(protocol.ID) bool) *Commits {
	some := new(Commits)
	for i := range c.upTo(position) {
		if e := &c.entries[i]; wanted(e.id) {
			some.entries = append(some.entries, *e)
		}
	}
	return some
}

// Of returns those of an epoch that lie after one position, and up to another.
func (c *Commits) Of(epoch protocol.Epoch, after, position uint64) *Commits {
	later := Commits{entries: c.entries[c.upTo(after):]}
	return later.Select(position, func(id protocol.ID) bool { return id.Epoch == epoch })
}

// upTo counts the entries up to a position.
func (c *Commits) upTo(position uint64) int {
	return sort.Search(len(c.entries), func(i int) bool { return c.entries[i].position > position })
}

// HasAnyOf reports whether one up to a position is in an epoch.
func (c *Commits) HasAnyOf(epoch protocol.Epoch, position uint64) bool {
	for i := c.upTo(position) - 1; i >= 0; i-- { // a caller's position is that of the epoch's last commit
		if c.entries[i].id.Epoch == epoch {
			return true
		}
	}
	return false
}

// Without returns those that another list lacks, each once. The other may be far longer.
func (c *Commits) Without(other *Commits) *Commits {
	if len(c.entries) == 0 {
		return c
	}
	lacked, epochs := make(map[protocol.ID]bool, len(c.entries)), map[protocol.Epoch]bool{}
	for id := range c.All() {
		lacked[id], epochs[id.Epoch] = true, true
	}
	wanted := false
	for i := range other.entries {
		id := &other.entries[i].id
		if i == 0 || id.Epoch != other.entries[i-1].id.Epoch {
			wanted = epochs[id.Epoch]
		}
		if wanted {
			delete(lacked, *id)
		}
	}
	return c.Select(c.Latest(), func(id protocol.ID) (first bool) {
		first, lacked[id] = lacked[id], false
		return first
	})
}

// Records returns them all, for another acceptor.
func (c *Commits) Records(service string) (records []protocol.Request) {
	for _, by := range []string{"", shownBy} {
		var ids []byte
		for i := range c.entries {
			if e := &c.entries[i]; e.shown() == (by == shownBy) {
				if ids == nil {
					ids = make([]byte, 0, (len(c.entries)-i)*protocol.IDBytes)
				}
				id := e.id.Bytes()
				ids = append(ids, id[:]...)
			}
		}
		for body := range slices.Chunk(ids, commitsPerRecord*protocol.IDBytes) {
			records = append(records, protocol.Request{Service: service, Client: by, Body: body})
		}
	}
	return records
}

// CopyForward writes again those whose records are about to be trimmed. A service that is at work has none, since its marks
// cover a commit long before that one's epoch closes. write returns the index of a record.
func (c *Commits) CopyForward(service string, keepFrom uint64, write func(protocol.Request) uint64) {
	var old Commits
	for _, e := range c.entries {
		if e.logged < keepFrom {
			old.entries = append(old.entries, e)
		}
	}
	var indexes []uint64
	for _, record := range old.Records(service) {
		indexes = append(indexes, write(record))
	}
	if len(indexes) == 0 {
		return
	}
	for i := range c.entries {
		if e := &c.entries[i]; e.logged < keepFrom {
			e.logged = indexes[0]
		}
	}
	write(CoverRecord(service, keepFrom-1, "")) // or a replay before the trim would find each twice
}
