package transport

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Packets that follow each other to one address, as a copy does its original, pass through the kernel as one. They are cut
// apart as late as it can, often by the network card. journal/copies.md has what that saves.

// maxSegments keeps such a send well within the kernel's limits.
const maxSegments = 16

// A segmentSize is the control message that says where to cut.
type segmentSize struct {
	unix.Cmsghdr
	bytes uint16
}

// canSegment asks first, because a kernel that did not know of it would send the packets as one.
func canSegment(fd int) bool {
	_, err := unix.GetsockoptInt(fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil && kGSO
}

// segmentable counts the packets at the front that can be sent as one. Only the last may be shorter.
func segmentable(packets []Packet) (n int) {
	first := packets[0]
	for n = 1; n < min(len(packets), maxSegments); n++ {
		if p := packets[n]; p.Addr != first.Addr || len(p.Data) > len(first.Data) || len(p.Data) == 0 || len(packets[n-1].Data) < len(first.Data) {
			break
		}
	}
	return n
}

// attach has the kernel cut a message into packets of the given size.
func (c *segmentSize) attach(h *unix.Msghdr, size int) {
	c.Level, c.Type, c.bytes = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(size)
	c.SetLen(unix.CmsgLen(2))
	h.Control = (*byte)(unsafe.Pointer(c))
	h.SetControllen(unix.CmsgSpace(2))
}
