package console

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/protocol"
)

const (
	// recentSamples is how far back a failure counts against the cluster's health.
	recentSamples = 10
	// stuckAfter matches the guarantee that a transaction is decided within 5 s.
	stuckAfter = 5 * time.Second
)

// A failure is a sign that work does not get through, although every process is up.
type failure struct {
	Who  string `json:"who"`
	What string `json:"what"`
}

// isFault tells a try that went wrong from one that a service, a lock or its own client turned down.
func isFault(try admin.Decided) bool {
	ordinary := []string{"", protocol.Declined.String(), protocol.Conflict.String(), protocol.Abandoned.String()}
	return !slices.Contains(ordinary, try.Cause)
}

// preparedVotes counts each service's, at the acceptors that answered.
func preparedVotes(statuses []admin.Answer[admin.Status]) map[string]uint64 {
	votes := map[string]uint64{}
	for _, a := range statuses {
		if a.View == nil {
			continue
		}
		for _, s := range a.View.Services {
			votes[s.Name] += s.Votes
		}
	}
	return votes
}

// findFailures takes the newest tries that did not commit.
func (o *overview) findFailures(tries []admin.Decided) (found []failure) {
	faults, newest := map[string]uint64{}, map[string]admin.Decided{}
	for _, try := range slices.Backward(tries) {
		if isFault(try) && try.Age < recentSamples*sampleInterval {
			faults[try.Service]++
			newest[try.Service] = try
		}
	}
	first, last := preparedVotes(o.samples[0].statuses), preparedVotes(o.samples[len(o.samples)-1].statuses)
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		prepared := last[name] - min(first[name], last[name]) // the count falls if an acceptor restarts
		if name != "" && faults[name] >= prepared {
			found = append(found, failure{name, fmt.Sprintf("fails most of its work (%s)", newest[name].Cause)})
		}
	}
	if len(o.inDoubt) > 0 && o.inDoubt[0].Age > stuckAfter {
		found = append(found, failure{"a transaction", "is stuck, waiting for " + o.inDoubt[0].WaitingFor})
	}
	if len(found) == 0 && len(o.History) > 0 && o.Lately.Committed == 0 && (o.Lately.Refused > 0 || len(faults) > 0) {
		found = append(found, failure{"the cluster", "commits nothing, and work is failing"})
	}
	return found
}
