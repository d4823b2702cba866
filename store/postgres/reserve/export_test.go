package reserve

// Queued returns how many calls are waiting for a batch.
func (s *Store) Queued() int {
	s.batcher.mu.Lock()
	defer s.batcher.mu.Unlock()
	return len(s.batcher.finishing) + len(s.batcher.beginning)
}

// Failovers is the count that the store gives its service.
func (s *Store) Failovers() uint64 { return s.program.anchor.Failovers() }
