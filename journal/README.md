# The journal

Each entry records one design decision: the problem, the options with their figures, what went wrong, and why we chose as we did.
It names the commit of each option that was committed, so `git show` finds the losers too. Any other option was only argued, or was a throwaway trial, and the entry says so.

An entry is true of when it was written, and uses the names of that time. For how things are now, see [the documents](../docs/README.md) and [the results](../docs/results.md).

Some older words: *boot* is incarnation, *heir* is successor, *seated* is unrestarted, *shelving* is spilling, *patience* is a maximum wait, *gathering* of messages is coalescing, and a *spare* is a redundant copy.

[where-the-time-goes](where-the-time-goes.md) divides the main job's time, beside the machine's limit, after each big change.

[what-0.2.0-misses](what-0.2.0-misses.md) lists the aims that the second release misses, with a lead for each.

[The bugs](bugs/README.md) have a folder of their own, with a file for each. [cost-of-correctness](cost-of-correctness.md) adds up what their fixes cost.

## The twenty decisions that matter most

| about | read, in this order |
| --- | --- |
| how a transaction is decided | [vote-paths](vote-paths.md), [epochs](epochs.md), [refusals](refusals.md), [groups](groups.md) |
| why a bad disk changes no answer | [participants-as-acceptors](participants-as-acceptors.md), [even-groups](even-groups.md), [vouching](vouching.md), [checking-a-store](checking-a-store.md) |
| where the time goes | [wake-ups](wake-ups.md), [loss-recovery](loss-recovery.md), [gathering](gathering.md), [link-shards](link-shards.md) |
| why one failure stays one | [overload](overload.md), [a-failing-store](a-failing-store.md) |
| how applications take part | [steps](steps.md), [joined-calls](joined-calls.md), [sql-stores](sql-stores.md), [reservations](reservations.md) |
| why we believe it | [model-check](model-check.md), [simulator](simulator.md) |

## Closing wrong answers by their class

