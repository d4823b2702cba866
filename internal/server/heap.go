package server

import (
	"runtime"
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/keelwright/keelwright/internal/knob"
)

// heapFloor is the least that an acceptor allocates between two garbage collections.
//
// Its live heap is small, and it allocates about 4 KB for each transaction, so it would otherwise collect
// many times a second under load. Each collection stops all its threads twice, and on a busy machine
// that takes milliseconds, because it must wait for any thread that is waiting for a CPU.
const heapFloor = 96 << 20

// ballast counts as live heap for as long as the process runs. It is never written, so it takes no memory
// itself, and unlike a higher GOGC it adds no more garbage when the live heap is large.
var ballast = sync.OnceValue(func() []byte {
	if n := knob.Int("MAXP", 0); n > 0 {
		runtime.GOMAXPROCS(n)
	}
	if n := knob.Int("NOGC", 0); n > 0 {
		debug.SetGCPercent(-1)
		b := make([]byte, n<<20)
		_ = unix.Madvise(b, unix.MADV_HUGEPAGE)
		for i := 0; i < len(b); i += 4096 {
			b[i] = 1
		}
		runtime.GC()
		return nil
	}
	defer preferHugePages()
	return make([]byte, heapFloor)
})
