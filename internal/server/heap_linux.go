package server

import (
	"github.com/keelwright/keelwright/internal/knob"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeap is about what a coordinator's heap reaches at 30,000 transactions a second.
const hugeHeap = 256 << 20

// preferHugePages asks for huge pages for the heap's next growth, which saves page faults and misses of the TLB.
//
// Go has no setting for that. But it never unmaps its heap,
// and fills the lowest free addresses first, so the advice outlasts the slice that it is given for. The slice is never
// written, and takes no memory.
func preferHugePages() {
	if knob.Env("SMALL") != 0 {
		return
	}
	_ = unix.Madvise(make([]byte, hugeHeap), unix.MADV_HUGEPAGE) // a kernel that has none is only slower
	debug.FreeOSMemory()
}
