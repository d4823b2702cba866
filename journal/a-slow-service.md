# A slow service delays the work that wants its callers' rows

A service that takes 2 s is asked first, so under `Commit` nobody else locks for it. With keys and in steps they did, and bookings that did not need the service failed ([grow-2](bugs/grow-2-a-slow-service-fails-other-work.md)).

The runs have 20 services on the embedded store, 400 bookings a second of 2 to 8 services, and 5% loss. One service is slow for 30 s, and each call has 10 s. Each figure is one run on three cores of a busy machine, and those from before are of `3970b333`.

## Keys

A key's reservation is open work, so its part was asked at once, though its payload had yet to run. Now it waits like the others. No message says which parts are such: if only some of a transaction's parts have open work, that is a key.
The reservation's lease runs meanwhile, so the part is asked after 2.2 s at the latest. Otherwise a service that takes 2.8 s, which is within the vote deadline, would have failed every keyed booking.

## Steps and joined calls

A function of `Run` holds its earlier rows while the slow service thinks, and nobody can reorder it. On 300 rows a service, that is one row in twelve, so over a third of all tries meet one. Two things made that worse.

1. The eight tries were used up in a few hundred milliseconds, and the budget for retries sooner.
2. The client took the conflicts for hot rows, and made tries take turns. A slow try keeps its turn for 250 ms, so the queue refused most work as *busy*.

| option | verdict |
| --- | --- |
| Let a newcomer evict work that is idle. | Not built. A SQL store does not know who holds a row, and a function is promised its lease. |
| Free the earlier steps' locks, and run those steps again afterwards. | Not built. It would spare everybody the wait, but a joined call cannot be run again, and a handler that returns a new id never gives the same result twice. |
| Refuse the slow service's steps while others meet conflicts. | Not built. On 3,000 rows it would fail a fifth of all bookings to save one in forty. |
| Look again every 300 ms, without counting those tries (`b9b035ce`). | In virtual time, 0.1% failed where 33% had. But the function is then called some thirty times, and it is promised at most eight. |
| **Spread the eight tries over the caller's time, and excuse their conflicts.** | In virtual time, 0.3% failed. |

A client does that only while at least four of its functions have run for 250 ms, only after a try that failed within 100 ms, and for at most four pieces of work for each such function. Overload meets none of those for long, so the budget and the turns still govern it.
A client that makes none of the slow calls itself does not know of them, and fails as before.

Two wrong guesses showed in virtual time. Spreading the tries without excusing their conflicts failed 57%, which is worse than doing nothing, since the bound on turns fell and never rose.
And in the option that lost, further looks first counted as new work. A round in which nearly all conflicted then came by chance, and a third of the runs collapsed.

The embedded store also called such rows contended, which ends a call's retries. A hold of a second now clears a row's count of denials.

## Results

| style | rows a service | change | unrelated bookings failed |
| --- | --: | --- | --: |
| `Commit` | 300 | none | 0.1% |
| keys | 300 | none | 13% |
| keys | 300 | the key's part waits | 0.18% |
| steps | 300 | none | 51% |
| steps | 300 | tries are spread | 2.4% |
| steps | 300 | and long holds clear the denials | 1.5% |
| steps | 3,000 | none | 3.1% |
| steps | 3,000 | tries are spread | 0 of 9,058 |

**The target of 0.1% is missed on 300 rows.** With keys, we put the 16 failures down to the first moments, before the service is known to be slow, but did not trace them.
In steps, 98% of the slow bookings now commit too, so their retries hold more rows, and eight tries are too few. The price is the wait: the p99 was 8 s on 300 rows, and 3 s on 3,000.
Joined calls take the same path in the client, and were not measured.
