// Safety: a mistake in this file can give a wrong answer.

package lost

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/protocol"
)

const (
	// closingWait is how long a search waits for the latest epochs to close, which usually takes 22 seconds.
	closingWait, closingPoll = 45 * time.Second, 500 * time.Millisecond

	// progressInterval is how often a long search says how far it has got.
	progressInterval = 10 * time.Second

	// seriesAtOnce bounds one question about floors, each of which takes the store some thirty reads.
	seriesAtOnce = 64

	// endMargin dates the end of an epoch of which only the beginning is known. It decides nothing.
	endMargin = 2 * time.Minute
)

// A Gap is a time in which a store may have lost commits that are not listed.
type Gap struct {
	From   time.Time `json:"from,omitzero"` // zero if it has no known beginning
	To     time.Time `json:"to,omitzero"`   // or end
	Reason string    `json:"reason"`
}

// The reasons.
const (
	tooOld     = "the acceptors no longer keep those commits, and the copy is older"
	noRosters  = "no acceptor in reach knows which services took part in some commits, as after an upgrade, lost disks or a group's retirement"
	noReceipts = "the store has no receipt for some commits below its floors, so it may have lost them or only dropped the receipts"
	lapsed     = "the store has come from another cluster, or had been restored before and not listed in time"
	notClosed  = "some epochs have not closed, or no acceptor in reach has their lists: start every acceptor"
	neverClose = "some epochs were lost with a majority of the acceptors' disks"
	noPast     = "a group's disks were all empty at about that time, so it knows of no earlier commit, and nothing shows that the copy is later"
)

// A search asks a store about the commits of its service, from the floors of its backup up to a bound that none can pass. The
// backup has all that is below those floors, and its fence shows exactly what it lacks above them. So no clock decides that a part
// is lost, or that a list is complete. If the floors are no longer the backup's, it begins at each series' first epoch.
type search struct {
	*Operator
	store   string
	restore loss.Restore
	listed  map[keelwright.ID]bool  // before it began, perhaps for an earlier restore
	save    func([]loss.Part) error // is given what is lost as it is found, since a search may be cut short

	catalog catalog
	floors  map[protocol.SeriesID]uint32
	patient bool // this is not its last round

	gaps           []Gap
	sifted, lacked int
	toldAt         time.Time
}

