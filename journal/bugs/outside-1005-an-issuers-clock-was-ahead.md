# outside-1005. A certificate from a clock that was ahead failed every joined call

**Fixed.** Found by the search of what other systems really do.

**How it showed.** An issuer's clock was ten seconds ahead. After a renewal, about 400 joined calls in a row got 403.

**Cause.** A process used its new certificate at once, and its peers allowed no time before its start.

**Fix.** An external certificate is accepted from a minute before its start, in tickets and in handshakes. Its end is as strict as before. Keeping the old credential for a while would not have helped a new process.

**Test.** `TestACertificateFromAClockThatIsALittleAheadIsGoodAtOnce` (`internal/ticket`).

**Cost.** None.
