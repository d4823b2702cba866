# shard-1007. A repair opens slots without their rows, and never names them

**Fixed.** The outside search of the shards found it.

**How it showed.** A pause of the shard during the repair hid 32 slots from the `DATA LOST` lines.

**Cause.** The command reported only after a clean answer, and the records kept no trace.

**Fix.** The record says that its slot was emptied until a command has reported that.

**Test.** `TestARepairThatIsKilledAndRunAgainNamesEveryEmptiedSlot` (`verify/e2e/shards`).

**Cost.** Each batch of emptied slots takes one more transaction, and may be named twice.
