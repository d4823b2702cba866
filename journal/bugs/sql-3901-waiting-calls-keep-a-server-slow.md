# sql-3901. Calls that waited for a slow MySQL kept it slow

**Fixed.** The check of clients' records saw MySQL hold committed parts for 9.5 to 33 s when it was short of CPU, and suspected this cause. We showed the cause, and did not repeat those runs.

**Cause.** A `Commit`, `Abort` or `Recover` that has waited a second for an inspection suspects maintenance, and looks for its part in another way, once a second. Each look listed all prepared transactions, and that of `Recover` also wrote and synced.
An overloaded service has hundreds of such calls. Their looks took the eight connections, and the server's time, that the inspection needed.

**Fix.** The calls share one listing, at most ten times a second, and only a part that is on it is looked into further.

**Test.** `TestCallsThatWaitForASlowServerDoNotAddToItsLoad` (`store/mysql`). Before the fix, 200 calls made 600 listings and writes in 2.5 s.

**Cost.** While maintenance has the store's tables, a part is found or finished up to 0.2 s later.
