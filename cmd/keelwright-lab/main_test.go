package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/verify/lab/child"
)

func TestMain(m *testing.M) {
	child.Main()
	os.Exit(m.Run())
}

func expect(t *testing.T, wantCode int, wantOutput string, args ...string) {
	t.Helper()
	var output bytes.Buffer
	if code := execute(args, &output, &output); code != wantCode || !strings.Contains(output.String(), wantOutput) {
		t.Errorf("%q exited %d, want %d and %q in:\n%s", args, code, wantCode, wantOutput, &output)
	}
}

func TestWhatCannotBeDoneExits2(t *testing.T) {
	const calm = "../../scenarios/calm.toml"
	out := t.TempDir()
	expect(t, 2, "unknown command", "walk")
	expect(t, 2, `"out" not set`, "run", calm)
	expect(t, 2, "no such file", "run", "missing.toml", "--out", out)
	expect(t, 2, `unknown key "load.speed"`, "run", calm, "--out", out, "--set", "load.speed=1")
	expect(t, 2, "need a SQL store", "run", calm, "--out", out, "--set", "cluster.replicas=2")
	expect(t, 2, "only one group", "run", "../../scenarios/grow.toml", "--out", out, "--set", "cluster.system=2pc")
	expect(t, 2, "no such file", "check", out)
	expect(t, 2, "no such file", "history", out)
}

func TestVerdictsBecomeExitCodes(t *testing.T) {
	const small = `duration = "500ms"
		cluster = {acceptors = 1, services = 2, clients = 1}
		load = {rate = 50}
		`
	for code, events := range []string{"", `event = [{do = "wipe", target = ["service:0"]}]`} {
		out := t.TempDir()
		path := filepath.Join(out, "scenario.toml")
		if err := os.WriteFile(path, []byte(small+events), 0o644); err != nil {
			t.Fatal(err)
		}
		expect(t, code, "seed 5", "run", path, "--out", out, "--seed", "5")
		expect(t, code, "", "check", out)
		expect(t, 0, `"ev":"submit"`, "history", out)
		expect(t, 0, "", "plot", "timeline", "a="+out, "--out", filepath.Join(out, "timeline.svg"))
		expect(t, 2, "nothing to draw", "plot", "rate", out, "--where", "seed=6", "--out", filepath.Join(out, "rate.svg"))
	}
}
