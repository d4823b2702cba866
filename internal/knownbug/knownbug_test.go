package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const runSamples = "KEELWRIGHT_KNOWNBUG_SAMPLES"

func TestAMarkExcusesOnlyTheFailureThatItExpects(t *testing.T) {
	if os.Getenv(runSamples) != "" {
		t.Run("open", func(t *testing.T) { Fails(t, "a-1"); t.Error("the bug") })
		t.Run("panics", func(t *testing.T) { Fails(t, "a-2"); panic("the bug") })
		t.Run("fixed", func(t *testing.T) { Fails(t, "a-3") })
		t.Run("lucky", func(t *testing.T) { MayFail(t, "a-4") })
		t.Run("unlucky", func(t *testing.T) { MayFail(t, "a-5"); t.Error("the bug") })
		return
	}
	samples := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	samples.Env = append(os.Environ(), runSamples+"=1", showBugs+"=")
	output, _ := samples.CombinedOutput()
	for sample, verdict := range map[string]string{"open": "SKIP", "panics": "SKIP", "fixed": "FAIL", "lucky": "SKIP", "unlucky": "SKIP"} {
		if want := "\n    --- " + verdict + ": " + t.Name() + "/" + sample + " "; !strings.Contains(string(output), want) {
			t.Errorf("the sample %q did not end in %s:\n%s", sample, verdict, output)
		}
	}
}
