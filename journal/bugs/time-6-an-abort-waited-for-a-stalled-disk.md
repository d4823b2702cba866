# time-6. An aborted part kept its locks while its service's disk was stalled

**How it showed.** The client was told *aborted* at 3 s, and the lock lasted for the whole stall of 20 s.

**Cause.** The participant passed over a part that was waiting for its sync, and looked at the outcome only afterwards.

**Fix.** It discards the part at once, and never votes prepared for it (`abandon`, in `participant/participant.go`).

**Test.** `TestAnAbortFreesItsLocksWhileTheServicesDiskIsStalled` (`verify/sim`). In three transcripts the same discard now comes before the disk resumes.

**Cost.** None.
