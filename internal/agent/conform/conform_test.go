package conform

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/agent"
)

func failedCases(t *testing.T, address string) (failed []string) {
	if err := Run(t.Context(), address, nil, func(r Result) {
		if len(r.Failures) > 0 {
			failed = append(failed, r.Case+": "+strings.Join(r.Failures, "; "))
		}
	}); err != nil {
		t.Fatal(err)
	}
	return failed
}

// failures runs one case.
func failures(t *testing.T, address, name string) []string {
	store, err := agent.NewStore(address)
	other, otherErr := agent.NewStore(address)
	run := maps.Collect(cases())[name]
	if err := errors.Join(err, otherErr); err != nil || run == nil {
		t.Fatalf("cannot run the case %q: %v", name, err)
	}
	return try(run, newSubject(t.Context(), store, other, &process{store: store}))
}

func TestASoundServicePassesAgainAndAgain(t *testing.T) {
	t.Parallel()
	address := serve(t, "")
	for range 2 {
		if failed := failedCases(t, address); len(failed) > 0 {
			t.Error(failed)
		}
	}
}

func TestAServiceWhoseOverlappingCommitsFailAsBusyPasses(t *testing.T) {
	t.Parallel()
	s := newFlawed(busyCommits)
	if failed := failures(t, s.serve(t), "overlapping calls for one part apply it once"); len(failed) > 0 {
		t.Error(failed)
	}
	if s.refused.Load() == 0 {
		t.Error("no commit found another running, so nothing was shown")
	}
}

func TestEachFlawIsCaught(t *testing.T) {
	for flaw, by := range map[string]string{
		"no fence":                                "a prepare after the commit is fenced",
		"no floor":                                "a prepare after the commit is forgotten is not applied",
		"no receipts":                             "a floor confirms nothing, and what committed below it is still confirmed",
		"a floor passes for a commit":             "a floor confirms nothing, and what committed below it is still confirmed",
		"floors fall":                             "floors only rise, each in its own series",
		"the identity is not kept":                "the first identity is kept, with no sync",
		"no locks":                                "commit applies and releases",
		"a failure keeps its lock":                "a panic leaves nothing held",
		"commit is not atomic":                    "overlapping calls for one part apply it once",
		"prepare is not atomic":                   "a stalled prepare does not apply its part again",
		"a stalled prepare misses a veto":         "a stalled prepare and a veto agree on the winner",
		"a stalled prepare misses the floor":      "nor does one that the floor has passed meanwhile",
		"a stalled prepare misses any floor":      "a stalled prepare holds nothing below a floor that has risen meanwhile",
		"the handler runs with the record locked": "a prepare that hangs does not keep out a veto",
		"the handler does not stall":              "the test handler stalls when asked to",
		"prepare ignores a veto":                  "a synced veto is final",
		"registers fall":                          "each string of a register only rises, in the order of its bytes",
		"abort drops the register":                "a register outlives an abort",
		"forget drops what is held":               "a part held below the floor keeps its register",
		"a lost part passes for committed":        "a commit of a part that the store does not have is reported",
	} {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			if len(failures(t, serve(t, flaw), by)) == 0 {
				t.Errorf("%q passed", by)
			}
		})
	}
}

func TestTheCommandMustBeTheService(t *testing.T) {
	for _, c := range []struct{ address, script, want string }{
		{serve(t, ""), "sleep 60", "its command is not running"},
		{"unix:nowhere", "echo no such module", "no such module"},
	} {
		err := Run(t.Context(), c.address, []string{"sh", "-c", c.script}, func(Result) {})
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q, Run = %v, want it to say %q", c.script, err, c.want)
		}
	}
}
