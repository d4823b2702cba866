# One service's dead database fails only the work that needs it

With one of three acceptors away, one service's dead database failed 86 to 90% of the bookings that did not need it ([grow-3](bugs/grow-3-one-database-fails-every-service.md)).
The service's memory grew meanwhile ([grow-4](bugs/grow-4-memory-grows-while-a-database-is-down.md)).

The runs on real processes have 20 services of 10,000 rows, 600 bookings a second of 2 to 8 services, 5% loss, and one PostgreSQL that is down for 40 s. They had four cores of a very busy machine, and each figure is from one run.

## What happened

1. The replica said that its store was failing, but the acceptors took that only as a reason to prefer another replica. So they went on admitting its work.
2. The other services prepared. The dead store could not veto, so a bare majority could not abort, and their locks stayed.
3. New bookings met those locks. Each client took the conflicts for hot rows, and [made its tries take turns](hot-rows.md).

The third step did most of the harm, and we had guessed wrong about it. The find blamed the coordinators' limits. With a counter at each place that can refuse, this is the third 10 s of an outage, with keys:

| limit | state | refusals |
| --- | --- | --: |
| a coordinator's, and each service's there | | 0 |
| a client's window | 28 of 4,096 in use | 0 |
| a client's gate for tries | 19 of 1,024 in use | 0 |
| a client's turns | 2 at a time, and 64 waiting | 5,092 |

The bug also came and went. If the service's last votes happened to be slow, it was asked first for that, and then nobody else locked. That showed the way.

## Who is refused, and when

| option | why not, or why |
| --- | --- |
| Refuse whatever a failing replica is sent. | The report comes with the next review, up to 500 ms late. The find's run of it froze 267 parts, and failed 0.5%. It also refuses a store whose reviews are slow or fail, though it can vote. |
| Only ask the service first. | Nobody else locks, but each failed part still waits in the process for an `Abort`, so memory grows. |
| A breaker at the acceptor, with a trial now and then. | The same, more slowly, and the end of the outage is noticed only at the next trial. |
| **Ask it first on either sign, and refuse on both.** | One sign is a "no" that is not final, which takes a round trip. The other is the replica's report, which also says when the outage is over. |

No message is new, so an acceptor does this for a service of the last release too. An ordinary booking pays one more look at each service's sessions.
A failed review is now repeated after 100 ms, since work is refused until one succeeds. A store that can be read but not written passes its reviews, so it counts as failing once it has 32 failed parts that it cannot discard.

A short failover gains. In the simulator, an outage of 800 ms meets about 120 of the service's transactions. Only 35 fail now, since the refused ones wait in their clients.

Steps and joined calls pass no admission, and a database that refuses connections fails them at once. One that hangs kept each try for a whole lease, with its locks elsewhere.
So a service whose reviews fail, and which has prepared nothing for a second, now lets one piece of work at a time try its store.

## Stuck transactions and the limits

The few transactions that were under way still freeze, and one of them may hold a row that many want.

| option for the turns | why not, or why |
| --- | --- |
| Have the store say that the holder is stuck. | A SQL store does not know who holds a row. |
| Stop cutting when a cut does not help. | Rounds have as few as 16 tries, so that is lost in the noise. |
| Excuse work that gives up. | Under real contention the budget for retries runs out, so most work gives up, and the bound would then never fall. |
| **Excuse one conflict for each third try that meets one, unless nearly all first tries conflict.** | Such work gets its row by then unless the holder is stuck. Where over seven in eight conflict, nothing is excused. At first a half was enough for that, which a round of sixteen met by chance: the bound fell to two and stayed, in 38 of 400 runs of its test. None of 1,500 does now. |

The price is that a hot row which a minority wants, and which is so busy that third tries fail too, slows the client less and fails more of that minority. That was not measured.

A transaction also leaves its client's window after five seconds, as it already left the gate and the coordinator's limit. No run needed that, but a window that had been cut could have filled for good.

## Results

| style | database | unrelated bookings failed, before | after | parts frozen, before | after |
| --- | --- | --: | --: | --: | --: |
| `Commit` | down | 0.7% and 2.6% | 0.04% | 313 in the first run | 9 |
| keys | down | 28% and 72% | 0.09% | 2,328 in the first run | 22 |
| steps | down | 0.03% | 0.03% | 12 | 18 |
| joined calls, 200 a second | down | not run | 0 | | 0 |
| joined calls, 400 a second | down | not run | 0.23% | | 28 |
| `Commit` | hangs | not run | 0.03% | | 22 |
| steps | hangs | not run | 0.07% | | 13 |

At 400 joined calls a second the cores were 97% busy before the fault, with a median wait of half a second, and 19 of the 28 failures were refusals as *busy*.
What is left is the frozen rows' own share: 20 rows of 190,000, with five in a booking, are 0.05%. It grows as tables shrink, and only an even group avoids it ([check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md)).

The service's memory, with 300 bookings a second for a minute, went from 33 to 185 MiB before. It now stays at 32.