- [cost-of-the-fixes-since-3970b333](cost-of-the-fixes-since-3970b333.md): What the fixes since 3970b333 cost.
- [owners-of-results](owners-of-results.md): Who may have a result.
- [sealing-in-the-libraries](sealing-in-the-libraries.md): Sealing a call's body in the libraries.
- [prisma-batches](prisma-batches.md): A shared Prisma client's batches.
- [older-contexts](older-contexts.md): A function may use no context that is older than itself.
- [names-of-moves](names-of-moves.md): Telling two moves of one slot apart.
- [a-name-takes-a-wide-quorum](a-name-takes-a-wide-quorum.md): A store begins work only once a wide quorum has saved its name.
- [go-boundary](go-boundary.md): A Go handler's part is one function, and a bare context is refused.
- [node-boundary](node-boundary.md), [python-boundary](python-boundary.md) and [java-boundary](java-boundary.md): The same contract in each library.
- [search-postgres](search-postgres.md): A search of the faster PostgreSQL stores and the agent, and the abort that deleted another's row.
- [search-joined-work](search-joined-work.md): A search of joined work in Go and the SQL stores, and the six wrong answers that it found.
- [calls-with-no-receipt](calls-with-no-receipt.md): What a caller is told when a server without Keelwright may have run its request.
- [unawaited-work](unawaited-work.md): Why Node and Java cannot refuse every promise or stage that a handler leaves behind.
- [lost-context](lost-context.md): Why the lent pool refuses code that cannot say whose it is, in Python and Node.
- [real-session](real-session.md): Joined SQL runs on the real PostgreSQL session, and the store asks the server what happened.
- [lending-a-connection](lending-a-connection.md): A library lends the agent a connection, in place of the proxy.
- [overload-through-the-agent](overload-through-the-agent.md): Three loops kept an overload of lent pools going.
- [mariadb-checked-at-open](mariadb-checked-at-open.md): MariaDB is checked at `Open` and by the server, and not for each statement.
- [mysql](mysql.md): why MySQL lost prepared work in a crash, and how one store serves it and MariaDB.
- [testing-mysql](testing-mysql.md): a search of the store on MySQL, what held, and each class of bug that it found.
- [mysql-as-deployed](mysql-as-deployed.md): MySQL 8.0 to 9.6 with no plugin and no restart, and one command that checks a database.
- [xa-precedents](xa-precedents.md): a held part's locks spare a MySQL vote its count of migrations, and where the rest of the CPU goes.
- [xa-short-path](xa-short-path.md): a third fewer statements for a plain part in MySQL, and why that gained little.
- [xa-cost](xa-cost.md): the round trips, flushes and CPU of a part in MariaDB and MySQL, and why the targets were missed.
- [checking-a-store](checking-a-store.md): A store may finish after one group's check, and begin only after every group's.
- [keys-after-a-restore](keys-after-a-restore.md): Why a restored store holds its keys and its floors until it has been listed.
- [who-has-the-record](who-has-the-record.md): Only a disk that has been handed the whole record counts in that check, and a newcomer waits for it unless a ballot needs it.
- [whole-books](whole-books.md): Listing what a restored store lacks, repairing each part once, and keeping a lost key from committing again.
- [store-identity](store-identity.md): Every part names its cluster, and only an operator lets a store go back in time.
- [a-first-start-needs-only-a-majority](a-first-start-needs-only-a-majority.md): Why no design both serves a new service beside a bare majority and refuses every second store.
- [a-failover-is-a-start](a-failover-is-a-start.md): A process is admitted afresh when its database fails over, and a move discards what it gives up.
- [a-mark-covers-commits](a-mark-covers-commits.md): How the loss of a store's last second is noticed, at no cost to a vote.
- [a-key-is-shown-first](a-key-is-shown-first.md): Why a part that claims a key waits for a majority before it votes.
- [the-coordinator-lists](the-coordinator-lists.md): How a part gets on a majority's lists with one message from its service, and why routine lists are short.
- [only-a-mark-covers](only-a-mark-covers.md): The five exceptions that let a lost commit go unnoticed, and the two rules that replaced them.
- [search-of-marks-sizes-and-shards](search-of-marks-sizes-and-shards.md): A search of that design, of even groups and of the faster paths, and a check of the claimed limits.
- [search-of-losses-keys-and-pauses](search-of-losses-keys-and-pauses.md): A search of how a loss is noticed, of keys and of pauses.
- [search-of-the-faster-stores](search-of-the-faster-stores.md): What the changes for speed in the stores, and the guard of held rows, had given up.
- [silence-is-not-an-abort](silence-is-not-an-abort.md): After a majority has restarted, a transaction's services are heard before it is aborted.
- [a-replaced-machine-is-a-bad-disk](a-replaced-machine-is-a-bad-disk.md): Why an odd group can do no better.
- [a-held-part-is-a-vote](a-held-part-is-a-vote.md): Why a part that is held may commit although `Prepare` returned an error.
- [even-groups](even-groups.md): A majority of an even group decides without any service.
- [spares](spares.md): The members agree on one change of seat at a time, and a spare needs no CA to take it.
- [durable-events](durable-events.md): The outbox publishes only where an acknowledgement is durable.
- [upgrades](upgrades.md): A running cluster and older stores are upgraded with nothing lost.
- [upgrades-from-outside](upgrades-from-outside.md): Old programs, shards, libraries and a standby are taken through an upgrade.
- [late-changes-from-outside](late-changes-from-outside.md): The last fixes are tried beside shards, restores, poolers and an upgrade.
- [operator-defaults](operator-defaults.md): Which unsafe defaults became refusals, and why some stay.
- [marks-of-a-returning-acceptor](marks-of-a-returning-acceptor.md): Shortened marks undid part of a word, and old ones displaced the latest.
- [review-of-changed-checks-since-3970b333](review-of-changed-checks-since-3970b333.md): Which checks became looser, which limits are trade-offs, and a split that a rule had left.
- [review-of-changed-checks-since-d365d9fb](review-of-changed-checks-since-d365d9fb.md): Which checks became looser, and what the simulator's new excuse covers.
- [review-of-changed-checks-since-b1bb3c70](review-of-changed-checks-since-b1bb3c70.md): Which checks became looser, which were restored, and why seed 91 was a real split.
- [review-of-changed-checks-since-8a061a7a](review-of-changed-checks-since-8a061a7a.md): Which checks became looser, and which of the new limits are limits.
- [review-of-changed-checks-since-28b0bb78](review-of-changed-checks-since-28b0bb78.md): Which changed tests and checkers are as strict as before, and which were restored.
- [earlier-bugs](earlier-bugs.md): The bugs from before each had a file.

