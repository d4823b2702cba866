# Which store may speak for a service

## The problem

Five open bugs lost data or gave a wrong answer, and had one cause: where two histories looked alike, the code picked the convenient one.

| bug | what was taken for what |
| --- | --- |
| [core-261](bugs/core-261-another-cluster-aborted-a-stores-parts.md), [core-262](bugs/core-262-an-exchanged-store-had-its-parts-aborted.md) | Another cluster's part for our own. It was aborted, though its client had been told *committed*: 14 of 130 in one run. |
| [check-1](bugs/check-1-a-copy-served-beside-its-original.md) | A copy for a restored backup. |
| [disk-10](bugs/disk-10-a-damaged-last-batch-was-dropped.md) | A disk that had lost its last synced write for one that crashed before it. So it was with a standby that lagged. |
| [core-251](bugs/core-251-a-theft-withdraws-the-holders-word-too.md) | An operator's word for a thief's, after `revoke --free-name`. |

Bindings, marks and cluster marks had grown to 1,542 lines in four packages, and their fixes had caused 19 more bugs.

## Rule 1: every part names its cluster

Six bytes of a hash of the cluster's name follow each roster, which every store already saves in the same write as the part. A part that was
found in a store is aborted, or has its register raised, only once `Recover` has shown our tag. To which cluster an id belongs never changes,
so it does not matter which database shows the tag, or which one then gets the abort.

| option | result |
| --- | --- |
| Read the store's identity before each adoption | What 28b0bb78 did. With one address for two databases it lost up to 3 of 272 commits, in three runs of seven. |
| The cluster in each id | It changes ids, messages, logs and every store's keys. Not tried. |
| Eight bytes, checked before an abort | The prototype. It still wrote our ballots into the other cluster's register, since `Recover` raises before it shows the roster. |
| Six bytes, checked before an abort or a raise | Chosen. PostgreSQL has room for 69 bytes of roster in a prepared transaction's name, beyond which a part costs another row. The store's own cluster marks have 48 bits too. |

A store also counts its moves, so the cluster that it left is refused. And each new connection of a SQL store reads the identity, so that
our own new work does not go to the wrong database. A borrowed connection must already prove that it shares its server and database with one of those.

A part of 28b0bb78 has no tag. It is taken for ours if the store still has our identity and cluster, or cannot say within half a second, as before.
A replica of 28b0bb78 that meets a tagged roster finds that it does not match the id, and refuses to answer for the part. It still applies
the outcome that its cluster tells it. So while old and new replicas are mixed, a transaction can wait for a new one if an acceptor is away too.

## Rule 2: only an operator lets a store go back in time

A store is served only while it has all that is on record for its names: its identity, its marks and its latest commits. The generation begins that
record afresh. The rules are in `internal/protocol/identity`.

That deleted the wait for an original, restores without a word, known copies, the search for forks, the keys in bindings and marks, `lapsed`, `heldAgainst`,
`ServedMark`, `pki/theft.go` and `--free-name`. The states of a mark and the verdicts stayed. A replica of 28b0bb78 needs them to join, and without
a verdict a brand-new copy would put a live original out of work. [core-171](bugs/core-171-a-dropped-mark-looks-like-a-fork.md) went too,
since a mark from before a restore is now of an earlier generation.

### The last few commits

This is the design of 8a061a7a. [A later one](a-mark-covers-commits.md) replaced its list and its trail.

A mark rises once a second, so a store that lacks less than that has them all.

| option | cost for each vote | result |
| --- | --- | --- |
| A position in each vote, saved with the commit | Bytes in `Vote`, `Phase2a` and the log, and for a SQL store a write and a flush | Exact, but old acceptors hang up on a changed message, and it asks something new of every custom store. Not built. |
| Raise the mark before each vote | A write and a flush in a SQL store | Not built. |
| Confirm every part a second later | One more call of the store | 30,000 calls a second in the main job. Not built. |
| Ask the store about its latest commits | Nothing | Chosen. |

