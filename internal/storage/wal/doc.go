// Package wal is a checksummed, segmented write-ahead log with group commit.
//
// It has no goroutines and reads no clock. Its owner appends from anywhere,
// calls Sync from the goroutine that waits for the disk, and calls Maintain
// from another, so that Sync is one durable write into blocks that already
// exist. Package direct makes that write without blocking a thread.
//
// # Format
//
// A log is a directory with a manifest and some segment files. Integers are
// little-endian and checksums are CRC-32C. The manifest is replaced atomically.
// Every version of it starts with the magic and the version and ends with the
// checksum, so that a newer format is never mistaken for a flipped bit.
//
//	manifest  | "KWAL" | version:4 | synced:8 | entry ... | checksum:4 |
//	entry     | file:8 | salt:8 | first:8 | size:8 | block:8 |
//
// The entries list the segments, oldest first. first is the index of the
// segment's first record, or 0 if it was still a spare; size is how much of the
// file was prewritten. Every record up to synced is known to have been durable.
//
// A segment is a run of batches, one for each Sync, followed by zeros or by
// whatever an earlier use of the file left. A batch starts on a block boundary
// and is padded to one, so no write touches a block that holds a synced record.
// There may be blocks between two batches that a reader passes over; see pack.go.
//
//	batch     | salt:8 | first:8 | length:8 | records' checksum:4 | header's checksum:4 | record ... | padding |
//	record    | length:uvarint | bytes |
//
// The salt is drawn at random for each use of a file. It tells this segment's
// batches from stale ones, and from record bytes that imitate a batch.
//
// # Torn or damaged
//
// A batch is written only after the one before it was synced, so a crash can
// tear the last batch alone. An unreadable batch is therefore damage if the
// header of a later one exists anywhere, or if the manifest knows of a later
// record. Otherwise it is a torn tail. So damage that is confined to the last
// batch before a crash makes the log look like a slightly older one.
//
// An owner that cannot bear that sets [Options.Twice]. Each write then has the
// batch and a copy of it, in blocks of its own, and either will do. Both were
// whole if the sync returned, so the batch survives the loss of any one block.
// [Log.Seal] makes even the loss of both show as damage.
//
// Open never writes to a segment that it has read. It copies the last batch to
// a new segment, because after a kill or a failed sync the page cache can show
// a batch that the disk does not hold. The new segment's entry ends the old
// segment just before that batch, which also cuts off a torn tail for good.
package wal
