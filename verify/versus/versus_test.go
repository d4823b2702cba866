package main

import (
	"os"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == childArgument {
		main()
	}
	m.Run()
}

// smoke runs systems briefly. Each must commit its primers and balance its books to get a row in the table.
func smoke(t *testing.T, labels ...string) string {
	t.Helper()
	if runtime.GOOS != "linux" || testing.Short() {
		t.Skip("it needs Linux, and starts database servers")
	}
	var out strings.Builder
	args := strings.Fields("-rate x2 -warmup 0 -duration 300ms -items 1000 -log-size 0 -handlers 4 -settle 2m")
	if err := compare(t.Context(), append(args, labels...), &out); err != nil {
		t.Fatalf("%v\n%s", err, &out)
	}
	_, table, _ := strings.Cut(out.String(), "\n\n")
	for _, label := range labels {
		if !strings.Contains(table, "\n"+label+" ") {
			t.Errorf("%s has no row in the table:\n%s", label, &out)
		}
	}
	return out.String()
}

func TestPostgreSQLsSystemsBalanceTheirBooks(t *testing.T) {
	t.Parallel()
	if out := smoke(t, "floor-prepared", "commit+census", "joined+delay=500us+tables=3"); !strings.Contains(out, "round trips") {
		t.Errorf("there is no census:\n%s", out)
	}
}

func TestMariaDBsSystemsBalanceTheirBooks(t *testing.T) {
	t.Parallel()
	smoke(t, "floor-maria-http", "maria-steps")
}

func TestWrongBooksAreNoticed(t *testing.T) {
	plan := []booking{{ID: 0, Parts: []part{{1, 7}, {0, 7}}}}
	sold := books{items: map[int]int{0: 7}, taken: map[int]int{7: 1}}
	for name, c := range map[string]struct {
		books []books
		told  outcome
		right bool
	}{
		"committed everywhere":      {[]books{sold, sold}, committed, true},
		"failed everywhere":         {[]books{{}, {}}, failed, true},
		"in one service of two":     {[]books{sold, {}}, unknown, false},
		"lost":                      {[]books{{}, {}}, committed, false},
		"there, though it failed":   {[]books{sold, sold}, failed, false},
		"booked with no unit taken": {[]books{sold, {items: sold.items}}, committed, false},
		"booked by nobody":          {[]books{{items: map[int]int{5: 7}, taken: sold.taken}, {}}, failed, false},
	} {
		if err := audit(c.books, plan, []answer{{Outcome: c.told}}); (err == nil) != c.right {
			t.Errorf("%s: the audit says %v", name, err)
		}
	}
}

func TestATrialIsShownBesideTheFloorWithItsSettings(t *testing.T) {
	var trials []*trial
	for i, label := range []string{"floor-prepared", "floor-prepared+delay=1ms", "commit"} {
		trial, err := new(world).newTrial(label, defaults)
		if err != nil {
			t.Fatal(err)
		}
		trial.score = score{1000 - 200*i, result{seconds: 1, commits: 1000, cpu: map[string]float64{roleDatabases: float64(1 + i), roleLink: 5}}}
		trials = append(trials, trial)
	}
	var out strings.Builder
	if printTable(&out, trials); !regexp.MustCompile(`commit +600 +0.60 +1000 +3.00 +3.0\n`).MatchString(out.String()) {
		t.Errorf("the table is:%s", &out)
	}
}
