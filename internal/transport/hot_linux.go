package transport

import "github.com/keelwright/keelwright/internal/spare"

// listHot adds what the first packets of a read use, and the first of a write.
func (s *socket) listHot(set *spare.HotSet) {
	spare.Hot(set, &s.fd)
	spare.Hot(set, s.in.detail(0))
	spare.Hot(set, &s.in.headers)
	spare.Hot(set, &s.buffers[0])
	spare.Hot(set, &s.buffers[1])
	spare.Hot(set, s.out.detail(0))
}
