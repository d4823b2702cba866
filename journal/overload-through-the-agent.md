# Overload through the agent

## The problem

Four of the audit's `libraries-…` scenarios had answers up to 18 s late, and committed 12 to 27% of their calls ([lang-12](bugs/lang-12-threaded-python-collapses.md)).
Most late answers were gunicorn's, so the interpreter's lock got the blame. **That guess was wrong.** gunicorn used under 0.4 of a core. It was only the one server with a bound on its threads,
so it showed first that *every* application's median call took over 2 s. Three loops kept it so, even long after a fault.

1. **A refusal cost more than a commit.** A try with a key is told that it has failed only once the key has been looked up. That lookup borrowed one of the application's connections, and asked again
   for a second if there was none. It then ended as *unknown*, and the client tried four more times. A third of all calls ended so.
2. **An abort closed a connection.** A loan was given up as soon as its context ended, or 50 to 150 ms later. On one server, sessions that had ended had used as much CPU as all the living ones.
   A new session is slow, so more transactions aborted.
3. **Every call waited half a second for room,** with its caller's thread and its connections at other services. By Little's law a pool of 12 then holds 24 transactions a second.
   Whole transactions also counted as under way, so they took the room that is kept for those that are.

## The changes

These are single runs of `libraries-databases`, seed 529013926, on three cores of a busy machine, which is about a threefold overload. Each row includes those above it.

| | late answers | slowest answer, s | unknown | committed |
| --- | --: | --: | --: | --: |
| before | 500 | 18.0 | 5,176 | 648 |
| waits of 20 ms under overload | 502 | 13.6 | 5,753 | 421 |
| keys and results are read on the agent's own connections | 11 | 3.9 | 1,367 | 563 |

So short waits, which were our first guess, did nothing by themselves. Two more changes went in together. In 30 s with no faults, they took the slowest answer from 4.3 to 2.5 s, and the commits from 463 to 580.

- A library gets a second to finish its statement and roll back, within the lease. The price is that a statement which hangs keeps its locks for that second after an abort.
- New transactions are refused by their priority, which every service sees alike. Otherwise each service admits different ones, and most of that work aborts.

`TestUnderOverloadTheExcessIsRefusedAtOnceAndByEveryService` has two pools in virtual time, which can hold 100 a second and are offered 300:

| | commits a second | parts that waited over 20 ms |
| --- | --: | --: |
| waits of 500 ms | 35 | all |
| short waits | 40 | 14% |
| and refusal by priority | 77 | 14% |

The parts that still wait are those between two spells of overload. A spell ends by the clock, since callers who ask again at once would otherwise prolong it for ever.

**The first version, 6efedf32, began a spell at the first wait in vain.** Java's `LoadTest` has 16 callers and a cold pool. They were refused as fast as they could ask, and 23 of 436 committed.
A spell now takes a crowd of 24, or waits in vain for two seconds.

## What is left

