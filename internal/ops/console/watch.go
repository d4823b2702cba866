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
	At        time.Time  `json:"at"`
	Acceptors []acceptor `json:"acceptors"`
	Services  []service  `json:"services"` // worst first
	History   []point    `json:"history"`  // each of one second
	Lately    point      `json:"lately"`   // over the recent samples, since one second of a quiet cluster shows nothing

	Unapplied     []admin.Unapplied `json:"unapplied"`
	CannotConnect []admin.Rejected  `json:"cannot_connect"`
	Seats         []admin.SeatNote  `json:"seats"`
	Failures      []failure         `json:"failures"`

	inDoubt []inDoubt // oldest first
	samples []sample  // the recent ones, oldest first and ending with this
	more    bool      // some acceptor has more than it described
}

type acceptor struct {
	admin.Answer[admin.Status]
	Group    int `json:"group"`
	Size     int `json:"size"` // of its group
	Majority int `json:"majority"`
	acceptorRates
}

type inDoubt struct {
	admin.Progress
	WaitingFor string `json:"waiting_for"`
}

type service struct {
	admin.ServiceSummary
	Calls time.Duration `json:"calls_ns"` // the median of what its steps and joined calls have lately taken in one try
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
		wg             sync.WaitGroup
		pending        []admin.Answer[admin.Pending]
		failed, newest admin.Recent
	)
	o := &overview{At: time.Now(), History: []point{}}
	wg.Go(func() { pending = w.client.Pending(ctx, inDoubtAfter) })
	wg.Go(func() { failed = admin.MergeRecent(w.client.Recent(ctx, admin.Filter{Outcome: "aborted"})) })
	wg.Go(func() { newest = admin.MergeRecent(w.client.Recent(ctx, admin.Filter{})) })
	statuses := w.client.Status(ctx)
	wg.Wait()

	for _, a := range statuses {
		o.Acceptors = append(o.Acceptors, acceptor{Answer: a, Group: int(a.Group()), Size: w.client.SizeOf(a.Group()), Majority: w.client.Majority(a.Group())})
	}
	o.Services = rankServices(admin.SummariseServices(statuses), newest.Newest)
	o.CannotConnect, o.Seats = admin.CannotConnect(statuses), admin.DescribeSeats(statuses)
	o.Unapplied, _ = admin.MergeUnapplied(pending)
	for i, u := range o.Unapplied {
		o.Unapplied[i].Error = u.Obstacle()
	}
	var oldest []admin.Progress
	oldest, o.more = admin.MergePending(pending)
	for _, p := range oldest {
		o.inDoubt = append(o.inDoubt, inDoubt{p, p.WaitingFor()})
	}
	now := sample{o.At, statuses}
	if before := w.latest.Load(); before != nil {
		o.follow(before, now)
	}
	o.samples = append(o.samples, now)
	o.Failures = o.findFailures(failed.Newest)
	w.latest.Store(o)
}

// follow works out the rates.
func (o *overview) follow(before *overview, now sample) {
	o.samples = slices.Clone(before.samples[max(len(before.samples)-recentSamples, 0):])
	second, _ := now.since(o.samples[len(o.samples)-1:])
	o.History = slices.Concat(before.History[max(len(before.History)+1-keptPoints, 0):], []point{second})
	var each []acceptorRates
	o.Lately, each = now.since(o.samples)
	for i := range each {
		o.Acceptors[i].acceptorRates = each[i]
	}
}

// callsMemory is how long a try counts towards the time of its services' calls.
const callsMemory = time.Minute

// rankServices puts those that are down first, and then the slowest. Only clients see how long calls take.
func rankServices(summaries []admin.ServiceSummary, tries []admin.Decided) []service {
	calls := map[string][]time.Duration{}
	for _, try := range tries {
		for _, call := range try.Calls {
			if try.Age < callsMemory {
				calls[call.Service] = append(calls[call.Service], call.Took)
			}
		}
	}
	services := make([]service, len(summaries))
	for i, s := range summaries {
		services[i].ServiceSummary = s
		if times := slices.Sorted(slices.Values(calls[s.Name])); len(times) > 0 {
			services[i].Calls = times[len(times)/2]
		}
	}
	slices.SortStableFunc(services, func(x, y service) int {
		return cmp.Or(cmp.Compare(min(len(x.ConnectedTo), 1), min(len(y.ConnectedTo), 1)), cmp.Compare(y.Latency+y.Calls, x.Latency+x.Calls))
	})
	return services
}
