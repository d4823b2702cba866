package protocol

import (
	"slices"
	"strconv"
	"strings"
)

// To the protocol a shard is a service like any other. Its name matters only because a client that may address
// a service may address its shards.

// MaxShards leaves each of a service's shards enough slots for an even spread.
const MaxShards = 256

const shardInfix = ".shard-"

// ShardName returns the name under which a shard is served. The first keeps the service's own, and so its store.
func ShardName(service string, shard int) string {
	if shard == 0 {
		return service
	}
	return service + shardInfix + strconv.Itoa(shard)
}

// SplitShard is the inverse of [ShardName].
func SplitShard(name string) (service string, shard int) {
	if i := strings.LastIndex(name, shardInfix); i > 0 {
		digits := name[i+len(shardInfix):]
		if n, _ := strconv.Atoi(digits); n > 0 && n < MaxShards && digits[0] > '0' {
			return name[:i], n
		}
	}
	return name, 0
}

// WholeService returns the service that a shard belongs to. Any other name is returned as it is.
func WholeService(name string) string {
	service, _ := SplitShard(name)
	return service
}

// SpanShards reports whether two operations are for shards of one service.
func SpanShards(ops []Op) bool {
	for _, op := range ops {
		if service, shard := SplitShard(op.Service); shard > 0 && slices.ContainsFunc(ops, func(other Op) bool {
			return other.Service != op.Service && WholeService(other.Service) == service
		}) {
			return true
		}
	}
	return false
}
