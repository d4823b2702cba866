// Package kwprom gives Prometheus the metrics of a Keelwright client or service:
//
//	prometheus.MustRegister(kwprom.Client(kw), kwprom.Service(service))
//
// Counting begins when a collector is made, so make only one for each. To register those of two clients or two
// services together, give each a label with [prometheus.WrapRegistererWith]. docs/reference/metrics.md lists the metrics.
package kwprom

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/client"
	"github.com/keelwright/keelwright/internal/service"
	"github.com/keelwright/keelwright/internal/watch/metrics"
)

// Client returns a collector of a client's transactions and tries.
func Client(c *keelwright.Client) prometheus.Collector {
	m := metrics.NewClient(c.Ready)
	(*client.Client)(c).Watch(m)
	return m
}

// Service returns a collector of a replica's calls, votes and outcomes, and of its parts that are stuck or lost.
func Service(s *keelwright.Service) prometheus.Collector {
	m := metrics.NewService((*service.Service)(s).Measure)
	(*service.Service)(s).Watch(m)
	return m
}
