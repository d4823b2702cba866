# part-61. The embedded store's `Update` committed at once inside a transaction

**How it showed.** Found from a lead of the tester of the Go client. `DB.Update` was called with the context of a handler, or of `Run`. Its change stayed although the transaction aborted.

**Cause.** The client and the SQL drivers refuse to commit by themselves with such a context. `Update` did not look.

**Fix.** It fails with `ErrInvalid` (`store/embedded/db.go`).

**Test.** `TestUpdateRefusesTheContextOfATransaction` (`store/embedded`).

**Cost.** Code that means to write outside the transaction must use a context of its own. Two tests of the lease in `internal/sdk` did so with that of `Run`, and now use the test's.

**Attacked** by a tester. A handler's context is refused even when detached, and a separate one works.
