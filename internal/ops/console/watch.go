package console

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
)

const (
	sampleInterval = time.Second
	keptPoints     = 120
	inDoubtAfter   = 250 * time.Millisecond
)

// A watcher asks the acceptors once a second, however many pages are open.
type watcher struct {
	client *admin.Client
	latest atomic.Pointer[overview]
}

// An overview is the cluster at one moment. It is never changed.
type overview struct {
	At        time.Time              `json:"at"`
	Acceptors []acceptor             `json:"acceptors"`
	Services  []admin.ServiceSummary `json:"services"` // worst first
	History   []point                `json:"history"`

	Unapplied     []admin.Unapplied `json:"unapplied"`
	CannotConnect []admin.Rejected  `json:"cannot_connect"`
	Failures      []failure         `json:"failures"`

	inDoubt []inDoubt           // oldest first
	votes   []map[string]uint64 // of the recent samples, oldest first
	more    bool                // some acceptor has more than it described
}

type acceptor struct {
	admin.Answer[admin.Status]
	Group    int           `json:"group"`
	Size     int           `json:"size"` // of its group
	Majority int           `json:"majority"`
	Sync     time.Duration `json:"sync_p99_ns"`
	Rate     float64       `json:"rate"`
}

type inDoubt struct {
	admin.Progress
	WaitingFor string `json:"waiting_for"`
}

// A point is the cluster between two samples. Its rates are per second.
type point struct {
	At        time.Time     `json:"at"`
	Committed float64       `json:"committed"`
	Aborted   float64       `json:"aborted"`
	Refused   float64       `json:"refused"`
	Failed    float64       `json:"failed"` // before they were submitted
	Median    time.Duration `json:"p50_ns"`
	Tail      time.Duration `json:"p99_ns"`
}

func (w *watcher) watch(ctx context.Context) {
	for tick := time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			w.sample(ctx)
		}
	}
}

func (w *watcher) sample(ctx context.Context) {
	var (
		wg      sync.WaitGroup
		pending []admin.Answer[admin.Pending]
		failed  admin.Recent
	)
	o := &overview{At: time.Now(), History: []point{}}
	wg.Go(func() { pending = w.client.Pending(ctx, inDoubtAfter) })
	wg.Go(func() { failed = admin.MergeRecent(w.client.Recent(ctx, admin.Filter{Outcome: "aborted"})) })
	statuses := w.client.Status(ctx)
	wg.Wait()

	for _, a := range statuses {
		o.Acceptors = append(o.Acceptors, acceptor{Answer: a, Group: int(a.Group()), Size: w.client.SizeOf(a.Group()), Majority: w.client.Majority(a.Group())})
	}
	o.Services = admin.SummariseServices(statuses)
	slices.SortStableFunc(o.Services, func(x, y admin.ServiceSummary) int {
		return cmp.Or(cmp.Compare(min(len(x.ConnectedTo), 1), min(len(y.ConnectedTo), 1)), cmp.Compare(y.Latency, x.Latency))
	})
	o.CannotConnect = admin.CannotConnect(statuses)
	o.Unapplied, _ = admin.MergeUnapplied(pending)
	for i, u := range o.Unapplied {
		o.Unapplied[i].Error = u.Obstacle()
	}
	var oldest []admin.Progress
	oldest, o.more = admin.MergePending(pending)
	for _, p := range oldest {
		o.inDoubt = append(o.inDoubt, inDoubt{p, p.WaitingFor()})
	}
	if before := w.latest.Load(); before != nil {
		o.follow(before)
		o.votes = slices.Clone(before.votes[max(len(before.votes)-recentSamples, 0):])
	}
	o.votes = append(o.votes, preparedVotes(statuses))
	o.Failures = o.findFailures(failed.Newest)
	w.latest.Store(o)
}

func failedTries(s *admin.Status) (sum float64) {
	for _, svc := range append([]admin.Service{{FailedTries: s.FailedTries}}, s.Services...) {
		for _, n := range svc.FailedTries {
			sum += float64(n)
		}
	}
	return sum
}

// follow works out the rates. Counters begin again with each incarnation, so an acceptor counts only if
// both samples are of the same one.
func (o *overview) follow(before *overview) {
	incarnations := map[string]*admin.Status{}
	for _, a := range before.Acceptors {
		if a.View != nil && a.View.Incarnation != "" {
			incarnations[a.View.Incarnation] = a.View
		}
	}
	p, seconds := point{At: o.At}, o.At.Sub(before.At).Seconds()
	var wait admin.Histogram
	for i := range o.Acceptors {
		a := &o.Acceptors[i]
		if a.View == nil || incarnations[a.View.Incarnation] == nil {
			continue
		}
		is, was := a.View, incarnations[a.View.Incarnation]
		var syncs admin.Histogram
		for b := range wait.Counts {
			wait.Counts[b] += is.Wait.Counts[b] - was.Wait.Counts[b]
			syncs.Counts[b] = is.Sync.Counts[b] - was.Sync.Counts[b]
		}
		a.Sync, a.Rate = syncs.Quantile(0.99), float64(is.Committed-was.Committed)/seconds
		p.Committed += a.Rate
		p.Aborted += float64(is.Aborted-was.Aborted) / seconds
		p.Refused += float64(is.Refused-was.Refused) / seconds
		p.Failed += max(failedTries(is)-failedTries(was), 0) / seconds
	}
	p.Median, p.Tail = wait.Quantile(0.5), wait.Quantile(0.99)
	o.History = slices.Concat(before.History[max(len(before.History)+1-keptPoints, 0):], []point{p})
}
