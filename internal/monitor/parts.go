package monitor

import (
	"context"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Parts is an agent's metrics: the parts that need somebody's attention.
type Parts struct {
	Stuck prometheus.Gauge
	Lost  prometheus.Counter
}

// NewParts returns them at zero.
func NewParts() Parts {
	return Parts{
		Stuck: prometheus.NewGauge(prometheus.GaugeOpts{Name: "keelwright_stuck_parts",
			Help: "Parts that keep their locks because the store has failed to apply their outcome, or because that is no longer kept. The log names them."}),
		Lost: prometheus.NewCounter(prometheus.CounterOpts{Name: "keelwright_lost_parts_total",
			Help: "Parts that the store was told to commit, and no longer had."}),
	}
}

func (p Parts) registry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(p.Stuck, p.Lost)
	return registry
}

// Serve answers /metrics on ln until ctx ends. It then closes ln and returns nil.
func (p Parts) Serve(ctx context.Context, ln net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(p.registry(), promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	return serve(ctx, ln, mux)
}