**A process that starts** is shown the last 128 commits that each acceptor has accepted in ballot 0 for its services. The acceptor copies the id when it
accepts, and rebuilds the list from the same records of its log. An accepted commit may have aborted after all. So a part that the store
lacks is adopted, and counts as lost only if its outcome is a commit. A process also asks when a replica dies, and asks an acceptor that was away when it returns.

**A process that runs** cannot use that list, since its own new commits would push the lost ones out. It asks about its own parts when it raises
its mark. A database loses the end of its log, so a part stands for all that were prepared before it began. That does not hold across the
failover itself, so a pause of 50 ms or a failed call ends a run, and the last parts of each run are kept. It also reads its mark before it raises it.

A process that has served, and finds a loss, disputes the name. Otherwise its restart would find the newer commits, and be let in.

### What it costs

These are counts. The times on `peak` are in [the results](../docs/results.md).

| what | cost |
| --- | --- |
| Each part, in the store | 6 bytes, and one allocation |
| Each part, in messages and in the acceptors' logs | Nothing |
| Each part, in syncs | Nothing |
| Each part, at an acceptor | One lookup, and a copy of 36 bytes |
| A service at work, each second | One `Confirm` for its mark, and one for each of the last parts of a run. With 30,000 parts a second that take 2 ms, that is at most 64 (`TestABusyStoreIsAskedAboutFewParts`). Below 20 a second, it is one for each part. |
| An idle service | One `Confirm` every 5 s |
| A start, or a replica's death | One `Confirm` for each commit that the acceptors show, about 128 for each service and group, 32 at a time |
| A part that is found in the store | One more `Recover`, if an abort or a ballot comes before its roster has been read |
| A new SQL connection | Two statements |
| A failover or a restart of the database | What a start costs, for each replica |
| An acceptor's checkpoint | One record of up to 4.6 KB for each service |
| An acceptor's sweep | Only the sessions of services whose marks have changed. It used to go through all of them each second. |

**Availability.** A restored store, and a standby that lagged, keep their locks and take no work until an operator comes. So does a store whose name a thief has
taken. A crash, a restart, a power cut and a failover that lost nothing need nobody: the simulator fails any run in which a store that has lost nothing is turned away.
A start waits up to 2 s if the store lacks a part whose outcome the acceptors cannot yet tell.

### An asynchronous standby

`Open` only warned of one. To refuse it there was considered, and rejected. A server with such a standby is no less safe than one with none, which is
accepted. And the server's list of standbys includes backups and new replicas for reading, so a plain restart could have needed an operator. The
refusal is instead where the loss is: at a promoted standby that lacks something. All three SQL stores test that on real servers.

## What went wrong on the way

- **A superseded mark was not required,** since its successor's store has it. Once the model called the real rules, it found the gap among its first 157,805 states: the successor's own mark
  is older than its takeover, so a copy from between the two has one and not the other. It now passes all 2,026,339.
- **A second group used up the operator's word.** A group that makes no offers answered with the old generation, and the process took that for its grant. In the simulator's
  seed 3000100034 the store was turned away 760 times. 28b0bb78 had the same fault, and hid it by serving a restored store anyway.
- **A mark took the generation of the binding** at the time of each post. The session of a process that had just been killed would have brought its mark into the new generation, and
  spent the word. It now has the generation in which its writer was accepted.
- **Commits of every ballot were listed.** In the audit's `restored-store`, lookups had the lost commits accepted again after the operator's word, and the service's next plain restart
  was refused. The simulator had allowed that, by an excuse written for it. Only ballot 0 counts now.
- **A stale copy adopted the commits that it lacked,** and logged them as lost, though its original had them. The audit's `copied-store` showed it. The marks are now judged first, and a newcomer is refused without a call of `Commit`.
- **A new tag for the log's record of commits** would have made an acceptor that goes back to 28b0bb78 take its log for damaged. The record is an existing message, which that release passes over.

## What no design can do

