package lab

import (
	"bytes"
	"testing"

	"github.com/keelwright/keelwright/internal/lab/report"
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
