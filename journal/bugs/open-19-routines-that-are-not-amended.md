# open-19. A replica of `28b0bb78` cannot abort a claim with routines that it made after `Migrate`

**Open.** A newer replica aborts the part, so it waits only while none is running.

**Found by** the review of the project's own records.

**Cause.** Those routines do not tell the guard whose step they run. `Migrate` and `Open` amend only the ones that exist, and that their role owns. Such a replica cannot set a claim's `Confirmed` column either.

**What could fix it.** Nothing has been tried. To let such a batch pass the guard would let it replace another part's row.

**Test.** `TestAnAbortIsRightWhateverHasChangedSinceTheVote` (`store/postgres/reserve`) has a case that is expected to fail. It takes those words out of today's routine, and does not run that release.
