# guard-2107. With external certificates, a replacement that `9d016a19`'s command began could not be finished

**Fixed.** Found by the attack on the fixes of credentials and commands.

**How it showed.** After one replacement by today's command, the acceptors refused the next machine as revoked.

**Cause.** [guard-1009's fix](guard-1009-a-revoked-acceptor-invented-a-generation.md) bars a generation that is not listed as ordered, and the earlier command does not list it.

**Fix.** Each run of today's `replace` lists its machine, so running it again finishes the replacement. The earlier command by itself still waits.

**Test.** `TestARevokedAcceptorCannotInventAGeneration` (`internal/config`) has the authority's part.

**Cost.** None.