These are single runs with the seeds that had failed, on eight cores of a machine with a load average of 77 to 140. They include [the cheaper part](lending-a-connection.md#cutting-the-cost).

| `libraries-…` | result | slowest answer, s | calls committed, % |
| --- | --- | --: | --: |
| `agents` | passed | 3.0 | 17 |
| `applications` | passed | 3.1 | 16 |
| `databases` | passed | 1.9 | 21 |
| `one-python-process` | **53 late answers** | 8.8 | 13 |

In the last, only the calls of Flask's own server had a median of several seconds. Earlier runs found such calls in its listen queue, before the library sees them.

The share that commits is still low on a busy machine: about a third, even between faults, on eight cores at a load average of over 100.
Most calls are refused for want of room, so by Little's law a part then keeps its connection for about 200 ms. It has not been measured on a quiet machine.

## Where the last late answers came from

Every late answer was that of a server with a bound on its threads, or with one thread that accepts. gunicorn has 64 and gets 50 to 70 calls a second, so it falls behind as soon as the mean call takes about a second.
A request then waits in its queue, where no library sees it. So the rule is that **no call may wait long for something that is known to be hopeless.** Five waits broke it.

| a call waited | now |
| --- | --- |
| half a second or more for a busy service's refusal | Once a service keeps refusing, the agent keeps a window for it, and refuses the excess itself. |
| two seconds for a lost agent, each call afresh | The two seconds count from the loss. |
| its whole time limit for an unreachable service to look up its key | Four wait, and the rest are told *unknown* at once. |
| two seconds in the client's queue for hot rows, for 20 s after the conflicts had stopped | That bound rose only by rounds of commits. A whole wait with no conflict now loosens it. |
| two seconds more for an agent that had been paused for four | The two seconds count from its last word. |

These are single runs on four cores of a busy machine, which can commit about a quarter of the load. Each row includes those above it.

| | scenario and seed | late answers | committed |
| --- | --- | --: | --: |
| before | `heedless`, 360480244 | 5 | 1,051 |
| [a cheaper loan](lending-a-connection.md#a-second-cut) | | 8 | 716 |
| the window | | 0 | 618 |
| a larger window for a transaction that has begun | | 0 | 792 |
| the same | `applications`, 2766971036 | 0 | 2,442 |
| the same | `one-python-process`, 1193889657 | 2 | 2,293 |
| the same | `agents`, 1817743743 | 75 | 2,749 |
| the second and third rows of the first table, and a key looked up before a refusal | | 33 | 3,386 |
| its fourth | | 11 | 3,335 |
| its fifth | | 0 | 3,631 |

The machine's load average rose from 40 to 90 during the first three, so their commits cannot be compared. In `applications` the slowest lock took 4.96 s, of the 5 allowed.

**Wrong guesses.** We expected the cheaper loan to be enough. At half the rate, in a private build, the scenario still failed. We also first answered an excess `exec` with a key by *unknown*, to save the lookup.
Its callers then tried four more times, which added a sixth to all calls.

**Not built.** A limit on loans by how slowly the application answers would throttle one whose event loop is busy for its own reasons. A window on all of `run` would hold back work that never touches the busy service.

**Still open.** Only about a seventh of the calls commit on those cores, and a quarter between faults. A refusal by a service is still dear: in 12 s one server made 116 commits, beside 373 vetoes and 346 lookups of keys.

## Asking the kernel how long a request has waited

Three scenarios still had late answers after that. To remove waits one by one could not end them: whenever a server takes requests more slowly than they come, its queue grows, and nothing bounded that.

We had written that no library can see this queue. **That was wrong.** gunicorn and Flask's own server give the application each request's socket, and Linux's `TCP_INFO` says how long ago its last byte came.
In a run of `libraries-agents` whose late answers took 3.0 and 3.3 s, requests at those moments had waited up to 3.0 and 3.5 s before the middleware saw them. So all of the time went there.

1. **A request that has waited for over half a second begins no transaction, and joins none,** once two dozen have done so. It is refused without asking the agent. A route that uses no transaction is served as before, and so is a lookup.
2. **One prompt request does not end that.** At first it did, and let two dozen more in. But a request whose first packets the kernel has dropped looks prompt. Now each prompt one cancels one late one.
3. **The library tells the agent,** which then gives that process only two transactions' payloads at once. With the first change alone, Flask's server took only 50 to 70 requests a second after a pause, though it refused nearly all of them.
   It took about 200 once another service's pause had stopped most payloads. So we put the difference down to their handlers, which pass no queue, and compete for the interpreter with the thread that accepts.

These are single runs on a shared machine. The last two changes were not run apart, and the machine may have been quieter for the last rows, so their commits show no gain.

| changes | `libraries-…`, and seed | cores | late answers of Python's | committed |
| --- | --- | --: | --: | --: |
| none | `one-python-process`, 2775967492 | 4 | 1 | 2,356 |
| none | `agents`, 1817743743 | 4 | 0 | 3,626 |
| none | the same | 3 | 2 | 924 |
| the first | the same | 3 | 0, but see below | 979 |
| the first | `one-python-process`, 2775967492 | 4 | 5 | 2,209 |
| the first | `applications`, 2766971036 | 4 | 0 | 2,757 |
| all (`d273a4fb`) | `one-python-process`, 2775967492 | 4 | 0 | 3,672 |
| all | `one-python-process`, 1193889657 | 4 | 0 | 3,502 |
| all | `agents`, 1817743743 | 4 | 0 | 3,194 |
| all | `applications`, 2766971036 | 4 | 0 | 2,726 |

**On three cores `agents` still failed,** and it was not run there with all three changes. One of Java's answers took 3.2 s, and the process under uvicorn, whose event loop was a second behind, committed nothing for two seconds.
Only 4% of the calls commit on those cores.

**The price.** A burst that keeps more than two dozen requests waiting for half a second now has some refused as *busy*, where they all used to commit late. One with a key is told *unknown*, since to look the key up would keep its thread.

**Not covered.** An ASGI server gives no socket, and a Unix socket keeps no such time. Nor do the libraries for Node and Java shed load in this way.
We decided against refusing every payload while a server is behind, since one whose threads are all waiting for something else can stay so with time to spare.

**The slowest lock.** It takes 4.9 s in most of these runs, of the 5 allowed. It is very probably no part of ours. In one run, `pg_stat_activity` showed autovacuum with a transaction id for 4.9 s, while it tried to truncate `keelwright_fence`. The audit now leaves that out.

## A request is refused only once

At first a late request stayed marked for as long as it ran. But its error says to try again, so a route that did so was refused every time, and kept its thread:
under gunicorn, 30 tries out of 30 were refused, though the queue had emptied. Now only its first try is refused, and the same route commits at its second.

With the same server, a joined call that was shed aborted the whole transaction, although its caller ignored the error. An idle keep-alive connection and a slow sender were not refused.
Time in a middleware in front of ours cannot be told from time in the queue, so the library's page says to put slow middleware behind it.
