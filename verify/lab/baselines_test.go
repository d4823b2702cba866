package lab

import (
	"slices"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/verify/lab/check"
	"github.com/keelwright/keelwright/verify/lab/report"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

func baseline(t *testing.T, system, duration, events string) *scenario.Scenario {
	t.Helper()
	s := small(t, duration, events)
	s.Cluster.System = system
	return s
}

func TestClassicTwoPhaseCommitFreezesAndRecovers(t *testing.T) {
	t.Parallel()
	// The slow service makes sure that the coordinator dies with locks held.
	s := baseline(t, "2pc", "9s", `
		{at = "0.5s", for = "0.5s", do = "slow", target = ["service:0"], by = "400ms"},
		{at = "0.9s", for = "5.6s", do = "power-loss", target = ["acceptor:0"]}`)
	r, err := Run(t.Context(), s, Options{Out: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	if r.ViolationsTotal == 0 || r.Unsettled > 0 || r.Seconds[0].Committed == 0 || r.Seconds[8].Committed == 0 {
		t.Errorf("want a freeze that breaks P4, and then ends:\n%s", r.Summary())
	}
	if slices.ContainsFunc(r.Seconds[2:6], func(s report.Second) bool { return s.ToldCommitted > 0 || s.InDoubt == 0 }) {
		t.Errorf("with the coordinator dead, the seconds were %+v", r.Seconds)
	}
	for _, v := range r.Violations {
		if v.Rule != check.Settles {
			t.Errorf("%s: %s", v.Name, v.Detail)
		}
	}
}

func TestClassicTwoPhaseCommitSurvivesShortFaults(t *testing.T) {
	t.Parallel()
	mustHold(t, baseline(t, "2pc", "3s", `
		{at = "0s", do = "load", locking = "exclusive", keys = 10},
		{at = "0.2s", for = "0.3s", do = "power-loss", target = ["service:0", "client:0"]},
		{at = "1s", for = "0.2s", do = "power-loss", target = ["acceptor:0"]},
		{at = "2s", for = "0.3s", do = "full-disk", target = ["acceptor:0"]}`))
}

func TestWhatCannotBeDoneToEtcdIsAnError(t *testing.T) {
	t.Parallel()
	for _, event := range []string{
		`{at = "1s", do = "network", delay = "1ms"}`,
		`{at = "1s", do = "network", loss_burst = 4}`,
		`{at = "1s", do = "power-loss", target = ["zone:0"]}`,
		`{at = "1s", do = "wipe", target = ["acceptor:1"]}`,
	} {
		_, err := Run(t.Context(), baseline(t, "2pc-etcd", "2s", event), Options{Out: t.TempDir()})
		if err == nil || !strings.Contains(err.Error(), "cannot be applied") {
			t.Errorf("%s: got %v", event, err)
		}
	}
}
