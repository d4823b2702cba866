package shard

// Variable is the name in the environment that makes a store its service's first shard.
const Variable = "KEELWRIGHT_SHARDED"
