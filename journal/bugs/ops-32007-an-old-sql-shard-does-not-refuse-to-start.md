# ops-32007. A SQL shard of 0.1.0 does not refuse to start after 0.2.0 has moved a slot

**A limit of going back from 0.2.0 to 0.1.0.** It was found by the search of the operator's tools at `aeb32630`.

**How it showed.** After `shard add` of 0.2.0, a PostgreSQL shard was started on 0.1.0. It ran on, warned twice a second of a malformed record, and took no work. A rolling rollback that watches for exits would go on until no replica served. With no slot moved, 0.1.0 served it. `status NAME` does exit 1, and gives the store's error.

**Cause.** A move writes slot records of version 2, and leaves `keelwright_format` as it was. 0.1.0 checks only that table in `Open`, and takes a record that it cannot read for a passing failure.

**Why it stays.** Both programs are released, and no change here can reach them. This build's acceptors refuse every program of 0.1.0, so no such shard can be part of its clusters. The guide to rolling back said that 0.1.0 would not start, and now says what it does.

**Test.** None, since it takes two earlier releases and nothing of this one.
