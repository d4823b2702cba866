// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"maps"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/retention"
)

// We can show a store every vote of prepared that we have counted or accepted: either by itself, or by a mark that covers it.
// See [identity.Commits].

const (
	partsPerMessage = 1 << 10
	listedPartCost  = 4 // see markRate
)

// commitLists is that side of the binder.
type commitLists struct {
	commits map[string]*identity.Commits
	words   map[string]*word // only in memory

	led         [protocol.MaxMembers]protocol.Position // each member's incarnation, and the last commit that we took from it
	unknownUpTo uint64                                 // the last that came from an earlier incarnation
}

func (bd *binder) commitsOf(service string) *identity.Commits {
	c := bd.commits[service]
	if c == nil {
		c = new(identity.Commits)
		bd.commits[service] = c
	}
	return c
}

// noteAccepted takes a proposal that we are about to accept, now or from the log. One that we have accepted before is
// no news, and an operator may have given it up since.
func (bd *binder) noteAccepted(e *epoch, m protocol.Phase2a) {
	if m.Votes.Outcome() == protocol.Committed && (m.Ballot.IsZero() || !e.HasAcceptedCommit(m.ID.Digest)) {
		e.listedUpTo = bd.log.written
		for _, name := range m.Votes.Services {
			if m.Ballot.IsZero() || !bd.isGivenUp(name, m.ID.Epoch) {
				bd.commitsOf(name).Add(m.ID, bd.log.written)
			}
		}
	}
}

// A word is an operator's, which gives up a service's earlier transactions. If we missed one's commit, a recovery may bring it
// to us long afterwards, and the store must not need a second word for that.
type word struct {
	heardAt protocol.Time
	earlier retention.Floors // the epochs that had begun by then
}

// wordLag allows for our having just connected, and heard of the word before the series.
const wordLag = 4 * gossipInterval

func (bd *binder) giveUp(service string) {
	if bd.words == nil {
		bd.words = map[string]*word{}
	}
	bd.cover(service, bd.log.written)
	bd.words[service] = &word{heardAt: bd.now}
	bd.dateWords()
}

func (bd *binder) dateWords() {
	for _, w := range bd.words {
		if bd.now <= w.heardAt+wordLag {
			for _, s := range bd.underWay.ledger.live {
				w.earlier.Raise(protocol.Epoch{Series: s.ID, Number: s.Current + 1})
			}
		}
	}
}

func (bd *binder) isGivenUp(service string, e protocol.Epoch) bool {
	w := bd.words[service]
	return w != nil && e.Number < w.earlier.Of(e.Series)
}

// noteLeader follows the acceptance of a member's proposal.
func (bd *binder) noteLeader(from protocol.Member) {
	led, incarnation := &bd.led[from], bd.peers.members[from].Incarnation
	if led.Incarnation != incarnation {
		bd.unknownUpTo = max(bd.unknownUpTo, led.Index)
	}
	*led = protocol.Position{Incarnation: incarnation, Index: bd.log.written}
}

func (bd *binder) applyCommits(record protocol.Request) {
	bd.commitsOf(record.Service).Apply(record, bd.log.written)
	for id := range identity.CommitsIn(record).All() {
		if e := bd.underWay.ledger.epoch(id.Epoch); e != nil {
			e.listedUpTo = bd.log.written
		}
	}
}

func (bd *binder) writeCommits(record protocol.Request) {
	bd.log.append(record)
	bd.applyCommits(record)
}

// cover comes after the record of the mark or the generation that allows it, so no crash leaves us with neither.
func (bd *binder) cover(service string, position uint64) {
	if oldest, any := bd.commitsOf(service).Oldest(); any && oldest <= position {
		bd.writeCommits(identity.CoverRecord(service, position))
	}
}

func (bd *binder) boundCommits() {
	for _, name := range slices.Sorted(maps.Keys(bd.commits)) {
		bd.cover(name, bd.commits[name].Excess())
	}
}

// copyCommitsForward ends a checkpoint.
func (bd *binder) copyCommitsForward(keepFrom uint64) {
	for _, name := range slices.Sorted(maps.Keys(bd.commits)) {
		if _, bound := bd.bindings[name]; !bound {
			delete(bd.commits, name)
			continue
		}
		bd.commits[name].CopyForward(name, keepFrom, func(record protocol.Request) uint64 {
			bd.log.append(record)
			return bd.log.written
		})
	}
}

