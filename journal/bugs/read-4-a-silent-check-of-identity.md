# read-4. A failover during the check of identity kept locks for ten seconds

**Fixed.**

**Found by** a reading of the code, and then shown on real processes.

**Cause.** `Identity` had only the general limit of ten seconds, and the review waits for it.

**Fix.** The store's watch ends it when the server falls silent, as it does the review's other calls.

**Test.** `TestACheckOfIdentityEndsSoonAfterItsServerFallsSilent` (`store/postgres`).

**Cost.** None.
