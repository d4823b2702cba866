package main

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	// mostBusy is the share of the machine in use above which no test with deadlines starts. The rest is for
	// their bursts, and for a new job's load, which takes some seconds to show.
	mostBusy = 0.8
	// gaugeInterval is also the least time between the starts of two such tests.
	gaugeInterval = 500 * time.Millisecond
	// smoothing is the weight of the latest interval.
	smoothing = 0.25
)

// whenRoomy sends whenever the machine has room for one more test, and somebody is listening. Recorded times cannot tell
// that, since machines with as many cores differ twofold. Waits for the disk count as use, as does time that the host
// takes, but not what background jobs use, since they give way. A system without /proc always has room.
func whenRoomy() <-chan struct{} {
	room := make(chan struct{})
	go func() {
		var last reading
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

// A reading is the seconds of CPU so far.
type reading struct {
	used, idle float64
	background float64 // the part of used that went to the background jobs which are still running
}

// schedIdle is Linux's number for the policy that scripts/idle sets.
const schedIdle = 5

func readCPU() (reading, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return reading{}, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return reading{}, err
	}
	s := stat.CPUTotal
	r := reading{used: s.User + s.Nice + s.System + s.Iowait + s.IRQ + s.SoftIRQ + s.Steal, idle: s.Idle}
	processes, err := fs.AllProcs()
	for _, p := range processes {
		if s, err := p.Stat(); err == nil && s.Policy == schedIdle { // it may have ended since the list was made
			s.UTime += uint(s.CUTime + s.CSTime) // compilers come and go between two readings
			r.background += s.CPUTime()
		}
	}
	return r, err
}

func busyShare(from, to reading) float64 {
	used := max(to.used-from.used, 0)
	busy := max(used-max(to.background-from.background, 0), 0)
	return busy / max(used+to.idle-from.idle, gaugeInterval.Seconds())
}
