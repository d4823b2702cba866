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
	memory.HotFirst(s, l.pending, l.used)
	memory.HotFirst(s, l.idle, l.used)
	memory.HotStart(s, l.segments)
	memory.HotEnd(s, l.run.packed)
	memory.HotFirst(s, l.buffer, l.used)
	memory.HotFirst(s, l.buffer[l.stride:], l.used)
	s.AddBoxed(l.file)
}