- **Give back what a store has lost.** No acceptor has the payloads.
- **Tell a copy that lacks nothing from its original.** They have the same bytes and the same key, so whichever is started is served. No commit is lost by that, and the other is then the one that is refused.
- **Notice in `Open` that a disk has lost its last synced write.** It is, bit for bit, a disk that crashed before the write. Only the acceptors know better, so it is `Serve` that refuses.
- **Tell a thief's word from its holder's.** They have one key. So no revocation changes a name.
- **Tell whose an untagged part is,** if one address leads to two clusters' databases. Nothing in the part says. That ends when the parts of 28b0bb78 have finished.

## What it costs in time

`peak` and `harborline` for 15 s on 32 cores, alternating with 28b0bb78 after a warm-up. The figures are each run's p99 in ms, and include the rule for presumed aborts, which adds nothing to a commit.

| build | `peak` | `peak` at 28b0bb78 | `harborline` | `harborline` at 28b0bb78 |
| --- | --- | --- | --- | --- |
| f808f827, with a log record for each remembered commit | 19.6, 19.2, 16.1 | 14.1, 12.7, 12.1 | 118, 115, 103 | 44, 45, 43 |
| c934154e, with one for each service | 17.2, 13.7, 14.8 | 16.3, 312, 13.1 | 46, 47, 49 | 48, 45, 44 |

Counting had made the first look free. But a checkpoint comes every five seconds, on the acceptor's one thread, and 51,200 records stopped all commits for 26 to 35 ms.
Every fifth second stood out in the report. The cause of the one run at 312 ms was not traced. CPU for each booking is 1 to 3% higher on `peak`, and the same on `harborline`.

A later comparison, of 513e4722 for 20 s, met a host that took about a fifth of the CPU. Both builds then collapsed on `harborline`: 50, 35 and 28% of bookings failed, against 27, 23 and 32% at 28b0bb78.
The host took more from the new build's runs (401, 413 and 327 CPU-seconds, against 423, 293 and 374), so this neither shows nor rules out a cost under starvation.

## What is left

These were left at 8a061a7a. Each needs a store that has lost a synced write, and could leave the loss unreported or reported late. [The next design](a-mark-covers-commits.md) closes them, but for its two limits and the last two items here.

- If its store does not count failovers, or the database goes back within one run of its server, a running service takes work for up to a second, or makes one vote if it was idle. A key that the database has lost can commit again in that time.
- A loss is missed at a start if every lost commit was overtaken by 128 parts that were prepared before it, and the store has its last mark.
- It is missed if the only lost commit is saved after the store has been admitted, by a coordinator that had a dead process's vote in hand, and was paused or waiting for a slow service. It is also missed if the process dies again before it learns that commit's outcome, and 128 more have followed.
- Such a process misses it if the database is exchanged with no failed call and no pause of 50 ms, has the last mark, and has every part that was still held.
- With several groups, a process is admitted once a majority of any one has answered. The commits of a group that is slower, or away, are checked when they come.
- The list of commits is not handed to a successor group. A service that is killed within a second of its last commit, and stays down while that group retires, is checked by its marks alone.
- A commit that no acceptor accepted in ballot 0, and that the services' own reports completed, is not in the list.
- A lost commit whose first proposal reaches an acceptor only after the operator's word can stop the service once more, if it restarts before that epoch closes.
- [core-124](bugs/core-124-a-stolen-name-stops-its-neighbours.md) stays. A store is still accepted for all of its names or for none.

## The checks, in short

The acceptors keep a record of each service's store: its random identity, a mark that each process raises once a second as it
works, and every commit since that mark. A process is given no work until it has found all of that in its own store. It goes on looking
while it runs, and the SQL stores also check the identity on each new connection.

When a SQL store reaches a server that has been promoted or restarted, its process makes the checks of a start again. Until they pass it
gives no vote and calls no key free. That takes a few queries, or two seconds if another replica cannot reach the database. With several groups, keys wait for a majority of each.

A [store of your own](../docs/reference/store-contract.md) gets the same by calling `CountFailovers`. Without that, as for a service that keeps its own records behind
the agent, the store is asked about every commit. It takes no keys, and finds a loss about two seconds later.

A process that finds the loss tells the acceptors, so every replica stops, and a restart does not clear it. The old primary then
needs the generation too.
