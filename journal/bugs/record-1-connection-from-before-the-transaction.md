# record-1. In Python and TypeScript, a connection from before the transaction committed at once

**How it showed.** The READMEs warned of it. Such a connection's writes survived an abort, with no error.

**Cause.** Only Java checked who was using a connection. None of the three noticed one that belonged to another open transaction.

**Fix.** A connection that a library has given out refuses statements inside any scope but its own, and fails that scope.

**Tests.** "a connection from before the transaction cannot escape it" (Python), "a client from before…" (TypeScript), and `aConnectionOfAnotherTransactionCannotBeUsed` (Java).

**Cost.** Code that means to write outside the transaction must say so, with `outside`.
