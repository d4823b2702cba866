# time-20. The lab lost the count of a dead machine's syncs

**How it showed.** `TestSeparateMachines` failed once on a busy disk: every promise held, but its services seemed to have made no sync.

**Cause.** The services' machine dies a second into a window of three. Under the race detector its next life first syncs at 2.6 to 2.9 s on a busy machine, and so can miss the window. The first life's syncs were counted only between writes of its diary, so one slow write lost them all.
With that write held up for 1.5 s, two runs of two gave the same failure. The original run's files were not kept, so it is not proved that this was its cause.

**Fix.** A host counts once more as it ends (`countSyncs`, in `verify/lab/diary.go`). Two runs of two then passed with the same delay.

**Test.** `TestAHostCountsTheSyncsSinceItsLastEntry` (`verify/lab`). `TestSeparateMachines` is unchanged, and can still fail if its services get almost no CPU for that first second.
