# Recording and checking every transaction

**The problem.** A booking with five services makes about 27 events. That is 4 million a second at 150,000 bookings a
second, and a billion in `endurance`. They must survive SIGKILL, since the last events before a crash are the ones that
matter, and recording them must not show in the waits being measured.

## Recording

A `write` for each event survives a kill but costs a system call; a buffer is cheap but loses the tail. A shared mapping
has both virtues, and two costs of its own. Dirty pages would be written back to the disk whose syncs are under test, so
live recordings are kept in memory. First touches fault, so a goroutine maps and populates the next 1 MiB block ahead.

Fixed records of 40 bytes would have needed no decoder, but come to over 1 KB a booking, or about 40 GB for `endurance`,
mostly repeated ids. That was arithmetic; it was not built. Records instead point back to an id already in the block and
hold the time as a delta. That takes a mutex rather than an atomic add, which also puts each recording in order of time.

Measured, on the 32-core VM with other work running:

- 316 ns for a participant's four events, uncontended (`BenchmarkPart`, on tmpfs).
- 488 bytes a booking, on a synthetic history of 4.5 million five-service commits.

## Checking

Every promise concerns one transaction, so there is no search as there is for linearizability: the job is only to bring
each transaction's events together. Checking as the run goes would compete with the system for cores, and a transaction is
not finished until the stores are read after the drain. So the check comes afterwards: a counting sort of 24-byte
references by id hash, over as many partitions at a time as fit 1.5 GiB.

The whole analysis of the synthetic history took 0.93 s for 1 million bookings, and 4.3 s for 4.5 million, which needs two
passes. `endurance` should need about 15; that size has not been timed.

## Judgements in P4

- **Clients.** P4's condition does not mention the client. Timing a transaction until its client is told would blame the
  system for a dead or cut-off client; ignoring clients would miss a lost answer. So locks are timed whatever the client's
  state, and the client's wait only while it too can reach the majority.
- **One majority for all.** Two participants that each reach a different majority do not meet the condition.
- **Locks and crashes.** A lock with no release may have been lost with an unsynced write, or may still be held. The
  grants and releases alone cannot tell these apart, so a restarted process records what it finds held.
- **Unknown faults are errors.** Guessing that a new kind of fault excuses a delay could hide a violation.

One mistake so far: every process that a cut named counted as "under a fault". The far side of a cut is by default
everyone else, so isolating one acceptor would have left no bystanders, just when their figures matter.

A "no" and a "prepared" from one service are not a violation, since a repeated prepare may fare differently and ballot 0
carries only *prepared*. Nor is *aborted* for an id that was refused.

## When is a disk lost?

`old-disk` at 2,000 bookings a second broke P4 for 36 of 121,784 transactions. At 40 s acceptor 0 is killed, to return a
second later with an old disk, and acceptor 2 dies for ten. All 36 were submitted within 17 ms after those kills, before
their clients noticed, in epochs that the dead boots had opened. They waited 9.2 s for acceptor 2. The checker dated the
loss at the kill, so for them acceptor 0 had lost nothing "since the transaction began", and made a majority with acceptor 1.

The checker now dates it at the restart, for two reasons. The event is defined as "kill, and restart with the disk as it
was", and until the restart no process can see which disk that will be. And the two acceptors that remain cannot tell such
a transaction from one that the dead boots committed a moment earlier, so the rule that a bad disk never completes a bare
majority makes them wait, which is what the scenario is there to demand.

What this does not show:

- **That no system could do better.** The participants can tell the two cases apart: none of the 36 had been asked to
  prepare before the kill. One that promised durably never to prepare would prove an abort safe. Ours keep no durable
  "no" (which is why ballot 0 carries only *prepared*), so that would be a change to the protocol and to every store.
- **That the checker is exactly as strict.** It now also excuses a transaction that was submitted while the acceptor was
  down, for as long as the only majority includes that acceptor. P1 to P3 are untouched, and so is every transaction
  submitted after the restart. `TestSettle` has cases a millisecond either side of it.

