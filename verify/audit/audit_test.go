//go:build linux

package main

import (
	"maps"
	"os"
	"slices"
	"testing"
)

func TestMain(m *testing.M) {
	if os.Getenv(roleVariable) != "" {
		main()
		return
	}
	m.Run()
}

// TestSlice runs the shortest scenario on real processes. It then falsifies the record, to show
// that what the processes write is what the checker needs.
func TestSlice(t *testing.T) {
	binary, err := build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "keelwright-audit-") // kept if the test fails
	if err != nil {
		t.Fatal(err)
	}
	sc := scenarioNamed("slice")
	s := sc.complete(freshSeed(), 200)
	play(binary, dir, s, sc.script)
	report, passed := judge(dir)
	if !passed {
		t.Fatal(report)
	}
	t.Log(report)
	defer os.RemoveAll(dir)

	events, err := readRecord(dir)
	if err != nil {
		t.Fatal(err)
	}
	for omitted, want := range map[kind]string{voted: unanimous, synced: syncedVote, released: locksFreed, applied: exactlyOnce} {
		v := check(slices.DeleteFunc(slices.Clone(events), func(e event) bool { return e.Kind == omitted }), s)
		if !slices.ContainsFunc(v.violations, func(x violation) bool { return x.promise == want }) {
			t.Errorf("with no %q events, the record does not break %s", omitted, want)
		}
	}
}

// TestACopyOfAStoreIsNotServedBesideItsOriginal is the first seconds of copied-store. Its control is doubled-store.
func TestACopyOfAStoreIsNotServedBesideItsOriginal(t *testing.T) {
	binary, err := build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	play(binary, dir, scenario{name: "copied-store"}.complete(freshSeed(), 200), func(r *rig) {
		const twin = "yard" + twinSuffix
		r.copyStore("yard", twin)
		r.start(twin)
		r.sleep(2, 2)
		r.kill(twin)
	})
	if report, passed := judge(dir); !passed {
		t.Fatal(report)
	}
}

func TestTheSampleHasEveryKindOfStore(t *testing.T) {
	sampled := map[string]bool{library: true} // which is PostgreSQL behind an agent
	for _, name := range sample {
		s := scenarioNamed(name).complete(sampleSeed, 0)
		for _, kind := range s.Stores {
			if kind == "mariadb" && s.MySQL {
				kind = "mysql"
			}
			sampled[kind] = true
		}
	}
	for _, kind := range append(slices.Collect(maps.Keys(stores)), "mysql") {
		if !sampled[kind] {
			t.Errorf("no scenario of the sample has a store of the kind %s", kind)
		}
	}
}
