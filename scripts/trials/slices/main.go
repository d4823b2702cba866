// Command slices prints a run in slices of time: tenths of the submissions at each acceptor, p50/p99, the busiest acceptor's hold, and counters.
//
//	slices DIR FROM TO STEP    in ms since the first submission
package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/verify/lab/history"
)

type slice struct {
	by, hold [6]int
	waits    []int
	counts   map[string]int
}

func main() {
	arg := func(i int) int { n, _ := strconv.Atoi(os.Args[i]); return n }
	from, to, step := arg(2), arg(3), arg(4)
	run, _ := history.LoadRun(os.Args[1])
	h, _ := history.Open(filepath.Join(os.Args[1], "history"))
	all := make([]slice, (to-from)/step)
	for i := range all {
		all[i].counts = map[string]int{}
	}
	at := func(t int) *slice {
		if ms := (t-int(run.Start))/1e6 + 2000 - from; ms >= 0 && ms/step < len(all) {
			return &all[ms/step]
		}
		return &slice{counts: map[string]int{}}
	}
	h.Transactions(1, func(_ int, events []history.Event) {
		var submit history.Time
		for _, e := range events {
			if e.Kind == history.Submit {
				submit = e.At
			} else if e.Kind == history.Told && submit != 0 {
				s := at(int(submit))
				s.by[protocol.IDFromBytes(e.Tx).Epoch.Series.Opener()]++
				s.waits = append(s.waits, int(e.At-submit)/1e6)
				return
			}
		}
	})
	logs, _ := filepath.Glob(os.Args[1] + "/logs/[ac]*")
	for _, name := range logs {
		text, _ := os.ReadFile(name)
		for line := range strings.Lines(string(text)) {
			var t, n int
			var what string
			if got, _ := fmt.Sscanf(line, "KW %d %s %d", &t, &what, &n); got < 3 {
			} else if what == "hold" {
				at(t).hold[filepath.Base(name)[9]-'0'] = n / 1e6
			} else {
				at(t).counts[what] += n
			}
		}
	}
	for _, s := range all {
		n := len(s.waits)
		if n == 0 {
			fmt.Print("- ")
			continue
		}
		slices.Sort(s.waits)
		if busiest := slices.Index(s.by[:], slices.Max(s.by[:])); s.by[busiest] > n*95/100 {
			fmt.Printf("%c", 'A'+busiest)
		} else {
			for _, k := range s.by {
				fmt.Print(min((k*10+n/2)/n, 9))
			}
			fmt.Print(":")
		}
		fmt.Printf("%d/%dh%d", s.waits[n/2], s.waits[n*99/100], s.hold[slices.Index(s.by[:], slices.Max(s.by[:]))])
		for _, what := range slices.Sorted(maps.Keys(s.counts)) {
			fmt.Printf(",%s=%d", what, s.counts[what])
		}
		fmt.Print(" ")
	}
	fmt.Println()
}
