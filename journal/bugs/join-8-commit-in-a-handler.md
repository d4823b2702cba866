# join-8. `Commit` and `Exec` in a joined handler committed by themselves

**How it showed.** A handler passed its context to one of them. The outer `Run` said that nothing was applied, and the yard had given out a slot.

**Cause.** Only `Run` refused a context that was in a transaction.

**Fix.** `checkOutside`, in `client.go`, serves all of them. A transaction that may have been submitted before gets `ErrUnknown`, since `ErrInvalid` would say that nothing had happened. With a key, the key's service is still asked.

**Tests.** `TestWhatAJoinedHandlerCommitsThroughAClientAbortsWithTheTransaction` (`verify/e2e/middleware`).

**Cost.** Work that is meant to be separate needs a context of its own.
