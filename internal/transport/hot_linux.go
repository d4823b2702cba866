package transport

import "github.com/keelwright/keelwright/internal/spare"

// listHot adds what the first packets of a read use, and the first of a write.
func (s *socket) listHot(set *spare.HotSet) {
	spare.HotFields(set, s, &s.packets[2])
	spare.HotFields(set, s.in.detail(2), &s.in.headers[3])
	spare.HotFirst(set, s.buffers[0][:], smallPacket)
	spare.HotFirst(set, s.buffers[1][:], smallPacket)
	spare.HotFields(set, s.out.detail(1), &s.out.headers[2])
}
