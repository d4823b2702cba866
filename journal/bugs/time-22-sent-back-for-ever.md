# time-22. A saved transaction could be sent back until after five seconds

**How it showed.** `TestSlowLinksBetweenAcceptorsSetOffNoDuels` passed on its own seed, but failed on 14 of 40 others. A busy coordinator turned one transaction away once a second, though the group had room for it.

**Cause.** What cannot be refused is sent unconditionally after two seconds, but only if it was then in the client's line. One that had been sent back went straight into the window, and was offered as refusable again.

**Fix.** The two seconds hold wherever it waits (`mayBypass`, in `client/window.go`). None of 60 seeds then failed.

**Test.** `TestASavedTransactionThatIsSentBackAgainAndAgainIsAnsweredInTime` (`verify/sim`).

**Cost.** None. The bound on such transactions is as before.
