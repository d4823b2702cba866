package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// FirstEvenSeed is the first seed whose groups have four or six acceptors. From there every range of seeds comes again,
// with the same faults. One disk may be silently old, and in a group of six a second is empty at the same time.
const FirstEvenSeed = 10_000_000_000

func (g *group) even() bool { return quorum.Even(len(g.members)) }

// owedByEvenGroup is P4 for an even group. It takes a majority of disks that have not been emptied or damaged since the transaction began.
// No service may hold it up, whether that is away, restored or lying, unless the abort is presumed, or the
// services must stand in: two of that majority have restarted, and no other member can talk to it.
func (w *world) owedByEvenGroup(g *group, x wait) time.Duration {
	earliest, series := protocol.Never, x.t.ID.Epoch.Series
	abstains := func(a *acceptor) bool {
		if series.Group() != g.id {
			return a.bad // it may have yet to copy the list
		}
		switch {
		case a.soundIn(series):
			return w.emptyVolumes && w.incarnations[series][a.member] == 0 && w.stopsClock(waitsForAnEarlierLoss, g, x)
		case a.wholeFrom == 0 || a.bootedSince(a.wholeFrom, series):
			return w.stopsClock(waitsBesideAnOldDisk, g, x)
		}
		return a.lostAt >= x.t.mintedAt || w.stopsClock(waitsForAnEarlierLoss, g, x)
	}
	for _, members := range g.subsets(g.majority()) {
		if slices.ContainsFunc(members, abstains) {
			continue
		}
		since := w.togetherSince(members, x)
		if series.Group() == g.id && 2*w.unrestarted(members, series) < len(g.members) {
			since = max(since, w.helpedSince(g, members, x))
		}
		if w.needsEveryService(g, x) {
			since = max(since, w.servicesTalkingSince(x.t, members))
		}
		earliest = min(earliest, since)
	}
	return earliest
}

// togetherSince is since when some members have been able to talk to each other and to whoever waits.
func (w *world) togetherSince(members []*acceptor, x wait) time.Duration {
	since := w.anyTalkingToAll(x.waiters, members)
	for _, a := range members {
		since = max(since, w.talkingToAll(a.process, members))
	}
	return since
}

// helpedSince is since when a majority that cannot vouch for a series has had either the services or one more member.
func (w *world) helpedSince(g *group, members []*acceptor, x wait) time.Duration {
	since := w.unhinderedSince(g, members, x)
	if w.stopsClock(waitsAfterRestarts, g, x) {
		since = max(since, w.servicesTalkingSince(x.t, members))
	}
	for _, a := range g.members {
		if !slices.Contains(members, a) {
			since = min(since, w.togetherSince(append(slices.Clip(members), a), x))
		}
	}
	return since
}
