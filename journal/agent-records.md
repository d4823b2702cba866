# The agent's service: one locked record for each part

**Problem.** `docs/reference/agent.md` said that each call is "one local transaction", and left it there. On PostgreSQL's default
isolation, a service that did just that applied a commit twice. A `/prepare` read that its part was neither held nor
committed, and stalled. Its twin prepared, the part committed, and then the first one held it again. A review found this with
a line-for-line copy of the page's pseudo-code, which passed all 22 cases of `keelwright conform` at `42e4503`. Both shipped
examples run one call at a time, so neither could show it. Vetoes were about to add a second race of the same shape.

## Options

None was timed.

- **Demand SERIALIZABLE.** It is one word, but many databases lack it, and a service that forgets the word passes nearly every test.
- **Have the agent keep calls for one part apart.** It cannot: a call outlives an agent that was killed, or that gave up on it.
- **An advisory lock on the part.** It is right, but few databases have one.
- **One record for each part, which every call first inserts or locks.** Chosen. It needs only a primary key. Held, committed and
  vetoed become states of one row, so nothing moves between tables, and the whole contract is one table of states.

Three smaller choices make it harder to get wrong.

- `/abort` leaves the record as *vetoed*, so there is no aborted part whose register must be kept. Any later `/recover` would
  have vetoed it anyway.
- `/commit` must answer with a state. If silence meant success, a service could omit `lost` and never know.
- The agent refuses a `/recover` reply that lacks a field, or whose strings are below those that it sent.

The floor must be read after the record is locked, in a later statement. By our reasoning REPEATABLE READ is therefore *worse* on
PostgreSQL than the default, since its snapshot dates from before the wait. We did not provoke that.

## The suite

The old case sent four copies of a prepare and commit at once, and the window was too narrow to hit. Now the test handler sleeps
for 700 ms when asked, while a twin, a commit, a floor, a veto or a rival overtakes it. The old case also took any failed commit
for a fault, though the agent simply repeats it.

We ran the review's service on a real PostgreSQL, and a copy that takes a try-lock on the part and fails when it is busy. For the
new suite both were given the stall and the reply to `/commit`. They have no real `/recover`, so they fail its cases too.

| service | at `42e4503` | now |
| --- | --- | --- |
| the old page, line for line | passes | two cases find a count of 2 |
| correct, and answers "is busy" | fails the overlap case | passes it, and those two |

`TestServicesOnPostgreSQL` kept services of both kinds, and ran the whole suite on the SQL that it read from the page itself. Both went
once [the agent could keep a service's records in PostgreSQL](agent-libraries.md). The rest of the page is now `docs/guides/agent-http.md`.

**Limit.** The stall is in the handler. A service that reads the floor *before* it locks the record has a window that the suite
cannot widen, and is caught only by chance.

**Commits.** The choice is in `a3197b7`. The other options were only argued.