## The protocol

- [versions-of-messages](versions-of-messages.md): Versions of the messages.
- [vote-paths](vote-paths.md): Votes go through the coordinator, and on long links also straight to every acceptor.
- [epochs](epochs.md): Outcomes are closed and forgotten in small batches.
- [refusals](refusals.md): Only the client, which counts its copies, can know that a transaction was refused.
- [groups](groups.md): Groups are added and retired with no second consensus.
- [shards](shards.md): One service over many stores, and how slots move.
- [search-of-shards](search-of-shards.md): A search of that design, and what passed beside its rules.
- [A replica from before the split](replicas-from-before-the-split.md): The database refuses its prepares.
- [The size of a move](the-size-of-a-move.md): Why a busy store moved one slot at a time.
- [search-of-four-fixes](search-of-four-fixes.md): What the last fixes for shards and counters broke.
- [seeded-shards](seeded-shards.md): An update before a store knows that it is a shard.
- [checked-moves](checked-moves.md): Which rows a move or a repair may delete.
- [awaiting-shards](awaiting-shards.md): How `Await` learns which shards took part.
- [steps](steps.md): Services do the work first, and an ordinary transaction then prepares it.
- [splitting-the-core](splitting-the-core.md): The core is divided by what a mistake would cost.

## Bad disks and restarts

- [vouching](vouching.md): Half of an even group must vouch for a majority.
- [participants-as-acceptors](participants-as-acceptors.md): The participants stand in for an absent acceptor, so an old disk changes no answer.
- [f-bad-disks](f-bad-disks.md): A group of 2F+1 survives F bad disks, and reports what it can beyond that.
- [beyond-one-bad-disk](beyond-one-bad-disk.md): With more bad disks than allowed, transactions wait and do not guess.
- [lost-disks](lost-disks.md): What a lost disk left undecided, and why there is `keelwright force`. Partly superseded.
- [catching-up](catching-up.md): Every restart is treated as an old disk.
- [replaced-machines](replaced-machines.md): A replaced machine is kept out.
- [restarts-on-slow-disks](restarts-on-slow-disks.md): A start waits for five syncs, where it waited for fifteen.

## Deciding within five seconds

- [patience](patience.md): Timers stretch with the time that a majority takes, so that acceptors do not duel.
- [starvation](starvation.md): Why a cluster that was short of CPU collapsed, and what stops it.
- [closings-under-load](closings-under-load.md): Closings and recoveries no longer outbid each other.
- [lists-on-slow-links](lists-on-slow-links.md): Closing an epoch must not depend on a fast link.
- [known-misses](known-misses.md): Four misses that had each been seen once, and their repairs.

## Overload

