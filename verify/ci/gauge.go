package main

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	// mostBusy is the share of the machine in use above which no test with deadlines starts. Its "cores" are often
	// two threads of one, so beyond half each runs slower, and a job's load takes some seconds to show.
	mostBusy = 0.55
	// gaugeInterval is also the least time between the starts of two such tests.
	gaugeInterval = 500 * time.Millisecond
	// smoothing is the weight of the latest interval.
	smoothing = 0.25
)

// whenRoomy sends whenever the machine has room for one more test, and somebody is listening. Recorded times cannot tell
// that, since machines with as many cores differ twofold. Waits for the disk count as use, as does time that the host
// takes. A system without /proc always has room.
func whenRoomy() <-chan struct{} {
	room := make(chan struct{})
	go func() {
		var last procfs.CPUStat
		busy := 0.0
		for range time.Tick(gaugeInterval) {
			if now, err := readCPU(); err == nil {
				busy += smoothing * (busyShare(last, now) - busy)
				last = now
			}
			if busy < mostBusy {
				select {
				case room <- struct{}{}:
				default:
				}
			}
		}
	}()
	return room
}

func readCPU() (procfs.CPUStat, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}, err
	}
	stat, err := fs.Stat()
	return stat.CPUTotal, err
}

func busyShare(from, to procfs.CPUStat) float64 {
	used := func(s procfs.CPUStat) float64 {
		return s.User + s.Nice + s.System + s.Iowait + s.IRQ + s.SoftIRQ + s.Steal
	}
	busy := max(used(to)-used(from), 0)
	return busy / max(busy+to.Idle-from.Idle, gaugeInterval.Seconds())
}
