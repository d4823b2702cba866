// Package metrics is the Prometheus collectors that package kwprom gives to clients and services.
package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/watch"
)

// group collects several collectors.
type group []prometheus.Collector

func (g group) Describe(to chan<- *prometheus.Desc) {
	for _, c := range g {
		c.Describe(to)
	}
}

func (g group) Collect(to chan<- prometheus.Metric) {
	for _, c := range g {
		c.Collect(to)
	}
}

func counters(name, help string, labels ...string) *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{Name: "keelwright_" + name, Help: help}, labels)
}

func bit(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

// A Client is a [watch.Client] and a collector.
type Client struct {
	group
	waits *prometheus.HistogramVec
	tries *prometheus.CounterVec
}

// NewClient takes the client's Ready.
func NewClient(ready func() error) *Client {
	c := &Client{
		waits: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "keelwright_client_transaction_seconds", Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
			Help: "How long each call of Commit, Exec, Run, Go or Submit took, with all its tries.",
		}, []string{"result"}),
		tries: counters("client_tries_total", "Tries, and what ended each that did not commit.", "result", "cause", "participant"),
	}
	for _, result := range []string{watch.OK, watch.Declined, watch.Failed, watch.Unknown} {
		c.waits.WithLabelValues(result) // or rate() would miss the first
	}
	c.group = group{c.waits, c.tries, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "keelwright_client_ready", Help: "1 while some acceptor takes the client's transactions."},
		func() float64 { return bit(ready() == nil) })}
	return c
}

// Tried implements [watch.Client].
func (c *Client) Tried(e watch.Ending) {
	service := e.Why.Service
	if e.Outcome == protocol.Committed || e.Why.Cause.General() == protocol.Invalid { // whose name may be anything
		service = ""
	}
	if counter, err := c.tries.GetMetricWithLabelValues(e.Result(), e.Cause(), service); err == nil { // a name must be UTF-8
		counter.Inc()
	}
}

// Ended implements [watch.Client].
func (c *Client) Ended(e watch.Ending, took time.Duration) {
	c.waits.WithLabelValues(e.Result()).Observe(took.Seconds())
}

// A Service is a [watch.Service] and a collector.
type Service struct {
	group
	calls, votes, applied *prometheus.CounterVec
}

// NewService takes the service's Measure.
func NewService(measure func() watch.Replica) *Service {
	s := &Service{
		calls:   counters("replica_calls_total", "Steps and joined calls whose handlers have run.", "participant", "result", "cause"),
		votes:   counters("replica_votes_total", "Parts that the store was asked to prepare.", "participant", "result", "cause"),
		applied: counters("replica_outcomes_total", "Outcomes that the store has applied.", "participant", "outcome"),
	}
	s.group = group{s.calls, s.votes, s.applied, replica(measure)}
	return s
}

// Called implements [watch.Service].
func (s *Service) Called(service string, e watch.Ending) {
	s.calls.WithLabelValues(service, e.Result(), e.Cause()).Inc()
}

// Voted implements [watch.Service].
func (s *Service) Voted(service string, e watch.Ending) {
	s.votes.WithLabelValues(service, e.Result(), e.Cause()).Inc()
}

// Applied implements [watch.Service].
func (s *Service) Applied(service string, outcome protocol.Outcome) {
	s.applied.WithLabelValues(service, outcome.String()).Inc()
}

// A replica is measured once for each scrape.
type replica func() watch.Replica

var (
	readyDesc = prometheus.NewDesc("keelwright_replica_ready", "1 while the replica should be given work.", nil, nil)
	openDesc  = prometheus.NewDesc("keelwright_replica_open_work",
		"Tries that have called the replica, and are not yet prepared or given up. In a SQL store each holds a connection.", nil, nil)
	stuckDesc = prometheus.NewDesc("keelwright_stuck_parts",
		"Parts that keep their locks because the store has failed to apply their outcome, or because that is no longer kept. The log names them.", nil, nil)
	lostDesc = prometheus.NewDesc("keelwright_lost_parts_total", "Parts that the store was told to commit, and no longer had.", nil, nil)
)

func (replica) Describe(to chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{readyDesc, openDesc, stuckDesc, lostDesc} {
		to <- desc
	}
}

func (measure replica) Collect(to chan<- prometheus.Metric) {
	r := measure()
	to <- prometheus.MustNewConstMetric(readyDesc, prometheus.GaugeValue, bit(r.Ready))
	to <- prometheus.MustNewConstMetric(openDesc, prometheus.GaugeValue, float64(r.OpenWork))
	to <- prometheus.MustNewConstMetric(stuckDesc, prometheus.GaugeValue, float64(r.Stuck))
	to <- prometheus.MustNewConstMetric(lostDesc, prometheus.CounterValue, float64(r.Lost))
}
