# Work on unknown ids gets a fixed share

An acceptor cannot tell an invented id from that of a transaction which holds locks, and must run a ballot for either. On acceptors that were short of CPU, one credential could
therefore have everybody's work refused: a client with lookups ([check-4204](bugs/check-4204-late-beside-a-flood-of-lookups.md)), or a service with questions ([open-20](bugs/open-20-invented-transactions-shut-others-out.md)).
But after a fault such ids are often real, and P4 gives them five seconds.

## A client's lookups

All figures are from the simulator, at 5% loss. One client offers 1,200 transactions in 6 s, and waits 200 ms for room. Another looks up 4,000 invented ids a second.
With no flood, nothing is refused in any column. Each cell has the refusals for four seeds, or for one.

| rule | acceptors 60 times slower | 80 | 100 | 150 |
| --- | --: | --: | --: | --: |
| before | | 717 | | |
| the acceptors ignore every lookup, as a bound | | 65 | | |
| the client backs off when its round trip grows | 27 to 217 | 264 to 478 | 801 to 855 | 998 to 1,031 |
| it backs off for a second, once a link is behind | 0 to 11 | 0 to 10 | 14 to 107 | 410 to 575 |
| and a fixed 200 a second at each acceptor | 0 | 0 to 29 | 86 to 331 | 424 to 697 |
| **and a fixed 100 a second** | 0 to 43 | 0 | 0 to 12 | 99 to 287 |

**The plan was a share at the acceptor alone, and that cannot be enough.** Even to read 56,000 questions and ignore them congested the links. So the client library sends only 256 more questions than it has had answers,
and 100 more a second, while a link is behind. Lookups of known ids are answered at once, and keep their speed.

**The round trip was the wrong signal.** It grew by about 20 ms while messages waited for 150. The time for which a link is behind does show the queue, but falls to nothing after each of the acceptor's turns, so both ends remember it for a second.

**Each member must know of the others' work.** The old rule slowed lookups only while that acceptor was coordinating somebody else's transaction. Now a proposal in ballot 0 from another member counts too.

Honest lookups look the same, so this is their price. A client looks up unsent ids of one epoch all at once, beside the same load, and has its last answer after:

| acceptors slower by | lookups | before, s | after, s |
| --: | --: | --: | --: |
| 40 | 1,000 | 0.8 | 0.8 |
| 40 | 2,000 | 2.2 | 4.7 |
| 80 | 1,000 | 3.5 | 2.5 |
| 80 | 2,000 | 4.6 | 4.7 |

## A service's questions

Two things had gone together: a recovery that may hold locks ran at the usual pace, and all new work gave way to it. Only the second harms others much.

If a transaction is real and has another service, that one asks too, and then everybody gives way as before. If only one service asks, only its own locks are at stake. So only its own new transactions give way.
After a fault its recoveries keep the usual pace for 2,048 parts, which is more than three coordinators give one service at rest. The rest go as lookups do.
With 500 real parts, and their coordinator and client dead, the last lock lasted 1.38 s on acceptors 80 times slower, both before and after.

| option | why not |
| --- | --- |
| Let everybody give way, but only to a share. | A share that keeps P4 is thousands, and those shut others out for seconds. |
| Believe only ids from the absent member's epochs. | A liar can choose those, and a failover can strand any other. |
| Believe a part that is old enough. | Its age is the service's own word. |

## What stays

- A burst arrives before any queue shows. With 2,000 lookups at once on acceptors 80 times slower, 275 to 549 of the other client's transactions were refused, about as before.
- A program that does not use the library can still make the acceptors read its questions, as it can any packets.
- The share is a rate, so it is a larger part of a slower machine, as the last column shows.
- A service with far more than 2,048 parts that nobody else asks about, on acceptors that are short of CPU and have other work, now has the rest released later. That was not measured.
