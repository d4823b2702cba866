package knob

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Live switch can change during a run. scripts/trials/slices reads the names from here, and writes the values
// to a file that every process maps.
type Live int

const (
	HOLD Live = iota
	STRETCH
	POLL
	GAP
	PATIENCE
	SYNCHOLD
	VOTECOPY
	PREPCOPY
	CLIENTCOPY
	LAZYHOLD
	APART
	MPOLL
	MBUSY
	ACKDELAY
	NOSPARE
	NOVAIN
	NOHASTEN
	PROBES
	GAIN
	IDLEQ
	OLD
	X1
	BYTES
	X3
)

// Sums that the script reads.
const (
	Samples Live = 64 + iota
	Queueing
	Windows
	Interval
	Short
	Probes
)

var live = func() *[128]atomic.Int64 {
	f, err := os.OpenFile(os.Getenv("KW_LIVE"), os.O_RDWR, 0)
	if err != nil {
		return new([128]atomic.Int64)
	}
	b, _ := unix.Mmap(int(f.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return (*[128]atomic.Int64)(unsafe.Pointer(&b[0]))
}()

func (k Live) Int(fallback int) int {
	if v := live[k].Load(); v != 0 {
		return int(v - 1)
	}
	return fallback
}

func (k Live) On() bool { return k.Int(0) != 0 }

func (k Live) Micros(fallback time.Duration) time.Duration {
	if v := live[k].Load(); v != 0 {
		return time.Duration(v-1) * time.Microsecond
	}
	return fallback
}

func (k Live) Add(n int64) { live[k].Add(n) }
