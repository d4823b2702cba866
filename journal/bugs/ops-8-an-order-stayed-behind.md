# ops-8. After `retire`, `force` took the opposite order

**How it showed.** Every disk was lost, and an operator forced a commit while one service was away. The group retired. Its successor then took `force --abort`, and that service discarded its part.

**Cause.** An order was saved only by the acceptors that were given it. Neither a successor nor a new disk heard of it.

**Fix.** Orders are passed to the other members and to the successor (`acceptor/findings.go`), and a group retires only once each of the successor's members has saved them.

**Test.** `TestAnOrderIsNotReversedOnceItsGroupHasRetired` (`internal/protocol`), and a planted bug.

**Cost.** Two new messages. An order that is given in the very moment of retiring follows a moment later, and is lost if all the machines are switched off first.
