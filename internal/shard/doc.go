// Package shard spreads one service over many stores. Paxos knows nothing of it: a shard is an ordinary service with
// a name of its own, and a transaction's id certifies the shards that were really asked.
//
// A key hashes to one of 1,024 slots. Each store has a [Record] for every slot, and those are the only authority.
// A caller's [Map] is a cache, which a [Redirect] corrects.
//
// Slots move by transactions whose steps are [Order]s. Five rules keep that safe, and two more cover restores.
// Package verify/model/shards checks that each is needed.
//
//  1. Fence. Work reads its slot's record in its own local transaction, and goes on only if the slot is open.
//     The store does the same for each row that anybody writes.
//  2. Drain. The source copies nothing until all work that found the slot open has ended. No timeout replaces this.
//     Work from before the split found no slot, so the first move has the store refuse any more, and waits for all that it holds.
//  3. Carry the keys. An idempotency key has a slot of its own, and its claims are copied with that slot's rows.
//     So are the [Restores] in which the slot may have lost some.
//  4. Switch in one transaction. Each end checks that it is at the same position of the same move.
//     The target must have the source's [Digest], and the source later deletes only rows that still have it.
//  5. Reopen only through the record, which a prepared switch holds locked.
//  6. Doubt a restored store. A record counts only in the store generation in which it was opened.
//     The doubt is then written into the record, where the store's guard and every replica see it.
//  7. Match the names. A move counts only if both ends name it alike, since a restore can bring one end back from a
//     past in which the slot was moved too. Otherwise a repair takes the slot for emptied.
//
// The package has no sockets, files or clock.
//
//	slot.go        slots, and the names of shards
//	record.go      what a store keeps of a slot, and order.go how that changes
//	generation.go  which of two records is the later, and lineage.go whether it came of the other
//	store.go       what a store must offer, page.go what is copied, and digest.go how that is checked
//	table.go       what a shard tells others, and map.go what they make of it
//	redirect.go    the answer to work that came to the wrong shard
//	events.go      whose an event in the outbox is
//	plan.go        which slots to move or mend next
package shard
