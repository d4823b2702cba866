package monitor

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
)

const (
	// maxNamedServices bounds the series: any service that is heard of later is added to otherServices.
	maxNamedServices = 128
	otherServices    = "(other)" // not a valid name
	noService        = "(none)"
)

// A collector turns one status into metrics, so that a scrape takes one of the acceptor's turns
// and its figures agree with each other. Counters begin again with each incarnation.
type collector struct {
	latest *snapshot

	mu    sync.Mutex
	named map[string]bool
}

// Describe implements [prometheus.Collector]. Sending nothing leaves each metric to be described
// where it is collected.
func (*collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector].
func (c *collector) Collect(ch chan<- prometheus.Metric) {
	s, err := c.latest.get()
	if err != nil {
		ch <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	if s.Standby != nil {
		output{ch, prometheus.Labels{"spare": s.Standby.Name, "group": fmt.Sprint(protocol.AcceptorID(s.Acceptor).Group())}}.standby(s.Standby)
		return
	}
	out := output{ch, prometheus.Labels{"acceptor": fmt.Sprint(s.Acceptor), "group": fmt.Sprint(protocol.AcceptorID(s.Acceptor).Group())}}
	out.health(s)
	out.seats(s)
	out.transactions(s)
	out.link(s.Link)
	out.rejections(s.Rejected)
	for _, svc := range c.bound(s.Services) {
		out.service(svc)
	}
}

func (o output) health(s admin.Status) {
	o.gauge("serving", "1 while it can decide. It takes new transactions if its group is also active.", bit(s.Serving))
	for _, g := range s.Groups {
		o.gauge("group_stage", "The stage of each group that it knows of: 0 is joining, 1 active, 2 retiring and 3 retired.", float64(g.Stage), "of", fmt.Sprint(g.ID))
	}
	o.gauge("disk_working", "1 while its disk takes writes.", bit(diskWorks(s)))
	spare := math.NaN()
	if s.SpareBytes != nil {
		spare = float64(*s.SpareBytes)
	}
	o.gauge("disk_spare_bytes", "Free space beyond its reserve. Below zero, transactions that need this disk are refused.", spare)
	o.gauge("missing_lists", "Lists that it has yet to copy, or to see closed after a restart.", float64(s.MissingLists))
	o.gauge("open_epochs", "Epochs that have not closed, in memory or spilled.", float64(s.OpenEpochs))
	o.gauge("cannot_connect", "Names whose credentials it has turned away in the last minute.", float64(len(s.CannotConnect)))
	o.gauge("clients", "Clients connected.", float64(s.Clients))
	o.histogram("sync_seconds", "How long the log's syncs take.", s.Sync)
	const busy = "Time that the busiest thread of a kind has worked. The group is at its top rate when either works all the time."
	o.counter("busy_seconds_total", busy, s.Busy.Link.Seconds(), "thread", "link")
	o.counter("busy_seconds_total", busy, s.Busy.Protocol.Seconds(), "thread", "protocol")
	o.counter("state_machine_seconds_total", "Time that the state machine has worked, on any thread. It can use one core at most.", s.Busy.Machine.Seconds())
	for _, p := range s.Peers {
		o.gauge("peer_reachable", "1 while another member of its group answers.", bit(p.Reachable), "peer", fmt.Sprint(p.ID))
		o.gauge("peer_round_trip_seconds", "The round trip to that member.", p.RTT.Seconds(), "peer", fmt.Sprint(p.ID))
	}
}

func (o output) transactions(s admin.Status) {
	o.counter("commits_total", "Commits that it concluded as coordinator.", float64(s.Committed))
	for cause := range protocol.Invalid + 1 {
		label := causeLabel(cause.String())
		o.failedTries(noService, cause.String(), s.FailedTries[cause.String()])
		o.counter("aborts_total", "Aborts that it concluded as coordinator.", float64(s.Aborts[cause.String()]), "cause", label)
		o.counter("refusals_total", "Submissions that it refused. The client may have tried another acceptor.", float64(s.Refusals[cause.String()]), "cause", label)
	}
	o.counter("ballots_total", "Ballots begun above ballot 0.", float64(s.Ballots))
	o.gauge("in_flight", "Undecided transactions that it is coordinating.", float64(s.InFlight))
	o.gauge("oldest_undecided_seconds", "How long it has been coordinating the oldest of those.", s.Oldest.Seconds())
	o.histogram("wait_seconds", "From admitting a transaction until its outcome is saved.", s.Wait)
}

func causeLabel(cause string) string { return strings.ReplaceAll(cause, " ", "_") }

func (o output) failedTries(service, cause string, n uint64) {
	o.counter("failed_tries_total", "Tries that failed before any coordinator took them up, as in a step or a handler. Their clients tell one acceptor each.",
		float64(n), "participant", service, "cause", causeLabel(cause))
}

func (o output) link(l admin.Link) {
	o.gauge("link_sessions", "Open sessions.", float64(l.Sessions))
	o.counter("link_sent_packets_total", "Packets sent.", float64(l.PacketsSent))
	o.counter("link_received_packets_total", "Packets received.", float64(l.PacketsReceived))
	o.counter("link_sent_bytes_total", "Bytes sent.", float64(l.BytesSent))
	o.counter("link_received_bytes_total", "Bytes received.", float64(l.BytesReceived))
	o.counter("link_resends_total", "Segments sent again because they seemed lost.", float64(l.Resends))
	o.counter("link_repeats_total", "Segments sent again ahead of any loss.", float64(l.Repeats))
	o.counter("link_rejects_total", "Packets that were malformed, forged, replayed or for no session.", float64(l.Rejects))
	o.counter("link_handshake_failures_total", "Handshakes that failed.", float64(l.HandshakeFailures))
}

func (o output) rejections(r admin.Rejections) {
	for reason, n := range map[string]uint64{
		"foreign": r.Foreign, "expired": r.Expired, "revoked": r.Revoked, "shed": r.Shed,
		"malformed": r.Malformed, "forbidden": r.Forbidden, "impersonation": r.Impersonations,
		"connections": r.Connections, "sessions": r.Sessions, "backlogs": r.Backlogs, "packets": r.Packets,
		"submissions": r.Submissions, "recoveries": r.Recoveries, "lookups": r.Lookups, "reports": r.Reports, "claims": r.Claims, "calls": r.Calls,
	} {
		o.counter("rejections_total", "Certificates, handshakes and messages that were turned away.", float64(n), "reason", reason)
	}
}

func (o output) service(s admin.Service) {
	label := []string{"participant", s.Name} // Kubernetes has a use for "service"
	o.gauge("service_connected", "1 while it can reach the service.", bit(s.Connected), label...)
	o.gauge("service_store_failing", "1 while a replica says that its store takes no work.", bit(s.StoreError != ""), label...)
	o.gauge("service_latency_seconds", "How long it expects a vote to take. It rises as soon as votes stop.", s.Latency.Seconds(), label...)
	o.gauge("service_in_flight", "Votes that it is waiting for.", float64(s.InFlight), label...)
	o.gauge("service_limit", "How many it will wait for before it refuses transactions.", float64(s.Limit), label...)
	o.gauge("service_kept_lists", "Closed lists kept past retention, because the service has not settled them.", float64(s.KeptLists), label...)
	o.gauge("service_oldest_unapplied_seconds", "The age of the oldest part that is decided, and that the service says it has not applied.", s.OldestUnapplied.Seconds(), label...)
	for cause, n := range s.FailedTries {
		o.failedTries(s.Name, cause, n)
	}
	o.counter("service_aborts_total", "Aborts that the service caused.", float64(s.Aborts), label...)
	o.counter("service_refusals_total", "Refusals that the service caused.", float64(s.Refusals), label...)
	o.ch <- prometheus.MustNewConstSummary(o.describe("service_vote_seconds", "How long its prepared votes took.", label), s.Votes, s.VoteSeconds, nil)
}

// bound names services in the order of first sight, so that none moves from one series to another.
func (c *collector) bound(services []admin.Service) (bounded []admin.Service) {
	c.mu.Lock()
	defer c.mu.Unlock()
	other := admin.Service{Name: otherServices, Connected: true, FailedTries: map[string]uint64{}}
	for _, s := range services {
		if c.named[s.Name] || len(c.named) < maxNamedServices {
			c.named[s.Name], bounded = true, append(bounded, s)
			continue
		}
		other.Connected, other.Latency = other.Connected && s.Connected, max(other.Latency, s.Latency)
		other.InFlight, other.Limit = other.InFlight+s.InFlight, other.Limit+s.Limit
		other.Votes, other.VoteSeconds = other.Votes+s.Votes, other.VoteSeconds+s.VoteSeconds
		other.Aborts, other.Refusals = other.Aborts+s.Aborts, other.Refusals+s.Refusals
		other.KeptLists, other.OldestUnapplied = other.KeptLists+s.KeptLists, max(other.OldestUnapplied, s.OldestUnapplied)
		for cause, n := range s.FailedTries {
			other.FailedTries[cause] += n
		}
	}
	if len(bounded) < len(services) {
		bounded = append(bounded, other)
	}
	return bounded
}

// An output takes one scrape's metrics. Labels are names and values in turn.
type output struct {
	ch     chan<- prometheus.Metric
	common prometheus.Labels
}

func (o output) describe(name, help string, label []string) *prometheus.Desc {
	labels := maps.Clone(o.common)
	for pair := range slices.Chunk(label, 2) {
		labels[pair[0]] = pair[1]
	}
	return prometheus.NewDesc("keelwright_"+name, help, nil, labels)
}

func (o output) gauge(name, help string, value float64, label ...string) {
	o.ch <- prometheus.MustNewConstMetric(o.describe(name, help, label), prometheus.GaugeValue, value)
}

func (o output) counter(name, help string, value float64, label ...string) {
	o.ch <- prometheus.MustNewConstMetric(o.describe(name, help, label), prometheus.CounterValue, value)
}

func (o output) histogram(name, help string, h admin.Histogram) {
	buckets, n := map[float64]uint64{}, uint64(0)
	for i, bound := range acceptor.Buckets {
		n += h.Counts[i]
		buckets[bound.Seconds()] = n
	}
	o.ch <- prometheus.MustNewConstHistogram(o.describe(name, help, nil), h.Count(), h.Seconds, buckets)
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
