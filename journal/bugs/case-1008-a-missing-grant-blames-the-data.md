# case-1008. In MySQL, a missing `XA_RECOVER_ADMIN` was reported as damaged data

**Fixed.** The outside search of the guides' cases found it. After a restart without that grant, every call failed with "XAER_RMERR … check your data for consistency", and nothing named the grant.

**Cause.** That is how MySQL denies `XA RECOVER`, and only the survey knew it. The check of each new connection, the review and the outcomes returned the bare error.

**Fix.** All of those list the prepared transactions through one function, which names the grant. It costs nothing.

**Test.** `TestAGrantThatARestartTookAwayIsNamedByEveryCallThatNeedsIt`.
