# limit-21. A change of stores could leave the keys behind

**Fixed.**

**How it showed.** The review of the limits read the guide.

**Cause.** It had the operator copy three tables one by one.

**Fix.** It now gives one statement, so the identity does not move without the keys.

**Test.** `TestAKeyCommitsOnceAfterAChangeOfStores` runs that statement from the page.

**Cost.** None.
