# check-4201. A lookup took six seconds to say that its first service does not exist

**Fixed.** Found by the audit, once [loose-5](loose-5-any-group-excused-a-lookup.md)'s rule timed that answer.

**How it showed.** In `majority`, `steps-groups` and `shards-kills` (seed 1), such lookups ended after 5.3 to 6.0 s, with everything mended. No answer was wrong.

**Cause.** The fix of [open-21](open-21-a-lookup-for-no-service-waits.md) counted five seconds from an acceptor's first notice, and looked only when the next came. A notice answers a question, and the client asks one acceptor a second.

**Fix.** After a notice the client asks the next acceptor at once. It ends the lookup at the first notice that comes 3.5 s or more after the call began, if a majority has given one.
To halve the old wait was tried first, and was still late when the first notice came after three seconds.

**Test.** `TestALookupForAServiceThatDoesNotExistDoesNotHang` (`internal/protocol`) now wants the answer in five seconds.

**Cost.** A service that the acceptors have forgotten has 3.5 s to turn up before the caller is told *unknown*, where it had five.
