# core-4302. The statement that a relay logged had events published under two ids

**Fixed.** The attack on the fix of sql-4101 found it, and that fix caused it.

**Cause.** To free a departed service's events, the statement cut the owner's tag off their ids. After a crash, some had already been published.

**Fix.** The relay tells the operator to put the name back in a credential, which changes no event.

**Test.** `TestTwoServicesInOneDatabaseEachPublishTheirOwnEvents` (`verify/e2e/outbox`) has a relay publish the events of its credential's second name. None looks at the log's words.
