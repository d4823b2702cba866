package sim

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// From [FirstStepsSeed] on, half of the transactions are made in steps or have results, under the same
// faults. The real code of package steps runs at both ends (steps_client.go, steps_service.go). This
// file has the plan for that, and the promises that it adds.

// FirstStepsSeed is the first seed whose run has steps.
const FirstStepsSeed = 1_000_000_000

type stepsPlan struct {
	steps      float64 // share of transactions
	thinking   float64 // share of calls and submits that the client puts off, for up to several leases
	strayCalls float64 // share of calls that run a second time unknown to the client, as when a proxy retries
	secondIDs  float64 // share of tries whose receipts are submitted again under another id
	keyed      float64 // share of tries
}

func drawStepsPlan(d dice) stepsPlan {
	return stepsPlan{steps: 0.5, thinking: pick(d, 0, 0.05, 0.3), strayCalls: pick(d, 0, 0.1, 0.5), secondIDs: pick(d, 0, 0.2), keyed: pick(d, 0, 0.3, 0.8)}
}

// A run is one run of a handler, named by the result that it drew.
type run uint64

// stepped is what the oracle knows of a transaction that a try submitted.
type stepped struct {
	saw       map[string][]run // by service
	key       string
	foundFree bool // a later try was told that the key is free
	onTold    func(c *client, committed bool, results *protocol.Results)
}

// stepsOracle is the rest of what it knows.
type stepsOracle struct {
	appliedIn map[run]protocol.Part
	byKey     map[string][]*transaction
	winners   map[string]protocol.ID // by key
}

var stepsExpected []string

func expectWithSteps(name string) string {
	stepsExpected = append(stepsExpected, name)
	return name
}

var (
	stepsCommitted      = expectWithSteps("steps.Committed")
	stepsRepeated       = expectWithSteps("steps.RepeatsAnswered")
	stepsTooLate        = expectWithSteps("steps.CallsTurnedAway")
	stepsDeclined       = expectWithSteps("steps.WentOnAfterADecline")
	leasesExpired       = expectWithSteps("steps.LeasesExpired")
	workReleased        = expectWithSteps("steps.Released")
	workNotExact        = expectWithSteps("steps.PreparesOfOtherCalls")
	workPreparedEarlier = expectWithSteps("steps.PreparesAnsweredByTheStore")
	resultsRode         = expectWithSteps("steps.ResultsWithTheDecision")
	resultsFetched      = expectWithSteps("steps.ResultsFetched")
	writesAwaited       = expectWithSteps("steps.WritesAwaited")
	keysFoundTaken      = expectWithSteps("steps.KeysFoundTaken")
	keysFoundFree       = expectWithSteps("steps.KeysFoundFree")
)

// MissingWithSteps lists the counters of steps that have stayed at zero.
func (c Counters) MissingWithSteps() []string {
	return slices.DeleteFunc(slices.Clone(stepsExpected), func(name string) bool { return c[name] > 0 })
}

// honest reports whether nobody has ever been able to answer in a service's name but the service.
func (w *world) honest(service string) bool { return service != w.stolen }

// onApplied checks what a store applies of a transaction that has steps or results.
func (w *world) onApplied(part protocol.Part, effects *effects) {
	t := w.byID[part.ID]
	if t.stepped == nil || t.exposed {
		return
	}
	if saw, stepped := t.saw[part.Service]; stepped && w.honest(part.Service) && !slices.Equal(slices.Sorted(slices.Values(saw)), slices.Sorted(slices.Values(effects.runs))) {
		w.violate("results", "the client of %v saw the runs %v of %s, which applies %v", t.ID, saw, part.Service, effects.runs)
	}
	for _, r := range effects.runs {
		if other, ok := w.appliedIn[r]; ok && other != part {
			w.violate("applied once", "%s applies run %v in %v, and in %v too", part.Service, r, other.ID, part.ID)
		}
		w.appliedIn[r] = part
	}
	if effects.key != "" {
		w.onKeyCommitted(effects.key, t.ID)
	}
}

// onKeyCommitted hears from a store, or from a client that has been told.
func (w *world) onKeyCommitted(key string, id protocol.ID) {
	if winner, ok := w.winners[key]; ok && winner != id {
		w.violate("once for each key", "%v and %v both committed under key %s", winner, id, key)
	}
	if w.winners[key] = id; w.byID[id].foundFree {
		w.violate("once for each key", "%v committed, although a later try was told that its key %s is free", id, key)
	}
}

// onKeyFoundFree is given the tries that had been submitted when the question was asked.
func (w *world) onKeyFoundFree(key string, earlier []*transaction) {
	w.count(keysFoundFree)
	for _, t := range earlier {
		if t.foundFree = !t.exposed; t.foundFree && t.saved == protocol.Committed {
			w.violate("once for each key", "key %s is said to be free, and %v has committed under it", key, t.ID)
		}
	}
}

// onResult checks a result that a client is given for a whole operation.
func (w *world) onResult(t *transaction, service string, value []byte) {
	kept := w.storeOf(service).effects[protocol.Part{ID: t.ID, Service: service}]
	if !t.exposed && w.honest(service) && (kept == nil || len(value) != 8 || kept.runs[len(kept.runs)-1] != parseRun(value)) {
		w.violate("results", "the client of %v is given the result %x from %s, which keeps %+v", t.ID, value, service, kept)
	}
}

// onToldApplied demands that no power loss can hide the part again.
func (w *world) onToldApplied(t *transaction, service string) {
	w.count(writesAwaited)
	part, s := protocol.Part{ID: t.ID, Service: service}, w.storeOf(service)
	unsynced := slices.ContainsFunc(s.unsynced, func(c change) bool { return c.committed == part })
	if !t.exposed && w.honest(service) && (s.applied[part] != 1 || unsynced) {
		w.violate("read your writes", "the client of %v is told that %s has applied it, which its disk has not", t.ID, service)
	}
}

// timeLeases counts only the time for which a replica runs. It needs nobody else to end a lease.
func (w *world) timeLeases() {
	w.after(pollInterval, w.timeLeases)
	for _, s := range w.stores {
		for _, k := range s.open {
			if k.replica.paused {
				continue
			}
			if k.age += pollInterval; k.age > settleTime {
				w.violate("P4", "%s has held work that is not prepared for %v", k.replica.name, k.age.Round(time.Millisecond))
			}
		}
	}
}

// pause is how long a client thinks before its next move.
func (w *world) pause() time.Duration {
	if w.chance(w.thinking) {
		return w.between(100*ms, 4*steps.Lease)
	}
	return 0
}
