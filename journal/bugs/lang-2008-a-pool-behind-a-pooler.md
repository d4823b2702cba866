# lang-2008. With a library's pool behind PgBouncer, a vote of no can leave a session read-only

**Open.** The guide asks for a direct connection, but only the agent's own is checked.

**Found by** the outside search of the libraries.

**How it showed.** After sixty votes of no under load, up to three quarters of ordinary writes failed as read-only.

**Cause,** by reading. A loan makes its session read-only by default. After a failed `PREPARE TRANSACTION` the pooler takes the session back, and the statement that restores it reaches another.

**What could fix it.** Each library could report the process id from its handshake, which a pooler makes up, and the agent could refuse the loan. That has not been tried.

**Test.** `TestALoanThroughAPoolerIsRefused` (`store/postgres`) has a case that is expected to fail.
