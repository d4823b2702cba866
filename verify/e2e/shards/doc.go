// Package shards tests services that span several stores, on a real cluster and real databases.
package shards
