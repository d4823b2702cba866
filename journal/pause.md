# A consistent point across services

Two of three sets of simultaneous dumps disagreed, and 27 of 41 reports saw half of a booking. A migration could not find a moment with no held part (sql-52).

## Holding work back, and knowing that it was, are two problems

The first idea was to trust a gate. Each place for one has a way round it.

| gate | way round it |
| --- | --- |
| At the acceptors | One that the operator cannot reach, that restarts, or that is of the last release. To require all of them would forbid a backup while one is down. A `Prepare` may also be on its way already. |
| At the services | Nobody has a list of replicas, and one may start at any time. A transaction that holds a part in one paused service would wait for another until its deadline. |
| In the stores | It needs a new method in every store, a user's own included, and a check in every prepare. |

So the gate is only for progress, and the result rests on a check that needs no gate: every store is empty before the command and after it, and a majority of each
group has accepted no commit for those services in between. `internal/ops/pause` has the argument. Nothing is written to disk, and no outcome depends on any of it,
so the model is unchanged. Three planted bugs weaken the check.

Two cases were missed in the first draft of the argument. An epoch's closing can choose a commit that only one member had accepted, so a list with a commit that is new to an acceptor
counts too. And a group that retires during the pause must still vouch for it.

At first the stamps waited only 100 ms for more than a majority. On a busy machine one acceptor missed that, and the pause then failed when another stopped.
Now every member is waited for before any work is held back.

## An acceptor that is resumed

The check first assumed that no acceptor is resumed, during the pause, from a snapshot of its memory that was taken during the same pause. Such an acceptor has its old stamp back,
so one of them could hide a commit. Now the services also count their commits, and a count that has moved fails the pause.

| option | why not, or why |
| --- | --- |
| Always demand a wide quorum of stamps | With three acceptors, no backup could be made while one is down. |
| A count in each store | A SQL store would update one row in every commit, and every store would need a new method. |
| A count in each replica's memory (chosen) | It costs a commit one look in a map, which is empty until the first pause. The acceptors list the replicas, and each is asked. |

A replica that starts or stops loses its count. To fail the pause for that would let any deployment break a backup. But stores can disagree only about a transaction that two of them share,
so one store may go uncounted. With more, the pause needs a wide quorum of stamps. A replica that both starts and ends inside the pause is listed by nobody, and is not seen.

## Where work waits

| option | why not, or why |
| --- | --- |
| Queue it at the acceptor | It holds payloads in memory and a place in the client's window, so other services' work would wait too. Steps would keep their locks, and run out their lease. |
| Let open work finish first | The pause could take a whole lease of 2.7 s to begin, and joined calls, which pass no acceptor, would keep opening more. |
| Refuse it, and have the client wait (chosen) | It holds nothing. Acceptors also tell clients which services are paused, so that they make no step or joined call of them. |

The refusal has the cause *busy*, which a client of the last release already waits a second for. No message is new, so no old peer hangs up.

## Figures

`keelwright pause` with the command `true`, fifteen times in each run of the lab, which lost 5% of its packets. The runs had three cores of a busy machine, so the times are noisy.
Every pause held, and no booking failed.

| load | least, ms | median, ms | most, ms |
| --- | --: | --: | --: |
| 2,000 bookings a second, four of eight embedded stores paused | 8 | 11 | 15 |
| 600 a second in steps, two groups | 11 | 22 | 58 |
| 60 a second, PostgreSQL with two replicas, four acceptors | 4 | 11 | 29 |
