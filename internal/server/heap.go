package server

import (
	"runtime"
	"sync"
)

// heapFloor is the least that an acceptor allocates between two garbage collections.
//
// Its live heap is small, and it allocates about 4 KB for each transaction, so it would otherwise collect
// many times a second under load. Each collection stops all its threads twice, and on a busy machine
// that takes milliseconds, because it must wait for any thread that is waiting for a CPU. So the floor
// grows with the threads, until a coordinator's collections slow well under 1% of its transactions; see journal/stalls.md.
func heapFloor() int { return min(max(runtime.GOMAXPROCS(0), 8), 32) * (12 << 20) }

// ballast counts as live heap for as long as the process runs. It is never written, so it takes no memory
// itself, and unlike a higher GOGC it adds no more garbage when the live heap is large.
var ballast = sync.OnceValue(func() []byte {
	defer preferHugePages()
	return make([]byte, heapFloor())
})
