package service

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
)

// This file sends a service's [protocol.Telemetry]. One that is well sends none.

// A part that is younger than unappliedAfter is most likely just being applied.
const unappliedAfter = 250 * time.Millisecond

// storeTrouble is what a service reports. It is touched only in the runner's turns.
type storeTrouble struct {
	due         protocol.Time
	told        bool                     // the last report was not empty
	audience    int                      // how many acceptors were listening then
	absence     error                    // see [Service.StandBack]
	reviewError error                    // of the last look at what the store holds
	partErrors  map[protocol.Part]string // of the last try to apply each part
}

func (t *storeTrouble) noteFinished(part protocol.Part, err error) {
	if err == nil {
		return
	}
	if t.partErrors == nil {
		t.partErrors = map[protocol.Part]string{}
	}
	t.partErrors[part] = err.Error()
}

// tellTrouble is called in each turn. Reviews of the store and the timers of its parts see to it that there are turns.
func (p *Participant) tellTrouble(now protocol.Time) {
	t := &p.trouble
	audience := len(p.host.machine.Audience)
	if now < t.due && audience == t.audience { // a new listener is told at once, before it counts us as connected
		return
	}
	t.due, t.audience = now+api.TelemetryInterval/2, audience
	parts := p.machine.Unapplied(now)
	held := map[protocol.Part]bool{}
	for i := range parts {
		held[parts[i].Part], parts[i].Error = true, t.partErrors[parts[i].Part]
	}
	maps.DeleteFunc(t.partErrors, func(part protocol.Part, _ string) bool { return !held[part] })
	young := unappliedAfter
	if slices.ContainsFunc(p.host.machine.Audience, p.node.Swamped) {
		young = drainTimeout // or every service would report every part, and take the CPU that those wait for
	}
	parts = slices.DeleteFunc(parts, func(u protocol.Unapplied) bool { return u.Age < young })

	report := protocol.Telemetry{Unapplied: parts[:min(len(parts), protocol.MaxUnappliedTold)], UnappliedTotal: uint32(len(parts))}
	if err := cmp.Or(t.reviewError, t.absence); err != nil {
		report.StoreError = err.Error()
	} else if !p.machine.MayBegin() {
		report.StoreError = p.machine.Awaits()
	}
	report.Restored = p.unmendedServices()
	troubled := len(parts) > 0 || report.StoreError != "" || len(report.Restored) > 0
	if troubled || t.told {
		for _, to := range p.host.machine.Audience {
			p.node.Send(to, report)
		}
	}
	t.told = troubled
}
