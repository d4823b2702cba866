package scenario

import (
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/verify/lab/history"
)

const maxShards = 64

// MostShards returns how many shards each of the hottest services has by the end.
func (s *Scenario) MostShards() int {
	most := max(s.Cluster.Shards, 1)
	for _, e := range s.Events {
		if e.Do == AddShard {
			for range e.starts(s.Duration) {
				if most++; most > maxShards { // the scenario is being validated, and will fail
					break
				}
			}
		}
	}
	return most
}

// ShardedServices returns how many services have shards. They are the hottest.
func (s *Scenario) ShardedServices() int {
	if s.MostShards() == 1 {
		return 0
	}
	return min(s.Cluster.Services, history.Sharded)
}

// dealShards names a process for each shard. One that is added later runs from the start, and has no slots until then.
func (s *Scenario) dealShards(add func(name string, services []int)) {
	for service := range history.Service(s.ShardedServices()) {
		for n := range s.MostShards() {
			add(fmt.Sprintf("service-%d-shard-%d", service, n), []int{int(service.Shard(n))})
		}
	}
}

func (s *Scenario) validateShards(p *problems) {
	if s.ShardedServices() == 0 {
		return
	}
	p.require(s.MostShards() <= maxShards, "a service would have more than %d shards", maxShards)
	p.require(s.Cluster.System == "keelwright" && !s.Cluster.SQL(), `shards need the system "keelwright" and the store "embedded"`)
	for _, e := range s.Events {
		hitsStores := slices.ContainsFunc(e.Target, func(sel Selector) bool { return sel.Kind != Acceptor && sel.Kind != Client })
		p.require(!e.Do.LosesDisk() || !hitsStores, "with shards, %s cannot be done to services: the lab does not repair a shard", e.Do)
		p.require(e.Do != AddShard || e.For == nil, "add-shard cannot be undone")
	}
}