The run also showed something avoidable. The 36 took their locks 1.1 s after the kill, when their clients resubmitted and
a survivor asked the services to prepare in an epoch for which it had no quorum. It now declines to ask, which decides them no
sooner, but they hold nothing while they wait. [lost-disks.md](lost-disks.md) has the wait that remains.

**Commits.** The recording and the checker are in `240abb4`, and the dating of a lost disk in `81508a3`. The other ways to record were only argued.

## Exactly what is timed

**P4's condition** holds for a transaction while there is one majority of acceptors that can talk among themselves and
with each of its participants. Two processes can talk if both are running and neither direction is cut. Loss, delay,
slow disks and slow services excuse no lock. An acceptor is left out of the majority while its disk is full, and for good
if it restarts with a wiped, old or corrupted disk after the transaction's submit. The five seconds start again whenever the
condition lapses.

A transaction is **pending** in two ways, and each is timed:

- *A service holds its lock.* The clock runs from the submit (or, if the client was cut off or paused then, from when
  that ended or the first lock was granted) until the release. It runs whatever becomes of the client. A lock that dies
  with its process ends there; one that the restarted process finds in its store carries on. A lock granted to a
  straggling prepare after the decision is timed from its own grant.
- *Its client is waiting.* The clock runs from the submit until any answer, even *unknown*, but only while the client can
  talk to that majority too. A client that dies is owed nothing. For this clock alone, a client cannot talk to a majority
  while the scenario delays every packet between it and each member by more than 5 s there and back, since no system could then answer in
  time. Any shorter delay excuses nothing, and neither does jitter. `run.json` lists those times under `slow_links`.
  Locks get no such allowance. So if a submit that the scenario held up for 5 s arrives after all and takes locks, that is still reported.

A transaction may therefore end the run pending without breaking a promise, for instance in a service that never came
back. Those are counted in `unsettled`. How long a status query takes is not checked.

For P4, a service can talk while its database is up and any one replica can, so the survivor has five seconds to finish a
lost replica's work. The exception is a lock whose end only one replica can record, because it has not yet prepared it or
is in the middle of releasing it. That is timed while that replica can talk, unless another finds it in the database.

With `style = "steps"`, `submit` is recorded before the client asks to commit, and names the services that it called. The report's lock times
begin at the step.

One id in 256 is queried during the run, and again after it. Below 1,000 bookings a second, every id is queried after the run.
A run in which no query was answered has no verdict, and exits 2 unless it broke a promise. If you write a checker, expect a participant to vote again
when a prepare is repeated, and to learn and release again after a restart.

Above ten million bookings, every transaction is still checked, but the history that is kept has only the listed
violations and one transaction in a hundred. `check` then judges those, and leaves the reports alone.

## With SQL stores

A `power-loss` that hits all the replicas of a service crashes its server too, for as long, and that is reported in the same way. The
server loses what it had not handed to the operating system. The lab cannot take away what the operating system had not yet synced.

With `cluster.queue_statements = true` and `store = "postgres"`, the handler passes its one statement to [`postgres.Queue`](../docs/guides/postgresql.md#a-handler) instead of waiting for
its result. The history then has a lock from when it was asked for, so `lock_ms` includes the wait for it.

Other faults of the network and the disk do not reach the servers. Their CPU, context switches and syncs (in PostgreSQL, those of
its write-ahead log) are read once a second and counted in the report, so a kill hides up to a second of them. After the drain each is crashed
once more and then read. The run fails unless every item's stock agrees with the ledger, which gives the `final` events.

Under `postgres-reserve`, as in `scenarios/databases.toml`, every key of every service has a row of stock before the run, which at the
defaults is 40 million rows and 4 GB. Each server gets enough `shared_buffers` for its share, a warm cache, and up to 1 GB of log files, as one that had been running would have.
`scenarios/databases-fail.toml` kills replicas and servers under the same load. A lock is timed from when the handler asks for it, so
its time includes the wait for a batch, and `work` is spent before the store has reserved anything.
