package reserve

// Queued returns how many calls are waiting for a batch.
func (s *Store) Queued() (n int) {
	s.batcher.mu.Lock()
	defer s.batcher.mu.Unlock()
	for _, shard := range s.batcher.shards {
		n += shard.waiting()
	}
	return n
}
