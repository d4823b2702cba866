package transport

import (
	"os"
	"strconv"
	"time"
)

// Scaffolding for trials.
func knob(name string, usual int) int {
	if v, err := strconv.Atoi(os.Getenv("K" + name)); err == nil {
		return v
	}
	return usual
}

var (
	kTwins    = knob("T", 1) == 1
	kGSO      = knob("S", 1) == 1
	kSpare    = knob("P", 1) == 1
	kMaxRide  = time.Duration(knob("MR", 16)) * time.Millisecond
	kMax      = time.Duration(knob("M", 24)) * time.Millisecond
	kGain     = time.Duration(knob("GAIN", 8))
	kDecay    = time.Duration(knob("D", 32))
	kIdle     = time.Duration(knob("IDLE", 500)) * time.Microsecond
	kAnnounce = time.Duration(knob("A", 2000)) * time.Microsecond
	kHold     = knob("H", 1) == 1
	kRide     = time.Duration(knob("R", 8))
	kInterval = time.Duration(knob("I", 0)) * time.Microsecond
	kRTO      = time.Duration(knob("O", 0)) * time.Microsecond
	kBeat     = time.Duration(knob("B", 400)) * time.Microsecond
	kGap      = time.Duration(knob("G", 150)) * time.Microsecond
)
