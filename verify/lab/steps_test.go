package lab

import (
	"bytes"
	"testing"
	"time"

	"github.com/keelwright/keelwright/verify/lab/report"
)

func TestStepsResultsAndKeysHoldThroughDeaths(t *testing.T) {
	t.Parallel()
	const faults = `
		{at = "0.3s", for = "0.3s", do = "kill", target = ["acceptor:0"]},
		{at = "0.8s", for = "0.2s", do = "power-loss", target = ["service:0"]},
		{at = "1.5s", for = "0.2s", do = "kill", target = ["client:0"]}`
	for _, style := range []string{"steps", "results"} {
		t.Run(style, func(t *testing.T) {
			t.Parallel()
			_, out := mustHold(t, small(t, "2s", faults, "load.style="+style, "load.keyed=0.3", "load.read_your_writes=0.5"))
			var lines bytes.Buffer
			if err := report.PrintHistory(&lines, out); err != nil {
				t.Fatal(err)
			}
			for _, what := range []string{"opened", "closed", "worked", "saw", "kept", "applied", "keyed"} {
				if !bytes.Contains(lines.Bytes(), []byte(`"what":"`+what+`"`)) {
					t.Errorf("the history has no %s", what)
				}
			}
		})
	}
}

func TestStepsHoldUnderTheOtherFaults(t *testing.T) {
	t.Parallel()
	for name, events := range map[string]string{
		"seams": `
			{at = "0.2s", for = "1s", do = "cut", target = ["acceptor:0"], one_way = true},
			{at = "0.4s", for = "1s", do = "slow-disk", target = ["acceptor:1", "service:1"], by = "50ms"},
			{at = "0.5s", do = "clock", target = ["acceptor:1", "client:0", "service:0"], by = "-3h"},
			{at = "0.6s", for = "1s", do = "slow", target = ["service:0"], by = "200ms"},
			{at = "1s", for = "1s", do = "network", delay = "2ms", duplicate = 0.1, reorder = 0.1},
			{at = "1s", do = "load", locking = "exclusive"},
			{at = "1.5s", do = "shift"}`,
		"a client outlasts its lease": `
			{at = "0.2s", for = "1s", do = "slow", target = ["service:0"], by = "100ms"},
			{at = "0.5s", for = "3.3s", do = "pause", target = ["client:0"]},
			{at = "1.5s", for = "1s", do = "full-disk", target = ["acceptor:0", "service:0"]}`,
		"groups": `
			{at = "0.1s", do = "add-group"},
			{at = "0.2s", for = "0.5s", do = "power-loss", target = ["acceptor:0", "acceptor:4"]},
			{at = "2s", do = "remove-group"}`,
		"wipe":     `{at = "0.5s", do = "wipe", target = ["acceptor:0"]}`,
		"rollback": `{at = "0.5s", for = "0.2s", do = "rollback", age = "1s", target = ["acceptor:1"]}`,
		"corrupt":  `{at = "0.5s", for = "0.2s", do = "corrupt", target = ["acceptor:2"]}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustHold(t, small(t, "4s", events, "load.style=steps", "load.keyed=0.3", "load.read_your_writes=0.5"))
		})
	}
}

// The lab itself fails a run whose rows do not balance.
func TestStepsHoldOnDatabases(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"postgres", "mariadb", "mysql"} {
		t.Run(store, func(t *testing.T) {
			needsServer(t, store)
			t.Parallel()
			s := small(t, "3s", `
				{at = "0.3s", for = "0.5s", do = "kill", target = ["replica:0"]},
				{at = "1.5s", for = "0.3s", do = "kill", target = ["database:0"]},
				{at = "1.5s", for = "0.3s", do = "kill", target = ["client:0"]}`,
				"cluster.store="+store, "cluster.replicas=2", "load.style=steps", "load.keyed=0.3", "load.read_your_writes=0.5")
			s.Load.Work.Duration = 10 * time.Millisecond // so that the faults catch some work open
			if r, _ := mustHold(t, s); r.Unsettled > 0 {
				t.Errorf("%d transactions were left prepared or unanswered", r.Unsettled)
			}
		})
	}
}
