# record-6. The reservation store was late beside a very long snapshot

**Open.** The late locks are fixed, but the rate still falls. In `TestAHotRowKeepsItsRateBesideADump` (`store/postgres/reserve`), one caller fell from 147 commits a second to 23, on a busy machine.

**How it showed.** While a snapshot is kept, each use of a hot row passes all its versions since then. With 5,000 bookings a second offered on skewed rows, the longest part took 4.2 s after twelve minutes, from the start of its prepare until its outcome was applied.
With two million versions made beforehand it took 5.0 to 6.0 s, in four runs.

**Cause.** The store cannot end the snapshot, but it took on more than it could finish. A batch always had room for 16 new parts, even when those ran past its limit. And a prepare could wait in the queue for the three seconds that a vote may take.

**Fix.** The bound on new parts falls as far as one, and while the server is slow a prepare that has waited too long votes no (`sizeBeginnings` and `take`, in `batcher.go`).
A part is tried before its vote, within the batch's second. So a row that has become slower than that gets no vote, and leaves no outcome to apply.

With two million versions the longest part now took 2.7 to 3.0 s, in four runs, and with six million 3.1 s, in one. Beside a real snapshot of twelve minutes it took 3.6 s, and had not risen by a tenth of a second in the last six.

**Tests.** `TestLocksAreReleasedInTimeThoughARowHasManyVersions` (`store/postgres/reserve`). The real run is `go test ./store/postgres/reserve -timeout 20m -run LongSnapshot -snapshot 12m`.

**Cost.** The store still gets slower for as long as the snapshot lasts, and refuses more. A `Custom` whose outcome uses a hot row that its `Reserve` does not is not measured before the vote, and is handled as in [sql-4](sql-4-slow-outcomes-stopped-the-store.md).
