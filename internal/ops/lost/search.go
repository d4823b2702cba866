// Safety: a mistake in this file can give a wrong answer.

package lost

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
)

const (
	// closingWait is how long a search waits for the latest epochs to close, which usually takes 22 seconds.
	closingWait, closingPoll = 45 * time.Second, 500 * time.Millisecond

	// clockMargin allows for the clocks of a service and of the acceptors, and for the time between a vote and its commit.
	clockMargin = 2 * time.Minute
)

// A Gap is a time in which a store may have lost commits that are not listed.
type Gap struct {
	From   time.Time `json:"from,omitzero"` // zero if it has no known beginning
	To     time.Time `json:"to,omitzero"`   // or end
	Reason string    `json:"reason"`
}

// The reasons.
const (
	tooOld     = "the acceptors no longer keep those commits, and nothing shows that the copy is later"
	noRosters  = "no acceptor in reach knows which services took part in some commits, as after an upgrade, lost disks or a group's retirement"
	noTimes    = "no acceptor in reach knows the age of some commits, so the store may have lost them or only dropped their receipts"
	notClosed  = "some epochs have not closed, or no acceptor in reach has their lists: start every acceptor"
	neverClose = "some epochs were lost with a majority of the acceptors' disks"
	noPast     = "a group's disks were all empty at about that time, so it knows of no earlier commit, and nothing shows that the copy is later"
)

// A search asks a store about every commit of its service that the acceptors keep.
type search struct {
	*Operator
	store   string
	restore loss.Restore
	catalog catalog
	patient bool // this is not its last round

	lost      []loss.Part
	gaps      []Gap
	forgotten bool                           // some of the service's commits are too old to ask about
	had       []time.Time                    // when each epoch began in which the store has a commit
	oldest    map[protocol.GroupID]time.Time // a time by which each group had begun the oldest epoch that it keeps
}

func (s *search) run(ctx context.Context) (err error) {
	if s.catalog, err = s.readCatalog(ctx, s.store); err != nil {
		return err
	}
	s.oldest = map[protocol.GroupID]time.Time{}
	open, before := map[protocol.SeriesID]protocol.Ranges{}, map[protocol.SeriesID]time.Time{}
	for _, series := range s.catalog.series {
		open[series.ID] = protocol.Ranges{{To: series.Used}}
	}
	for began, told := time.Now(), false; ; told = true {
		waiting := false
		s.patient = !told || time.Since(began) < closingWait
		for _, series := range s.catalog.series {
			kept := open[series.ID].Minus(series.Dropped)
			s.forgotten = s.forgotten || series.Named && kept.Count() < open[series.ID].Count()
			if open[series.ID], before[series.ID], err = s.searchSeries(ctx, series, kept, before[series.ID]); err != nil {
				return err
			}
			waiting = waiting || len(open[series.ID]) > 0 && !series.Lost
		}
		if !waiting || !s.patient {
			break
		} else if !told && s.Progress != nil {
			s.Progress("Waiting for the latest commits of " + s.store + " to be final, which takes about 20 seconds.")
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(closingPoll):
		}
		if s.catalog, err = s.readCatalog(ctx, s.store); err != nil {
			return err
		}
	}
	for id, left := range open {
		if len(left) > 0 && slices.ContainsFunc(s.catalog.series, func(x admin.Series) bool { return x.ID == id && x.Lost }) {
			s.addGap(Gap{From: before[id], Reason: neverClose})
		} else if len(left) > 0 {
			s.addGap(Gap{From: before[id], Reason: notClosed})
		}
	}
	s.boundGaps(time.Now())
	return nil
}

// searchSeries returns the epochs that it could not read, and a time that is no later than the first of those.
func (s *search) searchSeries(ctx context.Context, series admin.Series, numbers protocol.Ranges, before time.Time) (left protocol.Ranges, _ time.Time, _ error) {
	latest := before // an epoch of unknown age is no older than the one before it
	for _, r := range numbers {
		for from := r.From; from < r.To; from += admin.EpochsPerRequest {
			epochs := s.readEpochs(ctx, &s.catalog, s.store, protocol.Epoch{Series: series.ID, Number: from}, s.patient && !series.Lost)
			for n := from; n < min(from+admin.EpochsPerRequest, r.To); n++ {
				e, closed := epochs[n]
				if !closed {
					left = left.Plus(protocol.Only(n))
					continue
				}
				if !e.begun.IsZero() {
					latest = e.begun
				}
				group := series.ID.Group()
				s.oldest[group] = earlier(s.oldest[group], earlier(e.begun, e.closed))
				if len(left) == 0 {
					before = latest
				}
				if err := s.sift(ctx, e, latest, n < series.Expired); err != nil {
					return nil, before, err
				}
			}
		}
	}
	return left, before, ctx.Err()
}

