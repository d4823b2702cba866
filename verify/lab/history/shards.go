package history

import (
	"strconv"

	"github.com/keelwright/keelwright/internal/shard"
)

// To the protocol a shard is a service, so it has a number too. The first shard has its service's own.
const (
	Sharded    = 8     // only so many of the hottest services can have shards
	FirstShard = 60000 // the further shards' numbers begin here
)

// Shard returns the number of one of the service's shards.
func (s Service) Shard(n int) Service {
	if n == 0 {
		return s
	}
	return FirstShard + Service(n-1)*Sharded + s
}

// Whole returns the service that a shard belongs to. Any other is returned as it is.
func (s Service) Whole() Service {
	if s < FirstShard {
		return s
	}
	return (s - FirstShard) % Sharded
}

// String returns the service's name: s0, s1, s1.shard-1 and so on.
func (s Service) String() string {
	if s < FirstShard {
		return "s" + strconv.Itoa(int(s))
	}
	return shard.Name(s.Whole().String(), int(s-FirstShard)/Sharded+1)
}

// ParseService is the inverse of [Service.String].
func ParseService(name string) (Service, error) {
	service, n := shard.Split(name)
	number, err := strconv.ParseUint(service[1:], 10, 16)
	return Service(number).Shard(n), err
}
