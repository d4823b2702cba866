# time-19. A call whose context ends within 200 ms can be refused with a majority up

We do not count this as a bug.

**How it shows.** A transaction is waiting at its client for a moment's silence to end, and its caller's context ends. It is refused with the cause *timeout*.

**Why it stays.** The caller ended the wait, and Keelwright did not: with a longer context the transaction is sent. No system can decide within any time that a caller may choose, so the call must return without an outcome.
The only true answers are then "nothing was sent" and *unknown*. The second would keep to P3's words, and would make the caller look up a transaction that is known never to have left its process.

**Test.** `TestACallThatEndsAtOnceBlamesNoOutage` (`internal/protocol/client`).
