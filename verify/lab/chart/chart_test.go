package chart

import (
	"bytes"
	"encoding/xml"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func read(t *testing.T, name, text string) ([]Run, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return Read(path, "")
}

func TestEveryFormatSaysTheSame(t *testing.T) {
	for name, text := range map[string]string{
		"a.txt":   "# a comment\nlabel=2pc commit=ab12 rate=100 loss=0.05 p50_ms=1.5 p99_ms=∞ seconds.committed=7,0 seconds.p99_ms=2,inf\n",
		"a.csv":   "label,rate,loss,p50_ms,p99_ms,seconds.committed,seconds.p99_ms\n2pc,100,0.05,1.5,inf,\"7,0\",\"2,inf\"\n",
		"a.jsonl": `{"label":"2pc","rate":100,"loss":0.05,"p50_ms":1.5,"p99_ms":null,"seconds.committed":[7, 0],"seconds.p99_ms":[2, null]}`,
		"report.json": `{"wait_ms":{"p50":1.5,"p99":null},"seconds":[{"committed":7,"p99_ms":2},{"p99_ms":null}],
			"scenario":{"cluster":{"system":"2pc"},"load":{"rate":100},"network":{"loss":0.05}}}`,
	} {
		runs, err := read(t, name, text)
		if err != nil || len(runs) != 1 {
			t.Fatalf("%s: %v, %v", name, runs, err)
		}
		r, f := runs[0], runs[0].Figures
		if r.Label != "2pc" || f["rate"] != 100 || f["loss"] != 0.05 || f["p50_ms"] != 1.5 || !math.IsInf(f["p99_ms"], 1) ||
			len(r.Seconds) != 2 || r.Seconds[0].Committed != 7 || !math.IsInf(float64(r.Seconds[1].P99), 1) {
			t.Errorf("%s: %+v", name, r)
		}
		for _, draw := range []func() ([]byte, error){
			func() ([]byte, error) { return Sweep("a < b", runs, "rate", []string{"p50_ms", "p99_ms"}) },
			func() ([]byte, error) { return Sweep("", runs, "loss", []string{"p99_ms"}) },
			func() ([]byte, error) { return Timeline("", runs, nil) },
		} {
			svg, err := draw()
			if err == nil {
				err = xml.Unmarshal(svg, new(struct{}))
			}
			if err != nil || !bytes.Contains(svg, []byte(">∞<")) || !bytes.Contains(svg, []byte(">2pc<")) || bytes.Contains(svg, []byte("NaN")) {
				t.Errorf("%s: %v in\n%s", name, err, svg)
			}
		}
	}
}

func TestAMisleadingChartIsAnError(t *testing.T) {
	for text, want := range map[string]string{
		"rate=1 p99_ms=1":             "no label",
		"label=a rate 1":              "not key=value",
		"label=a rate=1 p99_ms=quick": `no number for "p99_ms"`,
		"label=a rate=1 loss=0 p99_ms=1\nlabel=a rate=2 loss=0.05 p99_ms=1": "loss 0 and 0.05",
		"": "nothing to draw",
	} {
		runs, err := read(t, "a.txt", text)
		if err == nil {
			_, err = Sweep("", runs, "rate", []string{"p99_ms"})
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestModelledRunsAreLabelled(t *testing.T) {
	for name, text := range map[string]string{
		"a.txt":       "label=2pc disk=modelled",
		"report.json": `{"disk":"modelled","scenario":{"cluster":{"system":"2pc"}}}`,
	} {
		if runs, err := read(t, name, text); err != nil || runs[0].Label != "2pc, modelled disk" {
			t.Errorf("%s: %+v, %v", name, runs, err)
		}
	}
}
