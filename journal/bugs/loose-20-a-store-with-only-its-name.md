# loose-20. No test had a store that had only its name

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** After one failure (flake-8), the test's first store was made to commit. It had been stopped once it was connected, which is before its claim arrives.

**Fix.** That case is back, and waits until the store is ready. Any overlap still meets the condition of `second-thread`.

**Test.** `TestAStoreThatHasCommittedNothingKeepsItsName` (`keelwrighttest`).
