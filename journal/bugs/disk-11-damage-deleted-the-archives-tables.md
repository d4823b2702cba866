# disk-11. An acceptor's archive lost its intact tables before it was set aside

**How it showed.** After one wrong byte in Pebble's manifest, `archive.Open` reported damage, but had deleted every table first. What was then set aside for the operator was empty.

**Cause.** That of [disk-4](disk-4-damage-deleted-the-tables.md): Pebble could write before the count of flushes was checked.

**Fix.** An archive that has ever been flushed is first opened read-only, and checked.

**Test.** `TestAnOpenThatFindsDamageDeletesNoTable` (`internal/storage/archive`).

**Cost.** A start reads Pebble's manifest twice. It adds no sync.
