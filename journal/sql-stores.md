# The SQL stores: replicas, doubt, and what the servers really do

The embedded store has one process and one mutex. A SQL store has several replicas, and any statement may fail without
saying whether it ran. Everything here was seen on PostgreSQL 15 and MariaDB 10.11.19, on twelve cores that other work
kept at a load average of 60 to 140. So the rates are rough, and the failures are those of a starved machine.

## One row is the lock and the fence

A part begins by inserting its key into a table. Uncommitted, the row keeps a second replica out; committed, it is the
fence. That costs one insert a part, and later one delete.

**The floor.** `Forget` may delete the row just as a late repeat inserts it. The options were to lock the floor's row, to
check the floor in the insert's own statement, or to read it afterwards. A prepared transaction would keep the lock, so one
stuck part would block pruning. One statement has one snapshot, which can be older than both the commit and the deletion
while the unique index is newer. Reading afterwards is right, and in PostgreSQL shares the insert's round trip. This is why
the stores fix the isolation level. `TestTheFloorIsReadInALaterSnapshot` holds an insert in exactly that gap.

**A prepare in doubt.** The contract said that a failed `Prepare` must leave nothing held, which suggests rolling back after
a broken connection. With replicas that breaks atomicity: the other one can see the part held and vote for it. With that
clean-up planted, the test of a lost answer commits and applies nothing. So the contract changed: only `Abort` discards.

**Two replicas at once.** The second votes prepared if the part is held or committed. Otherwise it tries five times and
votes no. That is safe beside the first one's yes, because ballot 0 carries only *prepared*.

## MariaDB

- **`XA COMMIT` can succeed and commit nothing.** A throwaway program prepared 1,000 inserts, closing each connection while
  another repeated `XA COMMIT` until it stopped getting `XAER_NOTA`. All 1,000 succeeded, and 26 rows were missing.
  `XA RECOVER` listed none until the server was restarted, and then all 26. The likely cause is that a closing connection
  offers its transaction to others before it tells InnoDB. Retrying on `XAER_NOTA`, the obvious answer to "still attached
  elsewhere", aims right at that moment. Worse, the participant would then let the acceptors forget, and abort the part
  after the next restart. So a connection holds a user lock while it has a part, and others wait until that has been free
  for 100 ms. If the wait is ever too short, `Commit` and `Held` still see the uncommitted fence row by a dirty read: the
  part stays locked until the server restarts, but its outcome is kept.
  A stress test through the store passed even without the wait, so it was replaced by one that watches when the statement is sent.
- **`XA ROLLBACK` is not durable**: the conformance suite found an aborted part held again after a crash. `Abort` now
  ends with a committed write.
- **`SKIP LOCKED` fails with error 1180 when `innodb_lock_wait_timeout` is 0**, and the next value is a whole second, which
  is too long to sit in a deadlock between services. The store keeps 0, and `mysql.Patiently` lifts it for one statement.
- A prepared transaction occupies its connection. Disconnecting after each prepare would free it, but would put every
  commit behind that 100 ms. So the connection is kept, and `idle_transaction_timeout` takes it from a frozen replica.

**Overload** took three tries. Each row is one run of `scenarios/mariadb.toml`, about 19,800 bookings. Admission control
arrived between the second and third, and the machine's load varied, so only the large steps mean anything.

| the store | committed | transactions | longest to settle |
| --- | --- | --- | --- |
| `8a2de25`: each abort has its own `XA RECOVER` and write; 500 ms wait for a connection | 159 | 30,353 | 32.7 s |
| aborts share those statements | 1,236 | 83,167 | 11.3 s |
| `6b7c974`: and the wait is 20 ms | 1,304 | 87,582 | 6.2 s |
| `3362293`: 100 ms, and a full pool is no longer a conflict, which clients retry | 7,514 | 20,936 | 4.1 s |

The first three broke P4. In the first, aborts queued in the store for tens of seconds. In the next two the decisions
themselves came late, under four transactions a booking with the acceptors starved of CPU; that was removed by ending
the retries, and is explained in [patience.md](patience.md). PostgreSQL, whose held parts need no connection, committed about 16,000 on the same machine.

## Timing a lock that two replicas share

The first run on PostgreSQL reported three locks held through a 6 s pause or cut. In two, the other replica had released
the lock, and the lab had not recorded it. In the third, the replica was paused between learning the outcome and recording
the release, and the other never saw the part held. Asking that *every* replica can talk would have excused these, and
also a survivor that never takes over. The rule in `docs/internals/lab.md` excuses only the time in which a single replica could
have recorded the release, and `TestSettleWithReplicas` has a case on each side of it.

## Rate

`go test ./store/postgres -run '^$' -bench Bookings -benchtime Nx`, in bookings a second, one run each. The aim is 80% of
the same statements with no coordinator.

| N | through Keelwright | same statements, no coordinator | and no fence either |
| --- | --- | --- | --- |
| 8,000 | 1,059 | 1,311 (81%) | 1,595 (66%) |
| 30,000 | 1,617 | 1,593 (102%) | 2,163 (75%) |

A ratio above 100% shows how noisy the machine was, so these do not settle whether the aim is met. Both runs were also
too short to reach pruning. They do suggest that the fence costs at least as much as the coordinator.

Later, with N = 60,000 on [an idle 32-core machine](comparisons.md), where each side ran for 34 to 51 s:

| run | through Keelwright | same statements, no coordinator | share |
| --- | --- | --- | --- |
| 1 | 1,180 | 1,184 | 100% |
| 2 | 1,458 | 1,739 | 84% |
| 3 | 1,701 | 1,688 | 101% |

The aim is met in all three, although the rate itself varies by more than the margin.

**Commits.** The stores are in `8a2de25`. The other ways to check the floor were only argued.