- [unknown-ids](unknown-ids.md): Work on unknown ids gets a fixed share.
- [a-failing-store](a-failing-store.md): One service's dead database fails only the work that needs it.
- [a-slow-service](a-slow-service.md): Keys wait for a slow vote, and work outwaits the rows that slow steps hold.
- [leaving-out-an-absent-member](leaving-out-an-absent-member.md): An odd group's new series do without a member that is away, so a dead service keeps no other's locks.
- [containment](containment.md): Slow services are asked first, and excess work is shed at the client. Partly superseded.
- [outbox-cursor](outbox-cursor.md): A pass begins after the numbers that no transaction can still commit.
- [event-ids](event-ids.md): An event's id follows from its transaction's, so that a repair gives it the same.
- [overload](overload.md): One rule replaced nine limits.
- [saturated-hosts](saturated-hosts.md): The services of one process share a limit, since they share a queue.
- [a-window-at-the-store](a-window-at-the-store.md): A process gives its store no more than it can finish in time.
- [refusing-cheaply](refusing-cheaply.md): What was left of overload, and the targets that it still misses.
- [floods-and-dead-operators](floods-and-dead-operators.md): A flood of lookups had honest work refused, and callers spun while a pause ran out.

## The network

- [tcp](tcp.md): Where UDP does not pass, the same packets travel over TCP.
- [transport-libraries](transport-libraries.md): The transport and the codec, measured against quic-go, kcp-go, pion/dtls and protobuf.
- [transport-handshake](transport-handshake.md): The handshake is TLS 1.3, carried in datagrams.
- [transport-loop](transport-loop.md): Whichever goroutine is woken takes the turn.
- [loss-recovery](loss-recovery.md): Retransmitting after a loss, against sending copies ahead of it.
- [packet-size](packet-size.md): Every packet fits in 1,200 bytes.
- [idle-sessions](idle-sessions.md): Keepalives and handshakes back off when there are many peers.
- [thrifty-link](thrifty-link.md): Links to services send as few packets as they can.
- [work-added-when-behind](work-added-when-behind.md): A repeat waits for what its receiver has said, in a closing, on the link and for keys.
- [long-links](long-links.md): Where the time goes between zones.
- [steering](steering.md): How a client chooses its coordinator.

## CPU and latency

