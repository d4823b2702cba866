# lang-3104. Java took calls for a repeat that differed in their headers, or were both used

**Fixed.** The check of the fixes of joined work found it.

**Cause.** The fix of limit-17 ignored headers, and followed only the first future of a stage.

**Fix.** It compares headers too, and follows `thenCompose` and `thenCombine`. So a repeat with a new header counts as another request.

**Test.** The control of `aCallThatIsSentAgainAfterATimeoutOnAllOfCountsOnce`.
