# disk-10. The embedded store silently dropped its last synced batch if that was damaged

**Fixed,** as far as any design can. `Open` still cannot know, but `Serve` refuses a store that has lost a committed part; see [the rule for stores](../store-identity.md). The test is the last case of `TestTheLossOfAWholeSyncedWriteIsNoticed`. What follows describes the state before that.

**How it showed.** After a crash and one wrong bit in the last block of the log, `Open` reported nothing, and a part that had its vote was gone.

**Cause.** A last batch that fails its checksum looks the same whether it was torn or was synced and then damaged.

**Fix.** The two cannot be told apart without a later write, so the damage is made harmless. Each write has the batch twice, in separate blocks, under the one sync (`wal.Options.Twice`). If the sync returned, both copies were whole,
and the reader takes either. Also, a store that goes idle records the log's end in its manifest (`Log.Seal`), so from then on even the loss of both copies is `ErrDamaged`.

**What is left.** A disk that has lost all that was written for a sync is, bit for bit, one that crashed before the write. A second sync for each vote would double the wait for the disk, and would not end this:
its marker is one more block, and losing it together with the batch is the same fault as losing both copies. Any rule by which `Open` refused that disk would also refuse one after a plain power cut.
Only another machine can know, and the acceptors do not record which services each commit had, so the service is seldom told.
Somebody else has checked this argument, and it holds. Even an acceptor that knew could not give the part back, since it saves no payloads (C4).

The loss is then that of a restore, and is never confirmed: `Await` and `ReadYourWrites` fail for such a part, however late they ask ([part-6](part-6-a-restored-store-confirms-a-lost-part.md)). If what was lost is only the record of an outcome, the part is still held, and is finished again.

**Tests.** `TestAFlippedBitInASyncedVoteIsNoticed`, `TestADamagedBlockLosesNoVoteHoweverSoonTheCrashComes` and `TestTheLossOfAWholeSyncedWriteIsNoticed` (`store/embedded`), whose last case is expected to fail.
`TestALogThatWritesTwiceSurvivesEveryFlippedByteOfABatch` (`internal/storage/wal`).

**Cost.** The store writes twice as many bytes of log, and makes two syncs in the background each time it goes idle. In one run of `BenchmarkBookings` on a shared machine it still did 100,000 a second, and the p50 at 30,000 went from 1.1 to 1.8 ms.
Old logs are read as before. An older build takes a new log for damaged, and leaves it alone. Acceptors still write once, since the protocol bears an old disk.