- [wake-ups](wake-ups.md): Waking threads, and not sending packets, is the cost.
- [client-calls](client-calls.md): `Client.Go`, and what a blocking call and the lab's clients cost.
- [run-to-completion](run-to-completion.md): One thread takes a prepare from the packet to the vote.
- [a-cold-service](a-cold-service.md): What a quiet service pays for each batch, and what made that cheaper.
- [a-shorter-path](a-shorter-path.md): Fewer allocations, maps and pages for each part, and why that does not halve its cost.
- [a-services-short-path](a-services-short-path.md): Prepares and their sync back to back, through the one participant; cheaper steps and epochs.
- [a-warm-start](a-warm-start.md): What a cold pointer costs, and fetching a service's busiest memory all at once.
- [a-wake-ups-cost](a-wake-ups-cost.md): One batch counted line by line, five savings that shrank at full size, and trials in steps.
- [the-slowest-bookings](the-slowest-bookings.md): Which bookings make the p99, and what shortens their wait.
- [stalls](stalls.md): The tail comes from the coordinator's state machine and its collections, on a machine with no CPU to spare.
- [the-last-milliseconds](the-last-milliseconds.md): Fourteen switches of polls, holds and copies taking turns at full size, a profile that is no longer read, and what the slow spells are.
- [moderation](moderation.md): Services read their sockets at intervals. Superseded by the next entry.
- [copies](copies.md): A packet is sent twice while its receiver finds that this helps.
- [holding](holding.md): Outcomes ride with prepares, callers take a client's turns, and where the main job's time goes.
- [resting-hold](resting-hold.md): The hold rests at 3 ms while there is any queue, so that CPU which is saved stays spare.
- [a-short-link](a-short-link.md): Sealing once, segmented sends and fewer timers, and which of the link's mechanisms still gain.
- [volleys](volleys.md): Where losses come in runs, a probe is up to eight packets.
- [crowded-zones](crowded-zones.md): Coalescing across zones, and what a failure costs at peak.
- [own-machines](own-machines.md): What limits the main job when services have machines and disks of their own.
- [four-groups](four-groups.md): Whether the rate grows with the number of groups.
- [groups-and-the-wait-on-separate-machines](groups-and-the-wait-on-separate-machines.md): Four groups beside the sum of each alone, and the wait beside two-phase commit.
- [home-groups](home-groups.md): A store posts its counts to its home groups, so that little grows with processes times acceptors.
- [coordinators-in-a-crowd](coordinators-in-a-crowd.md): Where refused work goes, and when a restarted acceptor takes new work.
- [runs-at-126a4212](runs-at-126a4212.md): Every run behind the results of that commit, beside `28b0bb78`, and what got worse.
- [runs-at-35083f81](runs-at-35083f81.md): Every run of the other loads and the stores at that commit, and the collapse of `fleet`.
- [runs-at-b633fa1b](runs-at-b633fa1b.md): Every run of the main job and the scenarios at that commit, beside `28b0bb78`.
- [runs-at-303cef1f](runs-at-303cef1f.md): Every run behind the current results, beside 0.1.0, the first working version and DTM.
- [gathering](gathering.md): One coordinator batches its messages to the services.
- [several-cores](several-cores.md): An acceptor uses several cores.
- [swamped](swamped.md): Where a large fleet is short of CPU, its timers slow down, since they were most of the work.
- [thousands-of-processes](thousands-of-processes.md): Dialers are told when to come back, and the work for each process is spread over its second.
- [runs](runs.md): The commits of a turn share their phase 2, and a batch's cache misses are taken side by side. Why that cannot also close open-13.
- [sudden-loads](sudden-loads.md): Why a start at the full rate collapsed and a return was slow, and one relay for all steps.
- [lanes](lanes.md): A booking waits longest for the link's shards, so there are more of those, and votes are still collected on one thread.
- [an-acceptors-cost](an-acceptors-cost.md): One thread polls and syncs at a light load, and the state machine touches less memory.
- [link-shards](link-shards.md): An acceptor's link runs on several cores, and its state machine on whichever thread has news.
- [splitting-the-coordinator](splitting-the-coordinator.md): The coordinator is seven parts, each with one job.
- [speed-of-steps](speed-of-steps.md): Where a step's time goes.
- [steps-in-a-crowd](steps-in-a-crowd.md): Shards relay steps, and a step is held only if another is expected.
- [gathering-steps](gathering-steps.md): More trials with steps, of which none was kept.

## Files on disk

- [log-format](log-format.md): The log tells damage from a torn write.
- [archive](archive.md): Closed lists are kept in Pebble.
- [embedded-store](embedded-store.md): The embedded store has a log in front of Pebble.
- [lock-policy](lock-policy.md): Who may wait for a lock, and what the hottest keys allow.

## SQL stores

