// Safety: a mistake in this file can give a wrong answer.

package participant

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Marker keeps marks in a participant's store; see [protocol.StoreMark].
type Marker interface {
	// Mark starts a job that raises some floors and syncs, and then finds out whether the store has reached
	// some others. It reports to [Participant.Marked].
	Mark(raise, seek []protocol.Epoch)
	// Random returns a number that no other process draws.
	Random() uint64
	// Found is told when the participant has found out something about its store.
	Found(f Finding, generation uint64)
}

// A Finding is what the marks have shown of a store.
type Finding uint8

// The findings.
const (
	Behind   Finding = iota + 1 // it lacks what was written before, and waits for the store that has that
	Restored                    // no such store has come, so it is served in that one's place
	Copy                        // it is a copy. The participant takes no further work, and should be stopped
	Forked                      // it and another have both been served. The acceptors are being told
)

// sharing is a participant's side of [protocol.StoreMark].
type sharing struct {
	Marker
	own    protocol.StoreMark // as far as it is durable
	post   protocol.Post      // the latest that was sent
	since  uint32             // the version of the first post with our present state
	boards map[protocol.AcceptorID]protocol.Board
	others map[protocol.SeriesID]*writer

	vouched  bool              // for, under our present mark
	admitted bool              // to work, under our present mark
	veteran  bool              // or under any
	fork     protocol.SeriesID // see [protocol.Post]
	found    Finding           // the latest
	aloneAt  protocol.Time     // when we stop waiting for a verdict, or for a store that is further on

	changed bool // there is something new to judge
	worked  bool // since our mark was last raised
	raiseAt protocol.Time

	busy    bool
	raising bool
	seeking []protocol.Epoch
	retryAt protocol.Time

	read    bool               // a job has ended since we last judged, and since we last had a verdict
	judged  protocol.StoreMark // that verdict's state and judge
	wroteAt protocol.Time      // when the last write of our mark began
	writing time.Duration      // and how long it took
}

// A writer is what we know of another process's mark.
type writer struct {
	protocol.StoreMark                    // as the boards have it
	sought             uint32             // the count that we last looked for
	latest             uint32             // the highest count that we have heard of
	roseAt             protocol.Time      // and when
	misses             int                // how many counts in a row we have not found
	shared             bool               // it has been shown to write to our store
	verdict            protocol.MarkState // what we have posted of it
}

func (w *writer) lacked() bool { return w.misses > 0 }

// A process that hears that it is foreign raises its mark to turnedAway, and only then is its store a known copy.
// One that had died by then may have been on the right store, and judged by a backup that was restored too soon.
const turnedAway = 2

// telling is the floor that says something of our store.
func (w *writer) telling() protocol.Epoch {
	if w.State == protocol.Foreign {
		return protocol.Epoch{Series: w.Writer, Number: turnedAway}
	}
	return w.Floor()
}

func (w *writer) setAside() {
	if w.verdict = protocol.Superseded; w.lacked() {
		w.verdict = protocol.Lost
	}
}

// RequireMarks follows [Participant.RequireClaim]. The participant then also does no work until it has shown
// that its store is no copy.
func (p *Participant) RequireMarks(m Marker) {
	p.sharing = &sharing{Marker: m, boards: map[protocol.AcceptorID]protocol.Board{}, others: map[protocol.SeriesID]*writer{}}
	p.sharing.begin()
}

// begin draws a new mark, which has yet to be written.
func (s *sharing) begin() {
	s.own, s.since = protocol.StoreMark{Writer: protocol.MarkSeries(s.Random())}, s.post.Version+1
	s.aloneAt, s.changed, s.vouched, s.admitted = protocol.Never, true, false, false
}

func (p *Participant) tell(f Finding) {
	if s := p.sharing; s.found != f {
		s.found = f
		s.Found(f, p.claim.Generation)
	}
}

// noteWork says that the store's data have changed, or may have.
func (p *Participant) noteWork() {
	if p.sharing != nil {
		p.sharing.worked = true
	}
}

