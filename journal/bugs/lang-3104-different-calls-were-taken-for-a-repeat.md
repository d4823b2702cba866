# lang-3104. Java took calls for a repeat that differed in their headers, or were both used

**Open.** The check of the fixes of joined work found it.

**Cause.** The fix of limit-17 ignored headers, and followed only the first future of a stage.

**A fix that we undid,** since it caused [sql-3302](sql-3302-a-resent-call-counts-twice-again.md), which is worse. It compares headers too, and follows `thenCompose` and `thenCombine`. So a repeat with a new header counts as another request.

**Test.** The last, marked part of `aCallThatIsSentAgainAfterATimeoutOnAllOfCountsOnce`.
