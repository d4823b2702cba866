# lang-2008. With a library's pool behind PgBouncer, a vote of no can leave a session read-only

**Fixed.** The guide asks for a direct connection, but only the agent's own was checked.

**Found by** the outside search of the libraries.

**How it showed.** After sixty votes of no under load, up to three quarters of ordinary writes failed as read-only.

**Cause,** by reading. A loan makes its session read-only by default. After a failed `PREPARE TRANSACTION` the pooler takes the session back, and the statement that restores it reaches another.

**Fix.** Each library reports the process id from its handshake, which a pooler makes up. The loan is refused before its handler's first statement if that is not the session's.

**Test.** `TestALoanThroughAPoolerIsRefused` (`store/postgres`). In the search's script no ordinary write now fails. It still exits with 1, since it expects those transactions to commit.

**Cost.** A pooler in session mode is refused too, as is any proxy that rewrites that id. An older library reports none, and is not checked.