- [sql-stores](sql-stores.md): One row is both the lock and the record of duplicates.
- [sql-recovery](sql-recovery.md): Where rosters, registers and vetoes are kept.
- [a-standby-counts-once-it-has-applied](a-standby-counts-once-it-has-applied.md): In MariaDB and MySQL, the store looks for its write on the standby itself.
- [sql-failover](sql-failover.md): Failing over to a synchronous standby loses nothing.
- [handler-commits](handler-commits.md): A handler cannot commit its own transaction.
- [hot-rows](hot-rows.md): Queueing for hot rows in the client, and taking a retry's locks in order.
- [key-retention](key-retention.md): Keeping idempotency keys and results for a day, and receipts for an hour.
- [row-locks](row-locks.md): How long a statement waits for a row.
- [sql-round-trips](sql-round-trips.md): Fewer round trips, and the limit of one PostgreSQL server.
- [sql-rate](sql-rate.md): Where the PostgreSQL store's time goes.
- [postgres-speed](postgres-speed.md): Each interface against a bare driver, and what halved the cost of steps and joined calls.
- [widening-a-counter](widening-a-counter.md): How an abort knows that a change of type left its count alone.
- [claimed-rows](claimed-rows.md): How others are kept from changing a claimed row, or referring to it.
- [postgres-thin-path](postgres-thin-path.md): Plain parts skip three guards, and the session's own counts catch a migration.
- [postgres-background](postgres-background.md): Where a joined part's time goes, and the small savings that keep every guard.
- [switchovers-and-poolers](switchovers-and-poolers.md): Each use of a server needs a fresh finding, and outcomes go round a pooler.
- [mysql-switchovers](mysql-switchovers.md): In MySQL, a finding about one server is never taken for another's.
- [postgres-through-a-pooler](postgres-through-a-pooler.md): Each transaction makes its own settings, and shows which server it is on.
- [postgres-tickets](postgres-tickets.md): A ticket goes with its work's opening, and keeps its flush.
- [postgres-isolation](postgres-isolation.md): REPEATABLE READ and SERIALIZABLE in joined work.
- [postgres-accounting](postgres-accounting.md): Where a PostgreSQL booking's CPU goes, and what failed to lower it.
- [versus-runs](versus-runs.md): Every SQL interface from one commit, on eight cores and on 32, beside its aim.
- [reservations](reservations.md): A held part can be an ordinary row, so many share one commit.
- [reservation-log](reservation-log.md): A log of batches replaced the rows for each part.

## Other languages and protocols

- [root-package](root-package.md): The root package holds only the API.
- [joined-calls](joined-calls.md): Transactions travel through an application's own HTTP and gRPC calls.
- [agent](agent.md): The agent's HTTP API, and why the service keeps the record of duplicates.
- [agent-records](agent-records.md): A service behind the HTTP API locks one record for each part.
- [agent-failover](agent-failover.md): The same service, when its database fails over. Superseded by the next entry.
- [agent-libraries](agent-libraries.md): Libraries speak a stream, and reach PostgreSQL through a proxy.
- [java-library](java-library.md): How Java code finds its transaction, and the ways in which Spring and JDBC could have escaped it.
- [script-libraries](script-libraries.md): How TypeScript and Python code finds its transaction, and why a wrong replica answers 409.

## Security and operations

- [pause](pause.md): A pause holds work back as well as it can, and then checks whether that worked.
- [profiles](profiles.md): Each process has one file, with its rights in the certificate.
- [credentials](credentials.md): Keys are revoked and rotated with no restart.
- [shares](shares.md): An acceptor is shared out by credential.
- [inquiries](inquiries.md): One credential can cause only so many questions to services.
- [a-participant-that-lies](a-participant-that-lies.md): What a service that votes both ways can still do.
- [deploying](deploying.md): A replica that drains refuses nothing, and `Run` repeats what surely ran nothing.
- [watching](watching.md): Spans come from the caller's own tracer, and metrics cost nothing until a collector is made.
- [frameworks](frameworks.md): A view of TypeORM's `DataSource`, and one annotation for Spring.
- [observability](observability.md): Metrics, traces and the console.
- [saying-why](saying-why.md): Clients and services report what only they can see, past the state machine.
- [recent-transactions](recent-transactions.md): An acceptor keeps its latest decisions in 20 MiB, for the console.
- [external-issuers](external-issuers.md): Certificates may come from cert-manager or SPIRE, and the authority still revokes.
- [helm-chart](helm-chart.md): Each acceptor is a StatefulSet of its own.

## How it is tested

