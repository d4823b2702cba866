package stream

import (
	"sync"
	"time"
)

// keepers bounds the transactions that wait for an unreachable service to look up their keys. Each would wait out its whole
// time limit, on one of its caller's threads, only to be told what the agent can say at once: that the outcome is unknown.
type keepers struct {
	mu sync.Mutex
	of map[string]*keeper // of the services that keep a key of some transaction under way
}

type keeper struct {
	waiting     int
	unreachable time.Time // when it was last found so, unless it has been part of a commit since
}

// mostWaiting are enough to notice that the service is back.
const mostWaiting = 4

func (k *keepers) enter(service string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.of == nil {
		k.of = map[string]*keeper{}
	}
	if k.of[service] == nil {
		k.of[service] = new(keeper)
	}
	found := k.of[service]
	if found.waiting >= mostWaiting && time.Since(found.unreachable) < time.Second {
		return false
	}
	found.waiting++
	return true
}

func (k *keepers) leave(service string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.of[service].waiting--; k.of[service].waiting == 0 {
		delete(k.of, service)
	}
}

func (k *keepers) noteUnreachable(service string) { k.note(time.Now(), service) }

func (k *keepers) noteCommit(services []string, key *Key) {
	if key != nil {
		services = append(services, key.Service)
	}
	k.note(time.Time{}, services...)
}

func (k *keepers) note(unreachable time.Time, services ...string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, service := range services {
		if found := k.of[service]; found != nil {
			found.unreachable = unreachable
		}
	}
}
