# sql-17001. In MariaDB, a dead replica's aborted parts stayed held while its tables were optimized

**Open.** [The audit's `sql-schema`](../audit-findings.md#the-audit-at-9192646d) recorded it once, with seed 1022952002. It breaks P4 and T12. The cause is not known, and no answer was wrong.

**How it showed.** Every table was given `OPTIMIZE TABLE` at once, and a replica was killed with 13 parts held. The other replica had learned all their outcomes 0.7 s later.
The ten commits were applied within 2.1 s of the death. The three aborts took 7.5, 7.5 and 9.4 s, and the maintenance ended just after them. Meanwhile 12 calls returned *unapplied*, up to 8 s after their commits.

**Trace.** An abort first asks `Recover` whether the part is ours (`abortFound`), and that had answered for all three within 2.1 s of the death. `Abort` should then wait a second for its inspection, and end the part by the name in the server's list (`askOrEnd`).
So the time was lost in `Abort`, which logged no error. About a hundred other aborts were waiting for an inspection too.

- The machine was crowded. But the server's threads queued for a processor by 2 to 5 s a second during that wait, against 3 to 16 in the 20 s before it, when no lock was late.
- Our guess is that the eight connections for outcomes were all taken, as in [check-22](check-22-maintenance-of-two-tables-takes-every-connection.md). The replica logged no review for five of those seconds. The record does not show its connections.
- b22b59e9 made `Identity` read three more tables. By reading, each of those statements gives way to maintenance at once, so it is not the cause. The seed was not run without that commit.

**Test.** Only that scenario looks for it. It was not repeated.

No marked test shows what is open yet.
