# user-25007. `status` said that a service whose store was refused had been away

**Fixed.** The search that followed the guides at `aeb32630` found it.

**How it showed.** A service started on a backup and stopped with `ErrWrongStore`. `status` said that it "has been away for 3s", as it does of a dead process.

**Cause.** The service disconnects as it stops, and `absence` looked no further than that.

**Fix.** If the last session ended before its store was accepted, or with a dispute, `status` says so and points to the log. A newcomer tells the acceptors nothing of its refusal, so they cannot tell it from a process that was killed during its check, and name both. The runbook has an entry.

**Test.** `TestAnOperatorIsToldThatAStoreWasRefused`.

**Cost.** None.
