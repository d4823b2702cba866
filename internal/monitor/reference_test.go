package monitor

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/dev/generated"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/watch"
	"github.com/keelwright/keelwright/internal/watch/metrics"
)

const referenceIntroduction = "# Metrics\n\n" +
	"An acceptor that is started with `--metrics` serves these at `/metrics`, with the usual `go_` and `process_` metrics.\n" +
	"Each has the labels `acceptor` and `group`, and \"it\" is that acceptor. Counters begin again when it restarts.\n" +
	"A spare has only `keelwright_standby`, which is 1 while a member of its group answers it.\n" +
	"[Monitoring](../guides/operating.md#monitoring) says which to watch.\n\n"

func TestReferenceOfMetrics(t *testing.T) {
	status := admin.Status{Groups: admin.Groups{{}}, Peers: []admin.Peer{{}}, Services: []admin.Service{{Name: "yard"}}}
	source := func(context.Context) (admin.Status, error) { return status, nil }
	registry := prometheus.NewRegistry()
	registry.MustRegister(&collector{latest: &snapshot{src: source}, named: map[string]bool{}})
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}

	page := referenceIntroduction + generated.Header("metric", "type", "label", "meaning")
	values := map[string][]string{}
	for _, family := range families {
		var names []string
		for _, metric := range family.Metric {
			for _, label := range metric.Label {
				if label.GetName() != "acceptor" && label.GetName() != "group" {
					name := "`" + label.GetName() + "`"
					if !slices.Contains(names, name) {
						names = append(names, name)
					}
					values[name] = append(values[name], "`"+label.GetValue()+"`")
				}
			}
		}
		page += generated.Row("`"+family.GetName()+"`", strings.ToLower(family.GetType().String()), strings.Join(names, ", "), family.GetHelp())
	}
	values["`of`"] = []string{"the number of a group"}
	values["`peer`"], values["`participant`"] = []string{"the id of an acceptor"}, []string{"the name of a service, `(other)` beyond the first 128, or `(none)`"}
	page += "\n" + generated.Header("label", "values")
	for _, name := range slices.Sorted(maps.Keys(values)) {
		slices.Sort(values[name])
		page += generated.Row(name, strings.Join(slices.Compact(values[name]), ", "))
	}
	generated.Page(t, "../../docs/reference/metrics.md", page+referenceOfClientsAndServices(t))
}

func referenceOfClientsAndServices(t *testing.T) string {
	client, service := metrics.NewClient(func() error { return nil }), metrics.NewService(func() (r watch.Replica) { return r })
	client.Tried(watch.EndingOf(nil))
	service.Called("yard", watch.EndingOf(nil))
	service.Voted("yard", watch.EndingOf(nil))
	service.Applied("yard", protocol.Committed)
	registry := prometheus.NewRegistry()
	registry.MustRegister(client, service)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	page := "\n## Clients and services\n\nA program in Go gets these from `kwprom`, and an agent serves them with `--metrics`. " +
		"A `result` is `ok`, `declined`, `failed` or `unknown`, and an `outcome` is `committed` or `aborted`.\n\n" +
		generated.Header("metric", "type", "label", "meaning")
	for _, family := range families {
		var names []string
		for _, label := range family.Metric[0].Label {
			names = append(names, "`"+label.GetName()+"`")
		}
		page += generated.Row("`"+family.GetName()+"`", strings.ToLower(family.GetType().String()), strings.Join(names, ", "), family.GetHelp())
	}
	return page
}
