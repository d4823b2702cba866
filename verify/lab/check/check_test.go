package check

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// The cases are about one transaction, on acceptors a0 to a2, a client c, and services s0 to s2,
// each a process of its own. The run is drained at 100 s, and retention is 60 s.

func at(seconds float64) history.Time { return history.Time(seconds*1000+0.5) * 1e6 }

func testRun(faults []history.Fault) *history.Run {
	run := &history.Run{Start: at(1), End: at(90), Drained: at(100), Retention: time.Minute, Faults: faults}
	run.Processes = []history.Process{{Name: "c", Role: history.RoleClient}}
	for i := range 3 {
		s := history.Service(i)
		run.Processes = append(run.Processes,
			history.Process{Name: "a" + strconv.Itoa(i), Role: history.RoleAcceptor},
			history.Process{Name: s.String(), Role: history.RoleService, Services: []history.Service{s}})
	}
	return run
}

func fault(do string, start, end float64, targets ...string) history.Fault {
	return history.Fault{Do: do, Start: at(start), End: at(end), Targets: targets}
}

func cut(start, end float64, target string, from ...string) history.Fault {
	return history.Fault{Do: "cut", Start: at(start), End: at(end), Targets: []string{target}, From: from, OneWay: true}
}

// parse reads events such as "1.5 s0 learn committed", separated by semicolons. A submit is to s0
// and s1, and "restart" begins a process's next recording.
func parse(t *testing.T, text string) (events []history.Event) {
	words := map[string]history.Event{
		"submit": {Kind: history.Submit, Services: []history.Service{0, 1}},
		"told":   {Kind: history.Told}, "lookup": {Kind: history.Lookup}, "learn": {Kind: history.Learn},
		"lock": {Kind: history.Lock}, "recover": {Kind: history.Recover}, "release": {Kind: history.Release},
		"prepared": {Kind: history.Vote, Prepared: true}, "no": {Kind: history.Vote},
		"applied": {Kind: history.Final, Applied: 1}, "held": {Kind: history.Final, Held: true},
	}
	lives := map[string]*history.Recording{}
	for line := range strings.SplitSeq(text, ";") {
		f := strings.Fields(line)
		seconds, err := strconv.ParseFloat(f[0], 64)
		e, known := words[f[2]]
		if err != nil || !known && f[2] != "restart" {
			t.Fatalf("bad event %q", line)
		}
		if lives[f[1]] == nil {
			lives[f[1]] = &history.Recording{Process: f[1], Until: history.Never}
		}
		if f[2] == "restart" {
			lives[f[1]].Until = at(seconds)
			lives[f[1]] = &history.Recording{Process: f[1], Start: at(seconds), Until: history.Never}
			continue
		}
		e.At, e.Recording = at(seconds), lives[f[1]]
		if e.Kind.OfService() {
			e.Service = history.Service(f[1][1] - '0')
		}
		for len(f) > 3 && e.Outcome.String() != f[3] {
			e.Outcome++
		}
		events = append(events, e)
	}
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
	return events
}

func judge(t *testing.T, text string, faults ...history.Fault) (*Verdict, []Rule) {
	return judgeIn(t, testRun(faults), text)
}

func judgeIn(t *testing.T, run *history.Run, text string) (*Verdict, []Rule) {
	conditions, err := NewConditions(run)
	if err != nil {
		t.Fatal(err)
	}
	verdict := New(conditions).Transaction(parse(t, text))
	var rules []Rule
	for _, v := range verdict.Violations {
		rules = append(rules, v.Rule)
	}
	return verdict, rules
}

const (
	voted     = "1 c submit; 1.1 s0 lock; 1.1 s1 lock; 1.2 s0 prepared; 1.2 s1 prepared"
	released  = "; 1.5 s0 release; 1.5 s1 release"
	learned   = "; 1.4 s0 learn committed; 1.4 s1 learn committed" + released
	applied   = "; 100 s0 applied; 100 s1 applied"
	committed = voted + "; 1.3 c told committed" + learned + applied
	aborted   = voted + "; 1.3 c told aborted; 1.4 s0 learn aborted; 1.4 s1 learn aborted" + released
)

