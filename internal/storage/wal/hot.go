package wal

import memory "github.com/keelwright/keelwright/internal/spare"

// ListHot implements [memory.HotLister]. It lists nothing during a Sync.
func (l *Log) ListHot(s *memory.HotSet) {
	if !l.syncMu.TryLock() {
		return
	}
	defer l.syncMu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	memory.Hot(s, l)
	memory.Hot(s, &l.mu)
	memory.HotStart(s, l.pending)
	memory.HotStart(s, l.idle)
	memory.HotStart(s, l.segments)
	memory.HotEnd(s, l.run.packed)
	memory.HotStart(s, l.buffer)
	memory.HotStart(s, l.buffer[l.stride:])
	s.AddBoxed(l.file)
}