// listCommits follows a post, whose verdicts have been taken in. So no vote of a process that it supersedes is counted later.
func (bd *binder) listCommits(s *session) {
	if s.post.Check <= s.listed {
		return
	}
	s.listed = s.post.Check
	var shown []protocol.Part
	parts := bd.votesInHand(s.Services)
	for _, name := range s.Services {
		parts, shown = bd.commitsOf(name).Parts(name, parts, shown)
	}
	total := len(parts) + len(shown)
	s.account.marks.Spend(bd.now, markRate, moveCost+listedPartCost*total)
	m := protocol.Commits{Check: s.listed, Board: s.board.Version, By: bd.disk.Incarnation(), Position: bd.log.written, Total: uint32(total)}
	if total == 0 {
		bd.answer(s, m)
	}
	for m.Parts = range slices.Chunk(parts, partsPerMessage) {
		bd.answer(s, m)
	}
	m.Shown = true
	for m.Parts = range slices.Chunk(shown, partsPerMessage) {
		bd.answer(s, m)
	}
}

// votesInHand returns the parts of some services whose votes of prepared we have counted, in transactions that are undecided.
// Those on the direct path are forgotten instead; see [gatherer.forgetVotesOf].
func (bd *binder) votesInHand(services []string) (parts []protocol.Part) {
	for _, c := range bd.underWay.Scheduled() {
		for i, name := range c.Services() {
			if c.Prepared()&(1<<i) != 0 && slices.Contains(services, name) {
				parts = append(parts, protocol.Part{ID: c.id, Service: name})
			}
		}
	}
	return parts
}

// remind asks one replica of each of a session's services to cover its commits, and lowers the floors that the session is
// about to be sent, since a store that has a floor can no longer say that it lacks a part below it.
func (bd *binder) remind(s *session, floors retention.Floors) {
	first, asked, unknownUpTo := bd.log.written, false, bd.unknownUpTo
	for _, name := range s.Services {
		commits := bd.commitsOf(name)
		oldest, any := commits.Oldest()
		if _, bound := bd.bindings[name]; !any || !bound {
			continue
		}
		if bd.peers.services[name].route(bd.now, protocol.ID{}) == s && s.taken > 0 {
			if s.post.Check == 0 { // an earlier release, whose marks rise unasked
				bd.cover(name, bd.log.written)
				continue
			}
			asked = true
		}
		first, unknownUpTo = min(first, oldest), max(unknownUpTo, commits.Inherited)
		for id := range commits.All() {
			floors.Withhold(id.Epoch)
		}
	}
	if !asked {
		return
	}
	m := protocol.Cover{Position: bd.log.written}
	for _, led := range append(bd.led[:], protocol.Position{Index: unknownUpTo}) {
		if led.Index >= first {
			m.Leaders = append(m.Leaders, led.Incarnation)
		}
	}
	bd.net.Send(s.peer, m)
}

// bequeath gives the whole record to a member of our successor, or to one of our own with a new disk. Counts are not passed on
// otherwise, and commits only by [binder.passOn].
func (bd *binder) bequeath(to *session) {
	if to.bequeathed {
		return
	}
	to.bequeathed = true
	bd.tellMarks(to, bd.allMarks())
	for _, name := range slices.Sorted(maps.Keys(bd.commits)) {
		bd.tellCommits(to, name, bd.commits[name])
	}
}

func (bd *binder) tellCommits(to *session, service string, commits *identity.Commits) {
	for _, record := range commits.Records(service) {
		record.Tag = bd.bindings[service].Generation // which has no other place in the message
		bd.net.Send(to.peer, record)
	}
}

// passOn gives the other members the commits of a closing epoch that no mark covers. The closing can choose a commit that
// we alone have accepted, and its list does not say whose that is. A service that cannot reach us must still be shown it,
// and be given no floor above it. A service that is at work and in reach has none, since its marks have long covered them.
func (bd *binder) passOn(e *epoch) {
	var names []string
	for name, commits := range bd.commits {
		if oldest, any := commits.Oldest(); any && oldest <= e.listedUpTo {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		if _, bound := bd.bindings[name]; !bound {
			continue
		}
		commits := bd.commits[name].Select(e.listedUpTo, func(id protocol.ID) bool { return id.Epoch == e.name })
		for _, m := range bd.peers.members {
			if m.session != nil {
				bd.tellCommits(m.session, name, commits)
			}
		}
	}
}

func (bd *binder) inherit(record protocol.Request) {
	if record.Tag >= bd.bindings[record.Service].Generation {
		isNews := func(id protocol.ID) bool { return bd.notePassedOn(protocol.Part{ID: id, Service: record.Service}) }
		for _, news := range identity.CommitsIn(record).Select(0, isNews).Records(record.Service) {
			bd.writeCommits(news)
			bd.commitsOf(record.Service).Inherited = bd.log.written
		}
	}
}

// notePassedOn reports whether a commit is news, as far as an open epoch shows. Otherwise each round of a closing would
// multiply the lists.
func (bd *binder) notePassedOn(part protocol.Part) bool {
	e := bd.underWay.ledger.epoch(part.ID.Epoch)
	switch {
	case e == nil:
		return true
	case e.HasAcceptedCommit(part.ID.Digest) || e.passedOn[part]:
		return false
	case e.passedOn == nil:
		e.passedOn = map[protocol.Part]bool{}
	}
	e.passedOn[part] = true
	return true
}
