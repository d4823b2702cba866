# What 0.2.0 set out to do, and misses

[The results](../docs/results.md) have each target for speed with its figure, and [the known issues](../README.md#known-issues) each open bug. This page has the other aims that were missed, and the best lead for each.

| aim | what is missed | the best lead |
| --- | --- | --- |
| No known wrong answer | [sql-1001](bugs/sql-1001-mariadb-replays-stale-redo.md), [open-13](bugs/open-13-a-lost-part-that-one-acceptor-knows.md) and [shard-16002](bugs/shard-16002-an-unlisted-key-with-no-copy-commits-again.md) are open. | For shard-16002, call no key free until a restored store has been listed. |
| A short path for the main job | Lanes were not built. The CPU of a booking is what it was in 0.1.0. | [Fewer threads for an acceptor's collector](the-last-milliseconds.md#the-slow-spells), for the slow spells. [A service's wake-up](a-wake-ups-cost.md) is most of the CPU, and we have no design for it. |
| Beat DTM on every SQL path | Joined calls are level on PostgreSQL, and behind on MySQL. A joined part has 12 statements and 5 round trips in PostgreSQL, against 9 and 4. An idle service sends about 18 statements a second, against five. MySQL has neither reservations nor the agent. | [The extra cost is in the database](dtm-again.md), and each statement is a guard. |
| One failure stays one | A slow service still fails over 0.1% of unrelated bookings with keys or in steps. A deployment waits for every group ([record-1007](bugs/record-1007-a-restart-waits-for-every-group.md)). Disks are still guessed ([open-18](bugs/open-18-a-series-names-a-dead-disk.md)). | Each bug's file has what was tried. |
| Scale | `fleet` breaks P4 at its full rate. A million bookings a second was not run. | [Home groups](home-groups.md) |
| Frameworks | Spring Boot could not be had, so only Spring 4.3 with Hibernate 3.6 is tested. | |
| Plain code | The moves of shards, pauses and some replies to steps still compare English sentences. The guesses from stacks remain. | |
| CI in 15 minutes | It took 22 to 29 on 32 cores, and takes [over an hour on eight](ci.md#on-eight-cores). | [Less work](ci.md#left-to-try) |
| A whole check of the last commit | Only part of [the audit](audit-findings.md) and of [the lab's scenarios](runs-at-303cef1f.md) ran on it. Some open bugs have no marked test. | The audit needs 26 cores of its own for over an hour. |