func TestSafety(t *testing.T) {
	for _, c := range []struct {
		name, events string
		broken       []Rule
	}{
		{"a commit", committed, nil},
		{"an abort although all prepared", aborted, nil},
		{"unknown, then found committed", voted + "; 1.3 c told unknown; 9 c lookup committed" + learned + applied, nil},
		{"a vote replayed after the commit", committed + "; 3 s0 prepared", nil},
		{"a no, and prepared on a repeat", "1.05 s0 no;" + committed, nil},
		{"a refusal, later found aborted", "1 c submit; 2 c told refused; 3 c lookup aborted", nil},
		{"expired after retention", committed + "; 62 c lookup expired", nil},

		{"participants disagree", voted + "; 1.3 c told unknown; 1.4 s0 learn committed; 1.4 s1 learn aborted" + released + applied, []Rule{Agreement}},
		{"a participant changes its mind", voted + "; 1.3 c told unknown; 1.3 s0 learn aborted" + learned + applied, []Rule{Agreement}},
		{"an abort is applied", aborted + applied, []Rule{ToldIsFinal}},
		{"a commit is later found aborted", committed + "; 9 c lookup aborted", []Rule{ToldIsFinal}},
		{"told aborted, learned committed", voted + "; 1.3 c told aborted" + learned + applied, []Rule{ToldIsFinal}},
		{"told before the last vote", voted + "; 1.15 c told committed" + learned + applied, []Rule{AllPrepared}},
		{"committed over a no", "1 c submit; 1.2 s0 prepared; 1.2 s1 no; 1.3 c told committed" + learned + applied, []Rule{AllPrepared}},
		{"committed from nowhere", "1 c lookup committed", []Rule{AllPrepared}},
		{"an outsider votes", committed + "; 1.2 s2 prepared", []Rule{Membership}},
		{"an outsider applies", committed + "; 100 s2 applied", []Rule{Membership}},
		{"a vote before the submit", "0.5 s0 no;" + aborted, []Rule{Membership}},
		{"a vote with no submit", "1 s0 prepared", []Rule{Membership}},
		{"applied twice", committed + "; 100 s1 applied", []Rule{AppliedOnce}},
		{"lost by one service", voted + "; 1.3 c told committed" + learned + "; 100 s0 applied", []Rule{AppliedOnce}},
		{"applied and prepared again", committed + "; 99 s0 lock; 100 s0 held", []Rule{AppliedOnce}},
		{"expired early", committed + "; 59 c lookup expired", []Rule{Retention}},
		{"a vote after a refusal", "1 c submit; 2 c told refused; 3 s0 no", []Rule{Refusal}},
		{"a commit after a refusal", voted + "; 1.05 c told refused" + learned + applied, []Rule{Refusal}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if verdict, broken := judge(t, c.events); !slices.Equal(broken, c.broken) {
				t.Errorf("found %v; want %v", verdict.Violations, c.broken)
			}
		})
	}
}

