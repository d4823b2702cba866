# report-8. A backlog of stuck events delayed every other topic by seconds

**Partly open.** It is fixed in PostgreSQL. In MariaDB and MySQL the server still passes over the backlog, and no marked test shows that yet.

**How it showed.** Behind 500,000 events of one refused key, another topic's took 4 to 7 s, where they had taken 20 ms.

**Cause.** The relay read every stuck event before it found a new one, and its retries read them again.

**Fix.** The server leaves out the lines that have failed, and in PostgreSQL [a cursor](../outbox-cursor.md) passes them.

**Tests.** `TestARelaysPollsPassOverDeletedAndStuckEventsInPostgreSQL`, and the case "backlog" of `TestOutbox`, in which an event commits long after its number has been passed by others.
