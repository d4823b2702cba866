# DTM again, and what a joined part still costs

**Problem.** At `3970b333` joined calls had two thirds of DTM's rate. [PostgreSQL's thin path](postgres-thin-path.md) and [MySQL's short one](xa-precedents.md) came after that, and DTM had not been run beside them.

**In PostgreSQL `Commit`, reservations and steps are now ahead of DTM, and joined calls are about level. In MySQL `Commit` is level, and joined calls are behind by a fifth to a third.**

## The method

DTM 1.19.0 was one more system in `verify/versus`, with the same bookings, statements and check of the books. It had one server, and one Redis from Debian that synced each write. So it had no replica, where we have three acceptors.
The driver is not in this repository. It gave DTM every advantage that we could find:

- It spoke DTM's gRPC protocol itself, and sent each database the statements that DTM's library would, with the same record of calls and its indexes.
- Every connection was pooled, with a second pool for outcomes. DTM's library opens a connection for each XA branch.
- The client was answered once the decision was saved, and did not wait for the second phase. Only warnings were logged.
- In try-confirm-cancel (TCC) the try took the unit and the confirmation inserted the row, so each statement ran once. That has the isolation of reservations, and XA has that of our other paths.

DTM called the services *at once*, which is what `Commit` does, or *in turn*, as steps and joined calls do.

## Results

These are from `versus -rate x32 -warmup 1500ms -log-size 256`, with the changes below. Four copies ran side by side on eight cores each, and the rows between two floors shared a copy.
**The host was busy.** In each run it withheld 190 to 380 s of CPU, beside about 800 s that were used. The floors varied twofold, so we give no shares, and a difference of a fifth shows little. No booking failed, and the books always balanced.

| system | bookings a second, in three runs | median CPU, ms a booking | `3970b333`, in one run |
| --- | --- | --: | --: |
| `floor-prepared` | 791, 604, 1,274 | 5.0 | 684 |
| `commit` | 444, 468, 507 | 13.2 | 245 |
| `reserve` | 706, 897, 862 | 6.1 | 436 |
| DTM XA, at once | 268, 317, 280 | 20.0 | |
| DTM TCC, at once | 213, 288, 276 | 20.0 | |
| `floor-http` | 818, 646, 1,050 | 6.4 | 678 |
| `steps` | 250, 369, 288 | 21.0 | 216 |
| `joined` | 257, 262, 239 | 26.4 | 118 |
| `reserve-joined` | 175, 249, 284 | 22.0 | 231 |
| DTM XA, in turn | 137, 209, 194 | 26.6 | |
| DTM TCC, in turn | 124, 239, 240 | 23.2 | |
| `floor-http`, with `-delay 500us` | 226, 412, 296 | 9.9 | 180 |
| `joined`, with that | 202, 192, 172 | 31.5 | 96 |
| DTM XA, in turn, with that | 102, 234, 219 | 25.7 | |
| `floor-mysql-http` | 294, 186, 332 | 12.2 | 249 |
| `mysql-commit` | 270, 244, 268 | 24.4 | 144 |
| DTM XA, at once | 148, 279, 250 | 24.2 | |
| DTM TCC, at once | 158, 298, 195 | 26.9 | |
| `floor-mysql-http` | 274, 382, 345 | 10.8 | 206 |
| `mysql-joined` | 106, 114, 130 | 54.2 | 99 |
| DTM XA, in turn | 92, 145, 143 | 36.9 | |
| DTM TCC, in turn | 117, 164, 178 | 31.2 | |

With a delay, DTM was ahead in two of those three runs. On four crowded cores, before the changes, its XA in turn was ahead with no delay too: 228 against 144, in one run.

## Where the difference is

We set out to make the services cheaper. **That was a wrong guess: beside DTM, the difference is in the database.** These are medians of the same runs, in ms of CPU a booking.

| | database | client | acceptors, or DTM and Redis | services |
| --- | --: | --: | --: | --: |
| `joined` | 11.8 | 1.8 | 2.5 | 10.2 |
| DTM XA, in turn | 6.7 | 2.1 | 7.0 | 10.7 |
| `mysql-joined` | 24.7 | 2.9 | 5.6 | 21.0 |
| DTM XA, in turn, on MySQL | 13.0 | 2.6 | 8.2 | 13.2 |

In PostgreSQL a joined part sends 14 statements and needs three flushes, where DTM's has six and two. Each of the others is a guard. Work also keeps its session until the vote, so 32 callers kept about 250 sessions open.
A profile of the server was flat. Of all the CPU, running statements took 11%, starting them 5%, flushes 4% and planning 1%. In a run's first seconds, new sessions raised planning to 4%, and the table of locks from 1% to 3%.

## What changed

The services' profile was flat too, but an execution trace showed a goroutine for each vote. The gains are counts. **None was timed by itself, and together they are too small for this host to show.** By the profile they are a few percent of the services' CPU.

| change | gain |
| --- | --- |
| A job's context can be found behind a value, so a context that is derived from it needs no watcher. | one goroutine for each part of `Run`, in both SQL stores |
| The last statement of a vote in PostgreSQL is built once. | 6% of the bytes that a service allocated |
| The check for middleware keeps its array of counters on the stack. | about 1.8 kB for each check, and 3% of those bytes |
| A joined statement has one context fewer. | from 872 bytes in 14 allocations to 448 in 11 |
| A part's key is one allocation. | from 144 bytes to 48, several times a part |
| Whether an opening must read settings is decided once for each reading of the catalog. | 0.9% of the services' CPU, by the profile |

## What was set aside

Each was only argued, from the profiles.

| option | at most | why not |
| --- | --- | --- |
| Keep the look at the table of locks out of a plain vote's plan, which the server starts even if it does not run it. | 1.3% of all CPU | It needs a routine in the schema, which is a new format, or a vote that fails whenever autovacuum has run. |
| Judge a new session by a reading that was made during its work. | 2.5%, in the first seconds | It misses code that comes and goes between two readings. |
| Force generic plans for the store's statements. | 3%, in the first seconds | The setting would reach the application's, or cost two statements a part for good. |
| Look for more than 32 commits in one inspection. | 1% | The same width applies to a service behind an agent. |
| Give MySQL the socket that wakes no thread, and cancel without the driver's goroutine. | about 3% | Both need our own dialer, which would override one that the application has registered. |
| Check a ticket without a signature. | 3% | A shared key [gained nothing that showed](postgres-thin-path.md#what-a-prototype-showed). |

**An idle service** ([report-5](bugs/report-5-an-idle-service-kept-its-database-busy.md)) is unchanged. Twice a second it pings, lists its held parts and looks for stalled sessions. Those alone are six statements, so five needs one of them to be rarer, and each serves the five seconds that are promised.