func TestSettle(t *testing.T) {
	const (
		s1Done = voted + "; 1.3 c told aborted; 1.4 s1 learn aborted; 1.5 s1 release"
		late   = s1Done + "; 20 s0 learn aborted; 20 s0 release" // s0 holds its lock for 19 s
		stuck  = s1Done + "; 100 s0 held"
		silent = "1 c submit"
	)
	faults := func(f ...history.Fault) []history.Fault { return f }
	for _, c := range []struct {
		name, events string
		faults       []history.Fault
		settle       float64
	}{
		{"from the submit to the last release", committed, nil, 0.5},
		{"exactly at the limit", s1Done + "; 6 s0 release", nil, 5},
		{"just over it", s1Done + "; 6.001 s0 release", nil, 5.001},
		{"held for good", stuck, nil, 99},
		{"held, says only the store", aborted + "; 100 s0 held", nil, 99},
		{"prepared with no word of a lock", "1 c submit; 2 s0 prepared; 3 c told aborted; 9 s0 release", nil, 8},
		{"a delayed prepare", "1 c submit; 2 c told aborted; 30 s0 lock; 30.1 s0 release", nil, 1},

		{"a minority is down", late, faults(fault("kill", 2, 18, "a0")), 19},
		{"a majority is down", late, faults(fault("kill", 2, 18, "a0"), fault("pause", 2, 18, "a1")), 2},
		{"the condition must hold unbroken", late, faults(fault("pause", 5, 6, "s1"), fault("pause", 10, 11, "s1"), fault("pause", 15, 16, "s1")), 4},
		{"a stranger is down", late, faults(fault("kill", 2, 18, "s2")), 19},
		{"a participant never returns", stuck, faults(fault("kill", 2, 0, "s0")), 1},
		{"a participant is cut off", late, faults(cut(2, 18, "s0")), 2},
		{"a participant reaches a majority", late, faults(cut(2, 18, "s0", "a0")), 19},
		{"participants reach different majorities", late, faults(cut(2, 18, "s0", "a0"), cut(2, 18, "a1", "s1")), 2},
		{"the majority is cut apart", late, faults(fault("kill", 2, 18, "a0"), cut(2, 18, "a1", "a2")), 2},
		{"those cut off together can talk", late, faults(fault("cut", 2, 18, "a0", "a1", "s0", "s1")), 19},
		{"loss and slowness excuse nothing", late, faults(fault("network", 2, 18), fault("slow-disk", 2, 18, "a0", "a1")), 19},
		{"a majority cannot sync", late, faults(fault("full-disk", 2, 18, "a0", "a1")), 2},
		{"a disk lost since it began", late, faults(fault("wipe", 2, 3, "a0"), fault("kill", 3, 18, "a1")), 2},
		{"it began between the kill and the restart", late, faults(fault("rollback", 0.5, 1.001, "a0"), fault("kill", 0.5, 18, "a1")), 2},
		{"it began just after the restart", late, faults(fault("rollback", 0.5, 0.999, "a0"), fault("kill", 0.5, 18, "a1")), 19},
		{"it began before the restart, with a majority left", late, faults(fault("rollback", 0.5, 1.001, "a0")), 19},
		{"it began before a restart that lost nothing", late, faults(fault("power-loss", 0.5, 2, "a0"), fault("kill", 0.5, 18, "a1")), 18},
		{"a disk lost before it began", late, faults(fault("wipe", 0.1, 0.2, "a0"), fault("kill", 3, 18, "a1")), 19},

		{"a crash takes an unsynced lock", "1 c submit; 1.1 s0 lock; 3 c told aborted; 4 s0 restart", faults(fault("power-loss", 2, 4, "s0")), 1},
		{"a lock outlives a crash", s1Done + "; 4 s0 restart; 4.5 s0 recover; 12 s0 release", faults(fault("kill", 2, 4, "s0")), 8},
		{"a crash undoes a release", aborted + "; 4 s0 restart; 4 s0 recover; 4.1 s0 learn aborted; 11 s0 release", faults(fault("power-loss", 2, 4, "s0")), 7},

		{"the client is never told", silent, nil, 99},
		{"the client gives up too late", silent + "; 8 c told unknown", nil, 7},
		{"a dead client is owed nothing", silent, faults(fault("kill", 2, 3, "c")), 1},
		{"a dead client excuses no lock", voted + "; 20 s0 release; 20 s1 release", faults(fault("kill", 2, 0, "c")), 19},
		{"a client is cut off", silent + "; 19 c told aborted", faults(cut(2, 17, "c")), 2},
		{"a submit is held up by a cut", silent + "; 17.5 s0 lock; 18 c told aborted; 19 s0 release", faults(cut(0.5, 17, "c")), 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			var want []Rule
			if c.settle > 5 {
				want = []Rule{Settles}
			}
			verdict, broken := judge(t, c.events, c.faults...)
			if verdict.Settle != at(c.settle).Sub(0) || !slices.Equal(broken, want) {
				t.Errorf("settled in %v with %v; want %v s with %v", verdict.Settle, verdict.Violations, c.settle, want)
			}
		})
	}
}

func TestCommitMayWaitInADeadService(t *testing.T) {
	verdict, broken := judge(t, voted+"; 1.3 c told committed; 1.5 s1 release; 100 s1 applied; 100 s0 held", fault("kill", 1.25, 0, "s0"))
	if broken != nil || !verdict.Unsettled {
		t.Errorf("got %+v; want it unsettled, and no violation", verdict)
	}
}

func TestUnderFault(t *testing.T) {
	for _, c := range []struct {
		name  string
		fault history.Fault
		want  bool
	}{
		{"it is the target", fault("slow", 3, 5, "s0"), true},
		{"the fault is over", fault("slow", 1, 2, "s0"), false},
		{"another is the target", fault("kill", 3, 5, "s1"), false},
		{"it is the far side of a cut", cut(3, 5, "a0", "s0"), true},
		{"an acceptor is cut from everyone", cut(3, 5, "a0", "a1", "a2", "s0", "s1", "s2", "c"), false},
	} {
		conditions, err := NewConditions(testRun([]history.Fault{c.fault}))
		if err != nil {
			t.Fatal(err)
		}
		if got := conditions.UnderFault(0, Span{at(2), at(4)}); got != c.want {
			t.Errorf("when %s, UnderFault is %v", c.name, got)
		}
	}
}

func TestUnknownFaultsAreErrors(t *testing.T) {
	for _, f := range []history.Fault{fault("flood", 1, 2, "a0"), fault("kill", 1, 2, "a9")} {
		if _, err := NewConditions(testRun([]history.Fault{f})); err == nil {
			t.Errorf("accepted %+v", f)
		}
	}
}
