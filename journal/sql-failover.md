# Failing over to a synchronous standby

A review found that a second replica voted for a part that PostgreSQL listed and its standby did not have. After a failover, `Commit`
returned nil and applied nothing. Everything below was seen on PostgreSQL 15.18 and MariaDB 10.11.19.

## Read, and then write

A server shows a step before its standby has it, and no session can ask whether it has arrived. But logs are copied in order, so once a
later write of our own is acknowledged, so is everything that we read before it.

The obvious place for that write is `Sync`, where many calls would share it. That is wrong twice. A failover between the call and `Sync`
would have the new primary acknowledge a write that says nothing of what the old one showed. And an error from `Sync` stops the service.
So the read and the write use one connection within the call, and callers share both. A connection to a standby is refused, since
PostgreSQL's lists no prepared transactions at all.

## When success does not mean that the standby has it

| the server | what it does | what the store does |
| --- | --- | --- |
| PostgreSQL | After `pg_cancel_backend` it reports success, with a warning. | It takes the warning for an error, and keeps `client_min_messages` from hiding it. |
| PostgreSQL | It does not wait if `synchronous_commit` is low. | It sets that on connecting, and again after the handler. |
| MariaDB | After `KILL QUERY`, a prepare, commit, rollback or insert reports success, and replication still shows as on. | It [looks for its write on the standby](a-standby-counts-once-it-has-applied.md). |
| MariaDB | After its time-out it goes on asynchronously. | It fails calls until replication shows as on again. |
| MariaDB | With the default wait point, `AFTER_COMMIT`, `XA PREPARE` does not wait at all. | It follows every prepare and commit with an inspection. |

The first plan for MariaDB was to demand `AFTER_SYNC` and an endless time-out, and to believe the store's own statements. A throwaway
program that killed each kind of waiting statement ended that: all four returned success. The last row was found by accident, when a test of
the old store never saw its prepare wait.

At first the store repeated its write until the server's count of `KILL` statements had stood still across one. That had [a gap](bugs/open-3-a-kill-that-is-counted-early.md).

Four of these measures were removed in turn: PostgreSQL's write, its check of the warning, MariaDB's count of `KILL` statements, and its
inspection after a prepare. `TestAFailoverUnderLoadKeepsEveryClaim` failed each time.

## Cost

PostgreSQL's healthy prepare and commit need no extra write. MariaDB's need one each, if semi-synchronous replication is enabled. This is
`-bench Parts/standby/commit`, one run on a busy machine, in milliseconds for each part. The standby shared the primary's disk.

| MariaDB with a standby | 1 caller | 16 callers |
| --- | --- | --- |
| at `42e4503`, whose prepare did not wait | 6.9 | 4.0 |
| now | 14.6 | 3.9 |

## A MariaDB primary that restarts

A variant of the load test crashed and restarted the primary 30 times before failing over, and vetoed the parts whose prepares had failed.
The standby could not be promoted, because it had stopped applying its relay log. In a second run a loop repaired each stop as it came, and
there were two kinds. Both show that a step had reached the binary log and not InnoDB, and that recovery did not reconcile the two.

| times | the standby | why | the repair, on the standby |
| --- | --- | --- | --- |
| 4 | waits for a lock on a row of `keelwright_fence` | It holds a part that the primary lost while preparing, and has since vetoed. No vote was sent for it. | `XA ROLLBACK` that part, whose id `information_schema.innodb_locks` shows. |
| 7 | stops with `XAER_NOTA` on `XA COMMIT` | The primary came back with the part still prepared, and committed it again. | Skip that event with `sql_slave_skip_counter = 1`. |

After the repairs and the failover, everything that the replicas had reported was true of the standby. The store cannot prevent this, since
it cannot write to the binary log about a transaction that the primary does not know. So the documents say to fail over after a crash, or to
rebuild the standby. PostgreSQL passed twelve such restarts, without the vetoes, and needed no repair.

**Commits.** The choice is in `0641002`, and its tests in `b6e8507`. The other options were only argued.
