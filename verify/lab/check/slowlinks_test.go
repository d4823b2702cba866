package check

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
)

func slowLinks(start, end, roundTrip float64, acceptors ...string) (links []history.SlowLink) {
	for _, a := range acceptors {
		links = append(links, history.SlowLink{Client: "c", Acceptor: a, Start: at(start), End: at(end), RoundTrip: at(roundTrip).Sub(0)})
	}
	return links
}

func TestADelayedClientExcusesOnlyItsOwnAnswer(t *testing.T) {
	const (
		lateAnswer = "1 c submit; 11 c told unknown"
		lateLock   = voted + "; 1.3 c told aborted; 1.5 s1 release; 11 s0 release"
		lateSubmit = "1 c submit; 7 s0 lock; 7.1 s0 release; 13 c told aborted"
	)
	all := []string{"a0", "a1", "a2"}
	for _, c := range []struct {
		name, events string
		links        []history.SlowLink
		settle       float64
	}{
		{"no answer could come in time", lateAnswer, slowLinks(0.5, 20, 5.001, all...), 0},
		{"an answer could just come in time", lateAnswer, slowLinks(0.5, 20, 5, all...), 10},
		{"a majority is not delayed", lateAnswer, slowLinks(0.5, 20, 12, "a0"), 10},
		{"one acceptor could pass the answer on", lateAnswer, slowLinks(0.5, 20, 12, "a0", "a1"), 10},
		{"the answer was late before the delay", lateAnswer, slowLinks(6.5, 20, 12, all...), 5.5},
		{"the answer is late after the delay", lateAnswer, slowLinks(0.5, 5.5, 12, all...), 5.5},
		{"the answer is in time after the delay", lateAnswer, slowLinks(0.5, 6, 12, all...), 5},
		{"a lock is not excused", lateLock, slowLinks(0.5, 20, 12, all...), 10},
		{"a delay that comes and goes does not restart a lock's clock", lateLock, slowLinks(4, 7, 12, all...), 10},
		{"a lock is still timed from the submit", lateSubmit, slowLinks(0.5, 20, 12, all...), 6.1},
	} {
		t.Run(c.name, func(t *testing.T) {
			var want []Rule
			if c.settle > 5 {
				want = []Rule{Settles}
			}
			run := testRun(nil)
			run.SlowLinks = c.links
			verdict, broken := judgeIn(t, run, c.events)
			if verdict.Settle != at(c.settle).Sub(0) || !slices.Equal(broken, want) {
				t.Errorf("settled in %v with %v; want %v s with %v", verdict.Settle, verdict.Violations, c.settle, want)
			}
		})
	}
}

func TestADelayedClientExcusesNoOtherClient(t *testing.T) {
	run := testRun(nil)
	run.Processes = append(run.Processes, history.Process{Name: "d", Role: history.RoleClient})
	run.SlowLinks = slowLinks(0.5, 20, 12, "a0", "a1", "a2")
	if verdict, _ := judgeIn(t, run, "1 d submit; 11 d told unknown"); verdict.Settle != 10*time.Second {
		t.Errorf("got %+v; want a wait of 10 s", verdict)
	}
}

func TestOnlyAClientsLinkCanBeSlow(t *testing.T) {
	for _, link := range []history.SlowLink{{Client: "s0", Acceptor: "a0"}, {Client: "c", Acceptor: "s0"}, {Client: "c9", Acceptor: "a0"}} {
		run := testRun(nil)
		run.SlowLinks = []history.SlowLink{link}
		if _, err := NewConditions(run); err == nil {
			t.Errorf("accepted %+v", link)
		}
	}
}