- [ci](ci.md): CI runs from one queue.
- [model-check](model-check.md): The rules are checked in every state of small clusters.
- [simulator](simulator.md): The real code runs on seeded time, and why chance is not enough.
- [lab-runner](lab-runner.md): The lab's faults come from a plan.
- [history-and-checker](history-and-checker.md): Every transaction is recorded and checked.
- [modelled-disks](modelled-disks.md): Each of 400 processes gets a disk of its own.
- [baselines](baselines.md): The two-phase commits that we compare with.
- [checks-restored](checks-restored.md): Two mistakes of the lab's own.
- [releases](releases.md): How a release is built, and how an upgrade is tested.
- [modules](modules.md): The repository is several Go modules.
- [card-payments](card-payments.md): How a booking is tied to an outside processor that cannot prepare.

## Earlier measurements

- [benchmarks-one-machine](benchmarks-one-machine.md): Every run on one machine, up to `f5a504f`.
- [benchmarks-separate-machines](benchmarks-separate-machines.md): Every run on separate machines, with zones and up to eight groups.
- [separate-machines](separate-machines.md): What those runs taught us.
- [three-million-a-second](three-million-a-second.md): What would break first at a hundred times the peak.
- [comparisons](comparisons.md): Against two-phase commit, with and without etcd, and the designs that lost.
- [dtm](dtm.md): Against DTM, on PostgreSQL.
- [dtm-again](dtm-again.md): Against DTM on every SQL path, and what a joined part still costs.
- [results-at-8a061a7a](results-at-8a061a7a.md): Every target and its figure, before the link had shards.
- [earlier-benchmarks](earlier-benchmarks.md): The figures up to `136a0c2`.

## Minutes of audits and reviews

- [audit-findings](audit-findings.md): What the audit has found, and its runs.
- [the-sample-and-the-new-rules](the-sample-and-the-new-rules.md): The audit's sample met the new rules for restarts, names and failing stores.
- [testers](testers.md): What independent testers found on real processes.
- [search-of-the-core-since-3970b333](search-of-the-core-since-3970b333.md): What was tried against vouching, names, the upgrade, failing stores and credentials.
- [features-together](features-together.md): The changes since `3970b333`, each used beside the others.
- [recorded-runs](recorded-runs.md): Calls and stores' rows under faults, checked against the guarantees.
- [recorded-runs-since-832a2110](recorded-runs-since-832a2110.md): The same with `Go`, replicas and bad disks, and which changed checks became looser.
- [recorded-runs-since-6240f1a8](recorded-runs-since-6240f1a8.md): The same with power cuts, MySQL, spares, groups and shards.
- [recorded-runs-at-303cef1f](recorded-runs-at-303cef1f.md): The same with restores, joined calls, PgBouncer, overloads and credentials.
- [promises-at-159c790f](promises-at-159c790f.md): The lab and the audit at that commit, with probes of `Await` and keys beside stale copies.
- [review-of-changed-checks-since-aeb32630](review-of-changed-checks-since-aeb32630.md): Seven checks that became looser, and which are strict again.
- [review-of-changed-checks-since-a8d63392](review-of-changed-checks-since-a8d63392.md): Each later change to a check, of which none is looser than its rule.
- [review-of-changed-checks-since-6240f1a8](review-of-changed-checks-since-6240f1a8.md): Which changed checks became looser, and which were restored.
- [loose-and-unsteady-checks](loose-and-unsteady-checks.md): What became of each loosened check and unsteady test, and how known bugs are counted.
- [test-runs](test-runs.md): Seeds that failed, runs on starved machines, and checks that changed.
- [newcomer-trial](newcomer-trial.md): What confused a first reader with only a clone, and what was fixed.
- [review-of-changed-checks](review-of-changed-checks.md): Each change to a check, reviewed by somebody who did not write it.
- [suspicions](suspicions.md): What was suspected by reading at `df0bf7a`, and how each was settled.
- [searches-since-9d016a19](searches-since-9d016a19.md): Each search's finds by class, how many came from fixes, and what the fixes cost.
- [searches-since-aeb32630](searches-since-aeb32630.md): The searches since `aeb32630`, and the attacks on its fixes.
