package reserve

// Queued returns how many calls are waiting for the next batch.
func (s *Store) Queued() int {
	s.batcher.mu.Lock()
	defer s.batcher.mu.Unlock()
	return len(s.batcher.queue)
}
