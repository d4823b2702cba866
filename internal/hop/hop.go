// Package hop is scaffolding for a trial. It traces one transaction in 16, and has switches that change during a run.
package hop

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

//go:linkname Now runtime.nanotime
func Now() int64

type Record struct {
	Key        uint64
	At         int64
	Aux        uint32
	Point, Svc uint16
}

const (
	Due = iota + 1
	SubmitOut
	SubmitIn
	PrepareOut
	PrepareIn
	VoteOut
	VoteIn
	AOut
	AIn
	BOut
	BIn
	DecisionOut
	DecisionIn
	Told
	GC
)

var Names = []string{"gcS", "gcA", "gcC", "procsS", "procsA", "procsC", "fix", "cap", "stretch", "prompt", "nocopy", "gain", "a", "b", "c", "d", "e", "f", "g", "h"}

const (
	GCS = iota
	GCA
	GCC
	ProcsS
	ProcsA
	ProcsC
	Fix
	Cap
	Stretch
	Prompt
	NoCopy
	Gain
	A
	B
	C
	D
	E
	F
	G
	H
)

var (
	Knobs     = new([32]int16)
	records   []Record
	used      atomic.Int64
	Role      = 2
	Stamp     uint32
	gc, procs atomic.Int32
)

func Map(path string, size int) unsafe.Pointer {
	f, _ := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	defer f.Close()
	f.Truncate(int64(size))
	b, err := syscall.Mmap(int(f.Fd()), 0, size, 3, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return unsafe.Pointer(&b[0])
}

func Start(role int) {
	dir := os.Getenv("HOP")
	if Role = role; dir == "" || records != nil {
		return
	}
	Knobs = (*[32]int16)(Map(dir+"/knobs", 4096))
	records = unsafe.Slice((*Record)(Map(fmt.Sprintf("%s/t-%d-%d", dir, role, os.Getpid()), 24<<22)), 1<<22)
	watchGC()
	if role == 1 {
		go func() {
			m := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
			var cycle, at uint64
			for range time.Tick(25 * time.Millisecond) {
				if metrics.Read(m); m[3].Value.Uint64() != cycle {
					cycle, at = m[3].Value.Uint64(), m[2].Value.Uint64()
				}
				if On(D) && m[2].Value.Uint64()-at > (m[1].Value.Uint64()-m[0].Value.Uint64())*7/10 {
					runtime.GC()
				}
			}
		}()
	}
}

func watchGC() {
	runtime.SetFinalizer(new([64]byte), func(*[64]byte) {
		records[used.Add(1)-1] = Record{At: Now(), Point: GC}
		watchGC()
	})
}

func Or[T ~int | ~int64](knob int, unit, usual T) T {
	if v := Knobs[knob]; v != 0 {
		return T(v) * unit
	}
	return usual
}

func On(knob int) bool { return Knobs[knob] != 0 }

var sched atomic.Int32

func Apply() {
	if v := int32(Knobs[A]); Role == 1 && sched.Load() != v && sched.Swap(v) != v {
		go func() {
			tasks, _ := os.ReadDir("/proc/self/task")
			for _, t := range tasks {
				var tid int
				fmt.Sscan(t.Name(), &tid)
				unix.SchedSetAttr(tid, &unix.SchedAttr{Runtime: uint64(max(v, 0)) * 1000, Nice: min(v, 0)}, 0)
			}
		}()
	}
	if v := int32(Knobs[GCS+Role]); gc.Load() != v && gc.Swap(v) != v {
		go debug.SetGCPercent(Or(GCS+Role, 1, 100))
	}
	if v := int32(Knobs[ProcsS+Role]); procs.Load() != v && procs.Swap(v) != v {
		go runtime.GOMAXPROCS(Or(ProcsS+Role, 1, runtime.NumCPU()))
	}
}

func Note(digest []byte, point int, service string, aux uint32) {
	if digest[0]&15 != 0 || records == nil {
		return
	}
	n := 0
	for _, c := range service {
		if c >= '0' && c <= '9' {
			n = n*10 + int(c-'0')
		}
	}
	records[used.Add(1)-1] = Record{binary.LittleEndian.Uint64(digest), Now(), aux, uint16(point), uint16(n)}
}