// noteContact follows a change in which acceptors can be heard.
func (p *Participant) noteContact() {
	if p.sharing != nil {
		p.sharing.changed = true
	}
}

func (p *Participant) repeatPost(peer protocol.Peer, who protocol.Identity) {
	if s := p.sharing; s != nil && s.post.Version > 0 && who.Role == protocol.RoleAcceptor {
		delete(s.boards, who.Group.Acceptor(who.Member))
		p.Net.Send(peer, s.post)
	}
}

func (p *Participant) onBoard(from protocol.AcceptorID, m protocol.Board) {
	if s := p.sharing; s != nil && m.Version > s.boards[from].Version {
		s.boards[from], s.changed = m, true
	}
}

// Marked takes the result of [Marker.Mark]: for each floor that was sought, whether the store has reached it.
func (p *Participant) Marked(now protocol.Time, reached []bool, ok bool) {
	s := p.sharing
	p.Now, s.busy, s.changed = now, false, true
	if !ok {
		s.retryAt, s.worked, p.jobFailed = now+finishInterval, s.worked || s.raising, true
		return
	}
	if s.read = true; s.raising {
		s.own.Count++
		s.writing = now - s.wroteAt
	}
	for i, floor := range s.seeking {
		w := s.others[floor.Series]
		if w.sought, w.misses = floor.Number, w.misses+1; reached[i] {
			w.misses, w.shared = 0, true
		}
	}
}

// share does whatever the marks call for, and returns when it next has something to do.
func (p *Participant) share() protocol.Time {
	s := p.sharing
	if s == nil || !p.claim.Confirmed || p.claim.refused {
		return protocol.Never
	}
	if s.post.Version > 0 && s.post.Failing != p.failing() {
		post := s.post
		post.Failing = p.failing()
		p.sendPost(post)
	}
	if !s.busy && p.Now >= s.due() {
		s.changed = false
		p.readMarks()
	}
	if s.busy {
		return protocol.Never
	}
	return s.due()
}

func (s *sharing) due() protocol.Time {
	due := protocol.Never
	switch {
	case s.changed:
		due = 0
	case s.own.State == protocol.Asking:
		due = s.aloneAt
	case s.own.State == protocol.Serving && s.worked:
		due = s.raiseAt
	}
	return max(due, s.retryAt)
}

// readMarks judges the boards, once it has looked in the store for every mark that matters.
func (p *Participant) readMarks() {
	s := p.sharing
	others, own, heard := p.mergeBoards()
	if own.State > protocol.Serving {
		s.begin()
	}
	// A voucher's earlier counts may be from before our store was copied.
	if own.State != s.judged.State || own.Judge != s.judged.Judge {
		s.judged, s.read = own, false
	}
	if s.own.Count > 0 && !s.admitted && !heard {
		p.postMarks(others)
		if s.aloneAt = protocol.Never; s.worked {
			s.raiseAt = p.Now + markInterval
		}
		return
	}
	serving := s.own.State == protocol.Serving
	urgent := s.own.Count == 0 || own.State == protocol.Foreign && !serving && s.own.Count < turnedAway
	s.raising, s.seeking = urgent || serving && s.worked && p.Now >= s.raiseAt, nil
	// Each follows the marks of the next few, in a ring. If they are not all on one store, some neighbours are not.
	// Those between may be idle or unable to read, so it also follows the next few that are at work.
	next, _ := slices.BinarySearchFunc(others, s.own.Writer, func(w *writer, own protocol.SeriesID) int { return cmp.Compare(w.Writer, own) })
	passed, passedAtWork := 0, 0
	for _, w := range slices.Concat(others[next:], others[:next]) {
		if w.Count > w.latest {
			w.latest, w.roseAt = w.Count, p.Now
		}
		rising := w.State == protocol.Serving && w.Live && w.sought > 0
		if rising && !w.lacked() && serving {
			atWork := p.Now < w.roseAt+2*markInterval
			if passed++; atWork {
				passedAtWork++
			}
			if passed > maxFollowed && (!atWork || passedAtWork > maxFollowed) {
				continue
			}
		}
		// A verdict comes after a write, so a primary that has been replaced, and can only be read, gives none.
		asks := w.State == protocol.Asking && w.Live && (s.admitted || !serving && w.Writer < s.own.Writer)
		matters := w.State == protocol.Serving || !serving && (w.State == protocol.Foreign || w.State == protocol.Lost)
		if w.sought != w.telling().Number && s.own.Count > 0 && (asks || matters) {
			s.raising, s.seeking = s.raising || asks && serving, append(s.seeking, w.telling())
			urgent = urgent || !rising && !s.admitted
		}
	}
	// Marks may rise faster than the store can be read, so we judge between two jobs, as if the news had been a little late.
	// Nor do they hold up one that has posted that it serves, and is being sent work.
	s.changed = s.raising || len(s.seeking) > 0
	if urgent || s.changed && !s.read && (s.admitted || !serving) {
		p.postMarks(others)
		p.mark()
		return
	}
	if s.fork, s.read = 0, false; serving && !s.admitted {
		p.judgeRivals(others)
	} else if serving {
		p.judgeOthers(others)
	} else {
		p.judgeOwn(others, own)
	}
	if p.postMarks(others); s.fork != 0 {
		p.tell(Forked)
	}
	p.resume()
}