// sift takes an epoch that began no earlier than some time.
func (s *search) sift(ctx context.Context, e epoch, earliest time.Time, expired bool) error {
	if e.unknown > 0 {
		s.addGap(Gap{From: earliest, To: e.end(), Reason: noRosters})
	}
	for commits := range slices.Chunk(e.commits, loss.MaxSifted) {
		q := loss.Question{Verb: loss.Sift}
		for _, c := range commits {
			q.IDs = append(q.IDs, c.ID)
		}
		a, err := s.ask(ctx, s.store, q)
		if err != nil {
			return err
		} else if a.Restore.At != s.restore.At || len(a.Findings) != len(commits) {
			return errors.New("the store of " + s.store + " has been restored again meanwhile: run the command again")
		}
		// A store keeps a receipt for the retention and a minute more, from when the epoch has closed. An acceptor may be late to hear of
		// that, so its time counts only if no other is known, as when they have all restarted.
		owesReceipts := !expired && (time.Since(earliest) < s.catalog.retention+time.Minute || e.begun.IsZero() && time.Since(e.closed) < s.catalog.retention)
		for i, c := range commits {
			switch {
			case a.Findings[i] == loss.Has:
				if !e.begun.IsZero() && (len(s.had) == 0 || !s.had[len(s.had)-1].Equal(e.begun)) {
					s.had = append(s.had, e.begun)
				}
			case a.Findings[i] == loss.NoReceipt && !owesReceipts && (expired || !e.begun.IsZero() || !e.closed.IsZero()):
				s.forgotten = true
			case a.Findings[i] == loss.NoReceipt && !owesReceipts:
				s.addGap(Gap{From: earliest, Reason: noTimes})
			case !loss.IsRepair(string(c.Key)): // the part that it repaired is lost again, and is listed itself
				s.lost = append(s.lost, loss.Part{ID: c.ID, Time: e.begun.UTC(), Client: c.Client, Services: c.Services, Key: c.Key, KeyService: c.KeyService, Request: c.Request})
			}
		}
	}
	return nil
}

// end is a time by which an epoch's transactions had been submitted, or zero.
func (e epoch) end() time.Time {
	if e.begun.IsZero() {
		return e.closed
	}
	return e.begun.Add(clockMargin)
}

// addGap keeps one for each reason.
func (s *search) addGap(g Gap) {
	i := slices.IndexFunc(s.gaps, func(x Gap) bool { return x.Reason == g.Reason })
	if i < 0 {
		s.gaps = append(s.gaps, g)
		return
	}
	x := &s.gaps[i]
	if g.From.Before(x.From) {
		x.From = g.From
	}
	if g.To.IsZero() || !x.To.IsZero() && g.To.After(x.To) {
		x.To = g.To
	}
}

// boundGaps leaves out what is older than the copy. A copy lacks only the end of its store's history, so one that has a commit
// from well before the restore, and from well before any that it lacks, has all that is older still.
func (s *search) boundGaps(now time.Time) {
	restored := time.Unix(int64(s.restore.Since), 0)
	limit := restored
	for _, part := range s.lost {
		if !part.Time.IsZero() && part.Time.Before(limit) {
			limit = part.Time
		}
	}
	var copied time.Time // the copy is no older
	for _, t := range s.had {
		if t.After(copied) && t.Before(limit.Add(-clockMargin)) {
			copied = t
		}
	}
	if horizon := now.Add(-s.catalog.retention); s.forgotten {
		s.gaps = slices.Insert(s.gaps, 0, Gap{To: horizon, Reason: tooOld})
	}
	// A group that has lost all its disks looks like one that began on empty volumes. Only the copy's age tells that it does not matter.
	for group := range s.catalog.beganEmpty {
		s.addGap(Gap{To: s.oldest[group], Reason: noPast})
	}
	latest := time.Unix(int64(s.restore.At), 0).Add(clockMargin)
	s.gaps = slices.DeleteFunc(s.gaps, func(g Gap) bool { return !g.To.IsZero() && g.To.Before(copied) || g.From.After(latest) })
}

func (g Gap) String() string {
	const layout = "2006-01-02 15:04:05 MST"
	when := "at any time before the restore"
	switch from, to := g.From.UTC().Format(layout), g.To.UTC().Format(layout); {
	case !g.From.IsZero() && !g.To.IsZero():
		when = fmt.Sprintf("from %s to %s", from, to)
	case !g.From.IsZero():
		when = "from " + from + " on"
	case !g.To.IsZero():
		when = "before " + to
	}
	return when + ": " + g.Reason
}
