//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// The vandal is a client with a credential of its own, which looks up ids that it has invented.
// Nothing is promised to it, and the record excuses nothing on its account.
const (
	vandal       = "vandal"
	vandalRate   = 4000 // lookups a second
	inventedMark = 0xbad1dbad1dbad1d0
)

// The snoop is a client of another name, which tries the keys under which others have committed.
const snoop = "snoop"

func ownProfile(client string) string { return client + ".toml" }

func (r *rig) startWithOwnProfile(client string) {
	r.mustRun("issue", "client", client, "--any-service", "--authority", "cluster/authority.toml", "--out", ownProfile(client))
	r.start(client)
}

// snooping has the snoop at work while every other process restarts.
func snooping(r *rig) {
	r.startWithOwnProfile(snoop)
	r.sleep(4, 5)
	restarts(r)
	r.stop(snoop)
}

// invented reports whether an id is the vandal's, by the mark with which its digest begins.
func invented(id string) bool {
	return strings.Contains(id, fmt.Sprintf("-%016x", uint64(inventedMark)))
}

// vandalize alters ids that it has minted, so that they have a live epoch and look real.
func (c *client) vandalize(ctx context.Context) {
	const tick = 50 * time.Millisecond
	var id keelwright.ID
	for ; ctx.Err() == nil; sleep(ctx, tick) {
		soon, cancel := context.WithTimeout(ctx, tick)
		if tx, err := c.Begin(soon, c.ops(vandal, c.random)...); err == nil {
			id = tx.ID()
		}
		cancel()
		for i := range vandalRate / int(time.Second/tick) {
			id := id
			binary.BigEndian.PutUint64(id[12:], inventedMark)
			binary.BigEndian.PutUint32(id[20:], c.random.Uint32())
			c.calls.Go(func() {
				call, cancel := context.WithTimeout(ctx, 3*time.Second)
				defer cancel()
				since := now()
				if _, err := c.Lookup(call, id); err == nil && i == 0 {
					c.record.add(event{Kind: served, Since: since})
				}
			})
		}
	}
}

// vandalism lets the vandal loose with all well, with F acceptors away, and through a restart.
func vandalism(r *rig) {
	r.startWithOwnProfile(vandal)
	r.sleep(25, 26)
	pivot := r.anyOf(r.acceptors)
	away, _ := r.around(pivot)
	r.kill(away...)
	r.sleep(12, 13)
	r.kill(pivot)
	r.start(pivot)
	r.sleep(8, 9)
	r.mustRun("revoke", "client/"+vandal, "--authority", "cluster/authority.toml")
	r.record.add(event{Kind: revoked, Node: vandal})
	r.start(away...)
	r.sleep(7, 8)
	r.kill(vandal)
}
