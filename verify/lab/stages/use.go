package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// printUse gives each acceptor a line of its own, since one of them may coordinate everything.
func printUse(w io.Writer, run *history.Run, transactions int) {
	m := run.MachineUse
	fmt.Fprintf(w, "%d cores: %.1f%% idle, %.1f%% waiting for a disk, %.1f%% stolen\n",
		run.Machine.Cores, 100*m.Idle, 100*m.OnDisk, 100*m.Stolen)
	sums := map[string]history.Use{}
	for _, u := range run.Uses {
		name := string(u.Role) + "s"
		if u.Role == history.Role(scenario.Acceptor) {
			name = u.Process
		}
		s := sums[name]
		s.User, s.Kernel, s.Queued, s.Syncs = s.User+u.User, s.Kernel+u.Kernel, s.Queued+u.Queued, s.Syncs+u.Syncs
		sums[name] = s
	}
	each := func(d time.Duration) float64 { return 1000 * ms(d) / float64(transactions) }
	fmt.Fprintln(w, "µs a transaction: user kernel queued | syncs")
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		s := sums[name]
		fmt.Fprintf(w, "%s: %.0f %.0f %.0f | %.2f\n",
			name, each(s.User), each(s.Kernel), each(s.Queued), float64(s.Syncs)/float64(transactions))
	}
}
