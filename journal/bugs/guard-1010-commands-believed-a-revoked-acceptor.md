# guard-1010. The console and the commands never learned of a revocation

**Fixed.** Found by the outside search of the guards.

**How it showed.** With a profile from before `revoke acceptor/acceptor-2`, `status`, `tx` and the console showed that acceptor's answers beside the honest ones.

**Cause.** Trust lists travelled only in the commit protocol's sessions, and not in the admin API.

**Fix.** Each reply names its acceptor's version of the list, and the client fetches a later one. It checks each reply's certificate against the list, and all of them again at the end of the round.

**Test.** `TestACommandWithAnOldProfileDoesNotBelieveARevokedAcceptor` (`cmd/keelwright`).

**Cost.** One more request for a command with an old profile.
