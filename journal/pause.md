# A consistent point across services

Two of three sets of simultaneous dumps disagreed, and 27 of 41 reports saw half of a booking. A migration could not find a moment with no held part (sql-52).

## Holding work back, and knowing that it was, are two problems

The first idea was to trust a gate. Each place for one has a way round it.

| gate | way round it |
| --- | --- |
| At the acceptors | One that the operator cannot reach, that restarts, or that is of the last release. A `Prepare` may also be on its way already. |
| At the services | Nobody has a list of replicas, and one may start at any time. A transaction that holds a part in one paused service would wait for another until its deadline. |
| In the stores | It needs a new method in every store, a user's own included, and a check in every prepare. |

So the gate is only for progress, and the result rests on a check that needs no gate: every store is empty before the command and after it, and a wide quorum of each
group has accepted no commit for those services in between. `internal/ops/pause` has the argument. Nothing is written to disk, and no outcome depends on any of it,
so the model is unchanged. Three planted bugs weaken the check.

Two cases were missed in the first draft of the argument. An epoch's closing can choose a commit that only one member had accepted, so a list with a commit that is new to an acceptor
counts too. And a group that retires during the pause must still vouch for it.

At first the stamps waited only 100 ms for more than a majority. On a busy machine one acceptor missed that, and the pause then failed when another stopped.
Now every member is waited for before any work is held back.

## An acceptor that is resumed

The check first assumed that no acceptor is resumed, during the pause, from a snapshot of its memory that was taken during the same pause. Such an acceptor has its old stamp back,
so one of them could hide a commit, if it was the only member that the pause's majority shared with the commit's. Now a wide quorum must vouch.

| option | why not, or why |
| --- | --- |
| A count of commits in each store | A SQL store would update one row in every commit, and every store would need a new method, a user's own included. |
| A count in each replica's memory, and a wide quorum only if two stores lose theirs (`60430aa9`) | It kept backups possible with one of three down, but had two gaps. A replica that both starts and ends inside the pause is listed by nobody. And one store may go uncounted, which cannot tear a backup but makes "it held" untrue. |
| The same, with a wide quorum if any store loses its count | It leaves the first gap, since the only acceptors that knew of that replica are the absent one and the resumed one. |
| Always demand a wide quorum of stamps (chosen) | It is one rule, asks nothing of the services, and works beside `3970b333`. They may restart or be migrated as they like. |

The price is that a group of three or five makes no pause while a member is down. That is refused after three seconds, before any work waits. In a group of four or six a majority is a wide quorum, so nothing changes there.

`TestAPauseHasNotHeldIfAResumedAcceptorForgetsACommit` restarts the one paused service. With the counts, the pause said that it had held in both of its cases.
Two checks had promised a pause with one of three down. `TestAPauseOutlivesAServiceAndAnAcceptor` now demands the refusal, and its old story runs with a majority as the quorum, as does the test of a transaction that gets round the pause.
The audit's `pause-holds` demands it only of six acceptors. With three, it still checks the books of any pause that holds, and that work goes on.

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
