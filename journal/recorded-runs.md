# Recorded runs after the wrong answers were fixed

A tester who wrote none of the code recorded every call, vote and outcome, and each store's final rows, and checked them against [the guarantees](../docs/concepts/guarantees.md).
The programs and the checker share nothing with the audit, and are not in the repository. No answer was wrong in about 177,000 calls. One miss of the five seconds is new: [record-7001](bugs/record-7001-a-slow-mysql-keeps-locks.md).

## What ran

Two clients made 100 calls a second to four services: two embedded, one on PostgreSQL and one on MySQL 8.4. Each was a process of its own.
They used `Commit`, repeated `Submit`, `Exec`, steps and joined HTTP calls. A third of the calls had a key that both clients used. Some handlers declined, and some were slow.

The checker wants one outcome for each id, each committed part applied once and no other, results from the run that was applied, one commit for each key, final errors, and reads that see confirmed writes.
It allows five seconds of calm for each held part, each answer and each service's next commit. It asks the SQL servers themselves what they hold.

These are two passes, at `3b1b14bd` and `b149cc74`, with two runs at a time on five cores. All 14 runs held. Outside the database outages, about half of the rounds lost 5% of UDP packets.

| faults | acceptors | calls | longest lock in a calm, s |
| --- | --- | --: | --: |
| Processes killed, paused and cut off; databases crashed and frozen; blackouts; an empty or old disk | 3 | 14,439 | 1.7 |
| The same | 6 | 16,601 | 1.0 |
| A zone's two disks lose their last writes, which only one other zone has | 6 | 12,274 | 2.1 |
| A database is down for 12 s while an acceptor is away; nine in ten unrelated calls must commit | 3 and 6 | 22,223 | 2.2 |
| An upgrade from `3970b333`, with faults between its steps; acceptors first with 3, and last with 6 | 3 and 6 | 26,396 | 1.4 |

## The checker can fail

It caught each of 13 wrong records that were planted. At `3970b333` the zone's run showed the split that has since been fixed: a client was told *committed*, and a service aborted.

## Misses

Another 23 runs, of about 85,000 calls, sized the load and traced these. None had a wrong answer.

- Four runs at once kept five cores 90% busy, and all four missed the five seconds, by up to 2.9 s. In each miss that we read, the others waited for the MySQL service, which after a start or a crash took about five seconds to vote ([record-2201](bugs/record-2201-a-service-is-slow-to-return-after-a-crash.md)) or was slow with no fault.
  Even with two runs, MySQL's threads waited for a core five times as long as they ran, at `3970b333` too. Those faults held with two runs, so we blame the cores, but have not traced that service's own steps.
- Twice, an insert into `keelwright_work` was seen waiting for another transaction's gap lock. No time limit was missed, and it was not traced.
- A third pass, at `2edd03cb`, had no wrong answer in 46,639 calls, but four of its seven runs missed the five seconds, by up to 1.8 s. Other jobs shared its cores, and MySQL's threads waited for one 14 to 22 times as long as they ran.

## After the last fix

At `dabb328c`, with 26 cores to itself, all seven runs held: 45,692 calls, no wrong answer, and no lock over 2.8 s once all could talk. The checker again caught 13 of 13 planted records.

## Not reached

The three seconds of unprepared work, groups of four or five, several groups, shards, replicas, standbys, reservations, the agent and its libraries, gRPC, restored stores, delayed packets and a roll back.
Kills kept the page cache, so only acceptors lost writes, by going back to a copy.
