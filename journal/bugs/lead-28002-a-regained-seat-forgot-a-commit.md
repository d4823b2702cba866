# lead-28002. Machines that got their seats back from spares had forgotten a commit, and a key committed twice

**Fixed.** The search of suspected wrong answers at `aeb32630` found it. It took no lost or old disk.

**How it showed.** In a group of four, an order committed while spares held two seats, and its service then stayed down. The first machines got their seats back. With one more acceptor down, a snapshot of the store from before the order was served.

**Cause.** A machine that regains a seat keeps its disk, and passed for a member that had been away. But the spare had counted in majorities for that seat, and its uncovered commits left with it.

**Fix.** Such a disk is [partial](../who-has-the-record.md) until it has been handed the record. It knows that from the generation of its seat, which is later than in its log's layout.

**Tests.** `TestADiskThatMayLackACommitLetsNoWorkBegin`, and the planted bug `regained-seat-is-whole`.

**Cost.** One handover of the record from each member.
