// Package approval remembers, for a short while, which topics a broker has shown to be durable.
package approval

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// Lifetime is how long an answer is used. Asking for each event would not be safer: an operator who
// weakens a topic endangers the events that it has acknowledged already.
const Lifetime = 10 * time.Second

// A Cache is safe for concurrent use.
type Cache struct {
	// Check asks the broker about a topic. It returns an error unless the topic is durable.
	Check func(ctx context.Context, topic string) error

	asking   singleflight.Group
	mu       sync.Mutex
	since    time.Time
	approved map[string]bool
}

// Require returns nil if the topic has lately passed the check. A refusal is not remembered.
func (c *Cache) Require(ctx context.Context, topic string) error {
	c.mu.Lock()
	if time.Since(c.since) > Lifetime { // which also bounds the map
		c.since, c.approved = time.Now(), map[string]bool{}
	}
	approved, known := c.approved, c.approved[topic]
	c.mu.Unlock()
	if known {
		return nil
	}
	return Await(ctx, &c.asking, topic, func() error {
		err := c.Check(ctx, topic)
		if err == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			approved[topic] = true
		}
		return err
	})
}

// Await calls do, or joins a call with the same key that is under way. It returns when ctx ends, even if do does not.
func Await(ctx context.Context, calls *singleflight.Group, key string, do func() error) error {
	select {
	case result := <-calls.DoChan(key, func() (any, error) { return nil, do() }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}