func (s *search) run(ctx context.Context) (err error) {
	if s.catalog, err = s.readCatalog(ctx, s.store); err != nil {
		return err
	} else if err := s.readFloors(ctx); err != nil {
		return err
	}
	s.toldAt = time.Now()
	walks := map[protocol.SeriesID]*walk{}
	for _, series := range s.catalog.series {
		walks[series.ID] = &walk{left: protocol.Ranges{{To: series.bound}}.Minus(below(s.floors[series.ID]))}
	}
	var waitingSince time.Time
	for {
		waiting := false
		s.patient = waitingSince.IsZero() || time.Since(waitingSince) < closingWait
		for _, series := range s.catalog.series {
			if w := walks[series.ID]; w != nil { // a later series has nothing from before the restore
				if err := s.searchSeries(ctx, series, w); err != nil {
					return err
				}
				waiting = waiting || len(w.left) > 0 && !series.lost
				w.lost = series.lost
			}
		}
		if !waiting || !s.patient {
			break
		} else if waitingSince.IsZero() {
			waitingSince = time.Now()
			s.tell("Waiting for the latest commits of " + s.store + " to be final, which takes about 20 seconds.")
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
	for _, w := range walks {
		if len(w.left) > 0 && w.lost {
			s.addGap(Gap{From: w.before, Reason: neverClose})
		} else if len(w.left) > 0 {
			s.addGap(Gap{From: w.before, Reason: notClosed})
		}
	}
	for _, series := range s.catalog.series {
		if err := s.checkFloor(ctx, series); err != nil {
			return err
		}
	}
	s.addGapsOfThePast(walks)
	return nil
}

// below returns the epochs below a number.
func below(n uint32) protocol.Ranges {
	if n == 0 {
		return nil
	}
	return protocol.Ranges{{To: n}}
}

func (s *search) tell(line string) {
	if s.Progress != nil {
		s.Progress(line)
	}
}

// readFloors leaves none if the store cannot vouch for them all, as when an earlier release has restored it.
func (s *search) readFloors(ctx context.Context) error {
	s.floors = map[protocol.SeriesID]uint32{}
	for some := range slices.Chunk(s.catalog.series, seriesAtOnce) {
		q := loss.Question{Verb: loss.Floors}
		for _, series := range some {
			q.Series = append(q.Series, series.ID)
		}
		a, err := s.askAgain(ctx, q)
		if err != nil || len(a.Floors) != len(some) {
			clear(s.floors)
			return err
		}
		for i, id := range q.Series {
			s.floors[id] = a.Floors[i]
		}
	}
	return nil
}

// askAgain is for every question after the first, which has said what restore the search is about.
func (s *search) askAgain(ctx context.Context, q loss.Question) (loss.Answer, error) {
	a, err := s.ask(ctx, s.store, q)
	if err == nil && (a.Restore.At != s.restore.At || q.Verb == loss.Sift && len(a.Findings) != len(q.IDs)) {
		err = errors.New("the store of " + s.store + " has been restored again meanwhile: run the command again")
	}
	return a, err
}

// A walk is how far a search has got in one series.
type walk struct {
	left    protocol.Ranges // the epochs that it has yet to read
	before  time.Time       // no later than the first of those
	lost    bool            // some of them will never close
	oldest  time.Time       // by which the first that it has read had begun
	dropped uint32          // it came too late for some epoch below this one, in which the service may have had a part
	after   time.Time       // by which the first that follows those had begun
}

func (s *search) searchSeries(ctx context.Context, series series, w *walk) error {
	kept := w.left.Minus(series.dropped)
	for _, r := range w.left.Minus(kept) {
		if r.From < series.namedBelow {
			w.dropped, w.after = max(w.dropped, min(r.To, series.namedBelow)), time.Time{}
		}
	}
	w.left = nil
	latest := w.before // an epoch of unknown age is no older than the one before it
	for _, r := range kept {
		for from := r.From; from < r.To; from += admin.EpochsPerRequest {
			epochs := s.readEpochs(ctx, &s.catalog, s.store, protocol.Epoch{Series: series.ID, Number: from}, s.patient && !series.lost)
			var commits []loss.Part
			for n := from; n < min(from+admin.EpochsPerRequest, r.To); n++ {
				e, closed := epochs[n]
				if !closed {
					w.left = w.left.Plus(protocol.Only(n))
					continue
				}
				if !e.begun.IsZero() {
					latest = e.begun
				}
				if w.oldest = earlier(w.oldest, earlier(e.begun, e.closed)); n >= w.dropped {
					w.after = earlier(w.after, e.end())
				}
				if len(w.left) == 0 {
					w.before = latest
				}
				if e.unknown > 0 {
					s.addGap(Gap{From: latest, To: e.end(), Reason: noRosters})
				}
				commits = append(commits, s.unlisted(e)...)
			}
			if err := s.findLost(ctx, commits); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// unlisted leaves out what is on the list already. Such a part has no receipt, even once it has been repaired.
func (s *search) unlisted(e epoch) (parts []loss.Part) {
	for _, c := range e.commits {
		if s.listed[c.ID] {
			continue
		}
		parts = append(parts, loss.Part{ID: c.ID, Time: e.begun.UTC(), Client: c.Client, Services: c.Services, Key: c.Key, KeyService: c.KeyService, Request: c.Request})
	}
	return parts
}

// findLost lists only what the store's fence shows it to lack. A missing receipt may be that of a commit which it has.
func (s *search) findLost(ctx context.Context, commits []loss.Part) error {
	findings, err := s.sift(ctx, commits)
	if err != nil {
		return err
	}
	var lost []loss.Part
	for i, c := range commits {
		switch {
		case findings[i] == loss.Has:
		case findings[i] != loss.Lacks:
			s.addGap(Gap{From: c.Time, To: epoch{begun: c.Time}.end(), Reason: noReceipts})
		case !loss.IsRepair(string(c.Key)): // the part that it repaired is lost again, and is listed itself
			lost = append(lost, c)
		}
	}
	if s.sifted, s.lacked = s.sifted+len(commits), s.lacked+len(lost); len(commits) > 0 && time.Since(s.toldAt) >= progressInterval {
		s.toldAt = time.Now()
		s.tell(fmt.Sprintf("%s has been asked about %d commits so far, and lacks %d.", s.store, s.sifted, s.lacked))
	}
	return s.save(lost)
}

func (s *search) sift(ctx context.Context, commits []loss.Part) (findings []loss.Finding, _ error) {
	for some := range slices.Chunk(commits, loss.MaxSifted) {
		q := loss.Question{Verb: loss.Sift}
		for _, c := range some {
			q.IDs = append(q.IDs, c.ID)
		}
		a, err := s.askAgain(ctx, q)
		if err != nil {
			return nil, err
		}
		findings = append(findings, a.Findings...)
	}
	return findings, nil
}

// checkFloor guards against a floor that has risen since the backup after all: at an earlier release's replica, or at one under which
// the tables were restored. It would have passed the last commits before the restore, so it looks for their receipts. This goes by
// clocks, but can only add a gap.
func (s *search) checkFloor(ctx context.Context, series series) error {
	restored, oldest := time.Unix(int64(s.restore.Since), 0), time.Now().Add(-s.catalog.retention)
	for to := s.floors[series.ID]; to > series.expired; {
		from := to - min(to-series.expired, admin.EpochsPerRequest)
		epochs := s.readEpochs(ctx, &s.catalog, s.store, protocol.Epoch{Series: series.ID, Number: from}, false)
		for ; to > from; to-- {
			e := epochs[to-1]
			began := earlier(e.begun, e.closed)
			if !began.IsZero() && began.Before(oldest) {
				return nil
			} else if findings, err := s.sift(ctx, s.unlisted(e)); err != nil {
				return err
			} else if slices.ContainsFunc(findings, func(f loss.Finding) bool { return f != loss.Has }) {
				s.addGap(Gap{To: e.end(), Reason: noReceipts})
				return nil
			} else if len(findings) > 0 && began.Before(restored) {
				return nil
			}
		}
	}
	return ctx.Err()
}

// addGapsOfThePast adds the times of which the acceptors have no epochs to give.
func (s *search) addGapsOfThePast(walks map[protocol.SeriesID]*walk) {
	restored := time.Unix(int64(s.restore.At), 0)
	if s.restore.Lapsed {
		s.addGap(Gap{Reason: lapsed})
	}
	founded, copiedSince := map[protocol.GroupID]time.Time{}, map[protocol.GroupID]bool{}
	for id, w := range walks {
		if w.dropped > 0 {
			s.addGap(Gap{To: earlier(w.after, restored), Reason: tooOld})
		}
		founded[id.Group()] = earlier(founded[id.Group()], w.oldest)
		copiedSince[id.Group()] = copiedSince[id.Group()] || s.floors[id] > 0
	}
	// A group that has lost all its disks looks like one that began on empty volumes. That does not matter to a later backup.
	for group := range s.catalog.beganEmpty {
		if !copiedSince[group] {
			s.addGap(Gap{To: founded[group], Reason: noPast})
		}
	}
}

// end is a time by which an epoch's transactions had been submitted, or zero.
func (e epoch) end() time.Time {
	if e.begun.IsZero() {
		return e.closed
	}
	return e.begun.Add(endMargin)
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