func (p *Participant) mark() {
	s := p.sharing
	var raise []protocol.Epoch
	if s.raising {
		raise = append(raise, protocol.Epoch{Series: s.own.Writer, Number: s.own.Count + 1})
		s.worked, s.wroteAt, s.raiseAt = false, p.Now, p.Now+markInterval
	}
	if s.own.Count == 0 {
		raise = append(raise, protocol.ServedMark(p.Cluster, slices.Min(p.Services)))
	}
	s.busy = true
	s.Mark(raise, s.seeking)
}

// mergeBoards returns the other writers in a reproducible order, our own mark as the boards have it,
// and whether a majority of some group has saved the state that we posted.
func (p *Participant) mergeBoards() (others []*writer, own protocol.StoreMark, heard bool) {
	s, known, saved := p.sharing, p.sharing.others, map[protocol.GroupID]int{}
	s.others = map[protocol.SeriesID]*writer{}
	for _, from := range p.Online {
		board := s.boards[from]
		if board.Post >= s.since {
			saved[from.Group()]++
			heard = heard || saved[from.Group()] > p.Size/2
		}
		for _, m := range board.Marks {
			m.Live = m.Live && !p.ContactOf(from).Suspect()
			switch w := s.others[m.Writer]; {
			case m.Writer == s.own.Writer:
				own = own.Merge(m)
			case w != nil:
				w.StoreMark, w.Live = w.Merge(m), w.Live || m.Live
			default:
				w = cmp.Or(known[m.Writer], new(writer))
				w.StoreMark, s.others[m.Writer], others = m, w, append(others, w)
			}
		}
	}
	slices.SortFunc(others, func(a, b *writer) int { return cmp.Compare(a.Writer, b.Writer) })
	return others, own, heard
}

