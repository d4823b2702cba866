// Safety: a mistake in this file can give a wrong answer.

package lost

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/protocol"
)

// This file reads a service's commits from the acceptors. Each has the rosters of only those that it accepted, and the clients
// and keys of only those that it coordinated, so all are asked.

// A catalog is the epochs that exist at one moment. A store that was admitted before then can lack a part only in those.
type catalog struct {
	sources    []admin.Answer[admin.Epochs]
	series     []series
	retention  time.Duration
	beganEmpty map[protocol.GroupID]bool
}

// A series is what the acceptors in reach know of one.
type series struct {
	ID         protocol.SeriesID
	bound      uint32 // no commit is in this epoch or a later one
	expired    uint32
	lost       bool
	dropped    protocol.Ranges
	namedBelow uint32 // see [admin.Series]
}

// mergeSeries takes each acceptor's view of one. Only the acceptor that is minting in it knows how far it has got. Without that
// one's word the bound is the series' reach, which a majority saves before any id is minted below it.
func mergeSeries(views map[protocol.AcceptorID]admin.Series) (s series) {
	var used, reach uint32
	sure := false
	for from, v := range views {
		if v.Named && v.NamedBelow == 0 { // an earlier release does not say where
			v.NamedBelow = math.MaxUint32
		}
		sure = sure || v.Minting || v.Reach == 0 && from == v.ID.OpeningAcceptor()
		used, reach = max(used, v.Used), max(reach, v.Reach)
		s = series{ID: v.ID, expired: max(s.expired, v.Expired), lost: s.lost || v.Lost, dropped: s.dropped.Plus(v.Dropped), namedBelow: max(s.namedBelow, v.NamedBelow)}
	}
	if s.bound = used; !sure {
		s.bound = max(used, reach)
	}
	return s
}

// hasDecidedNothing reports whether a group has yet to be activated, as far as anybody has heard. It is asked of those that are
// silent, so all the others have answered with a majority, which would have heard.
func (o *Operator) hasDecidedNothing(layout protocol.Layout, id protocol.GroupID) bool {
	g, known := layout.Group(id)
	inService := slices.ContainsFunc(layout.Groups, func(g protocol.Group) bool { return g.Stage != protocol.Joining && g.Stage != protocol.Retired })
	return inService && (!known || g.Stage == protocol.Joining && !o.admin.HasHeard(pki.Activating(uint16(id), g.Token)))
}

func (o *Operator) readCatalog(ctx context.Context, store string) (c catalog, err error) {
	answers, layout := o.admin.Epochs(ctx, store), o.admin.Layout()
	for _, a := range answers {
		g, _ := layout.Group(a.Group())
		joined := admin.Count(answers, a.Group(), func(e *admin.Epochs) bool { return e.Joined })
		if g.Stage != protocol.Retired && joined < o.admin.Majority(a.Group()) && !o.hasDecidedNothing(layout, a.Group()) {
			return c, fmt.Errorf("no majority of group %d can list its epochs: start or upgrade its acceptors (%s)", a.Group(), cmp.Or(a.Error, "see `keelwright status`"))
		}
	}
	all := map[protocol.SeriesID]map[protocol.AcceptorID]admin.Series{}
	c.beganEmpty = map[protocol.GroupID]bool{}
	for _, a := range answers {
		if a.View == nil {
			continue
		}
		c.sources, c.retention = append(c.sources, a), min(cmp.Or(c.retention, a.View.Retention), a.View.Retention)
		if a.View.BeganEmpty && a.View.Joined {
			c.beganEmpty[a.Group()] = true
		}
		for _, s := range a.View.Series {
			if all[s.ID] == nil {
				all[s.ID] = map[protocol.AcceptorID]admin.Series{}
			}
			all[s.ID][protocol.AcceptorID(a.Acceptor)] = s
		}
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		c.series = append(c.series, mergeSeries(all[id]))
	}
	c.noteRetiredGroups(layout)
	return c, nil
}

// noteRetiredGroups is for the groups that can no longer say whether they began empty. Their successors have their series, whose
// ids carry the founding; see [protocol.Era].
func (c *catalog) noteRetiredGroups(layout protocol.Layout) {
	for _, g := range layout.Groups {
		formatted := protocol.Era{Replacements: g.Replacements()}
		own := slices.DeleteFunc(slices.Clone(c.series), func(s series) bool { return s.ID.Group() != g.ID })
		if g.Stage == protocol.Retired && (len(own) == 0 || slices.ContainsFunc(own, func(s series) bool { return !formatted.Includes(s.ID) })) {
			c.beganEmpty[g.ID] = true
		}
	}
}

// An epoch is all that the acceptors in reach know of a service's commits in one.
type epoch struct {
	begun, closed time.Time // zero if none knows
	commits       []admin.Commit
	unknown       int // commits in which the service may have had a part
}

// readEpochs returns the closed ones among [admin.EpochsPerRequest] epochs. An acceptor that fails is not asked again.
// A patient search leaves out an epoch that has yet to close at some acceptor, which may know more of it than the others.
func (o *Operator) readEpochs(ctx context.Context, c *catalog, store string, from protocol.Epoch, patient bool) map[uint32]epoch {
	views, answered := map[uint32][]admin.EpochCommits{}, 0
	owner := o.admin.Layout().Successor(from.Series.Group(), protocol.Retired)
	c.sources = slices.DeleteFunc(c.sources, func(a admin.Answer[admin.Epochs]) bool {
		if a.Group() != from.Series.Group() && a.Group() != owner {
			return false
		}
		commits, err := o.admin.Commits(ctx, a, store, from)
		if err == nil {
			answered++
		}
		for _, e := range commits.Epochs {
			views[e.Number] = append(views[e.Number], e)
		}
		return err != nil
	})
	epochs := map[uint32]epoch{}
	for n, all := range views {
		if len(all) == answered || !patient {
			epochs[n] = merge(all)
		}
	}
	return epochs
}

func merge(views []admin.EpochCommits) (e epoch) {
	unknown, index := slices.Clone(views[0].Unknown), map[keelwright.ID]int{}
	for _, v := range views {
		e.begun, e.closed = earlier(e.begun, v.Begun), earlier(e.closed, v.Closed)
		unknown = unknown[:min(len(unknown), len(v.Unknown))]
		for i := range unknown {
			unknown[i] &= v.Unknown[i]
		}
		for _, commit := range v.Commits {
			if i, seen := index[commit.ID]; !seen {
				index[commit.ID], e.commits = len(e.commits), append(e.commits, commit)
			} else if commit.Client != "" {
				e.commits[i] = commit
			}
		}
	}
	for _, b := range unknown {
		e.unknown += bits.OnesCount8(b)
	}
	return e
}

// earlier passes over a time that is not known.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
