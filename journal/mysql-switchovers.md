# In MySQL, a finding about one server is never taken for another's

**The problem.** A failover frees the rows that a held part has only locked, so the store must notice one. It missed a failover between servers that had started together ([conn-31006](bugs/conn-31006-two-servers-had-one-life.md)),
and a planned switchover, after which its connections lead to both servers ([conn-31007](bugs/conn-31007-the-old-primary-vouched-for-lost-locks.md)). Each time two transactions committed that excluded each other.

| a finding | is tied to its server by |
| --- | --- |
| the life in a part's row, a survey, a precedent, a clearance or the glossary | a hash of the server's id, host and port, beside the second of its start |
| that no held part has lost its locks | the same name on both connections, a writable server, and no sign of a switchover or promotion since |
| a receipt, an attach lock, or leave to send an outcome | `@@read_only`, on the same connection |
| any other answer from the pool for outcomes | that connection's own reading of `@@read_only`, within the term of [a lease](switchovers-and-poolers.md) |

## Options

| option | why not |
| --- | --- |
| Use `@@server_uuid` as the life. | MariaDB has none, and it does not change at a restart. |
| Mix the hash into the old number. | During an upgrade, each release would take the other's parts for lost, and refuse work. As a word before the number, it is invisible to 0.2.0. The row then has up to 63 of its 64 bytes. |
| Look for lost locks on the new connection itself. | The look needs a dirty read and no limit on rows, and the application's connections have its own settings. Comparing names takes one round trip. |
| Look again at each renewal of a lease, for parts too. | It would put `XA RECOVER` before every part that follows a pause of 100 ms. A vote reads the server's counters anyway, so the count of promotions adds no statement. |
| Drop the attached connections once another connection finds a switchover. | At a quiet service the outcome is the first to find out. |
| Only give up a slow outcome once another server is the primary. | That came first (`a8901d7b`), and stays. But alone it takes half a second, and the old primary still logs the outcome. |
| Refuse every connection to a read-only server. | `Open` could then not list all that is wrong, and the store could not end a stalled session there. |

**A wrong guess.** The first version ended a finding only when the store saw a read-only server, or another one. A replica that is paused through two switchovers sees neither, which is why the count of promotions was added ([conn-39501](bugs/conn-39501-a-connection-outlived-its-servers-role.md)).

**A first test showed nothing.** Its second handler read into a user variable. The store closes a connection that has one, so each try had a new connection, and the old code passed.

## What is left

- A server that is made read-only between the check and the outcome, which share a batch for a commit, still logs that outcome. The call is given up once the lease finds another primary.
- A part whose vote had no semi-synchronous standby is finished with no such check. The old primary may log its outcome, but waits for nobody, and the store then finishes the part on the new one.
- An order to end a lock wait names a session by its number alone. Until the stale connections are dropped, it could by reading reach a waiting statement with that number on the other server. That statement fails, and its transaction aborts.
- Two servers that replicate each other, and swap roles by `read_only` alone, count no promotion. The guide has no such switchover. There the store relies on seeing a read-only server.