// judgeOwn decides whether a process that is asking may serve.
func (p *Participant) judgeOwn(others []*writer, own protocol.StoreMark) {
	s := p.sharing
	var live, lackedLive, stranger protocol.SeriesID // one serving writer of each kind
	var behind, wasCopy, wasServed, queued, mutual bool
	for _, w := range others {
		current := w.Generation >= p.claim.Generation // an operator's word sets aside all that came before it
		switch {
		case w.State == protocol.Asking: // so that few of those who start together try to take over
			queued = queued || w.Live && w.Writer < s.own.Writer && !w.lacked()
		case w.State == protocol.Foreign:
			wasCopy = wasCopy || current && !w.lacked()
		case w.State == protocol.Lost:
			wasServed = wasServed || current && !w.lacked()
		case w.State == protocol.Serving:
			if mutual = mutual || w.Writer == own.Judge && !w.lacked(); w.Live {
				live = w.Writer
			}
			if w.lacked() {
				if behind = behind || current; w.Live {
					lackedLive = w.Writer
				}
				if !w.shared {
					stranger = w.Writer
				}
			}
		}
	}
	if s.aloneAt == protocol.Never || lackedLive != 0 {
		if s.aloneAt = p.Now + aloneWait; live != 0 { // its verdict may take two writes, as slow as ours
			s.aloneAt += min(2*s.writing, aloneWait)
		}
	}
	waited := p.Now >= s.aloneAt
	switch {
	case own.State == protocol.Vouched && mutual: // the voucher may be the copy, made just after we wrote our mark
		s.vouched = true
		for _, w := range others {
			// What we lack of theirs, they have lost too. And if we were once taken for a copy, that was wrong.
			if w.shared = w.shared || w.State == protocol.Serving; w.State == protocol.Foreign && !w.lacked() {
				w.verdict = protocol.Vouched
			}
		}
	case s.veteran && stranger != 0:
		s.fork = stranger
	case own.State == protocol.Foreign && (s.veteran || wasServed):
		s.fork = s.own.Writer
	case own.State == protocol.Foreign, wasCopy && live == 0:
		p.claim.refused = true
		p.tell(Copy)
		return
	case lackedLive != 0, behind && !waited:
		p.tell(Behind)
		return
	case live != 0 && wasCopy, (live != 0 || queued) && !waited:
		if waited {
			s.aloneAt = p.Now + aloneWait
		}
		return
	default:
		if behind {
			p.tell(Restored)
		}
		for _, w := range others {
			if w.State == protocol.Serving {
				w.setAside()
			}
		}
	}
	if s.fork != 0 {
		s.aloneAt = protocol.Never
		return
	}
	s.own.State, s.since = protocol.Serving, s.post.Version+1
}

// judgeRivals is the second look at the boards, for anybody who has begun to serve since the first, or is about to. To have
// such a mark is not enough without a verdict, since our store may have been copied just after it was written.
func (p *Participant) judgeRivals(others []*writer) {
	s := p.sharing
	for _, w := range others {
		switch {
		case w.State != protocol.Serving && (w.State != protocol.Vouched || s.vouched), s.vouched && w.shared:
		case w.Live && w.verdict < protocol.Superseded:
			s.begin()
			return
		case w.verdict < protocol.Superseded:
			w.setAside()
			s.since = s.post.Version + 1
		}
	}
	if s.since <= s.post.Version {
		s.admitted, s.veteran, s.changed = true, true, true
	}
}

// judgeOthers answers those who ask, and makes sure that all who serve write to our store.
func (p *Participant) judgeOthers(others []*writer) {
	s := p.sharing
	for _, w := range others {
		switch {
		case w.State == protocol.Asking && w.sought == w.Count:
			if w.verdict = protocol.Vouched; w.lacked() {
				w.verdict = protocol.Foreign
			}
		case w.State != protocol.Serving || !w.lacked() || w.verdict == protocol.Lost:
		case !w.Live:
			w.verdict = protocol.Lost
		case !w.shared || w.misses > 1: // one miss may be a write that our common database has lost
			s.fork = w.Writer
		}
	}
}

// postMarks tells the acceptors of any change.
func (p *Participant) postMarks(others []*writer) {
	s := p.sharing
	post := protocol.Post{Own: s.own, Fork: s.fork, Failing: p.failing()}
	for _, w := range others {
		if w.verdict != protocol.Asking {
			post.Others = append(post.Others, protocol.StoreMark{Writer: w.Writer, State: w.verdict})
		}
	}
	if s.own.Count > 0 && (s.since > s.post.Version || post.Own != s.post.Own || post.Fork != s.post.Fork || !slices.Equal(post.Others, s.post.Others)) {
		p.sendPost(post)
	}
}

func (p *Participant) sendPost(post protocol.Post) {
	post.Version = p.sharing.post.Version + 1
	p.sharing.post = post
	for _, to := range p.Online {
		p.Send(to, post)
	}
}
