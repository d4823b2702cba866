# open-19. A replica of `28b0bb78` could not abort a claim with routines that it made after `Migrate`

**Fixed.**

**Found by** the review of the project's own records.

**How it showed.** The abort was refused until a newer replica did it. Such a replica could not set a claim's `Confirmed` column either.

**Cause.** Those routines do not tell the guard whose step they run. `Migrate` and `Open` amend only the ones that exist, and that their role owns.

**Fix.** The guard asks the server which statement has set it off, and lets that release's own two pass. They take their keys from the step's parts. To let the whole batch pass would let a `Custom` replace another part's row, so such a replica's `Custom` is still refused even its own claim.

**Tests.** `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`), and with that release itself, `TestARunningClusterOfTheReleaseUpgradesAndLosesNothing` (`verify/e2e/upgrade`).

**Cost.** The guard reads the call stack for each row of a `Unique`'s table that the application changes.
