# wrap-1. A type that embedded a store had its `Prepare` skipped

**Refused.** Only a line in the manual guarded it. A service whose `Prepare` declined everything committed an `Exec`.

**Cause.** Go promotes the embedded store's `Begin`, which makes the outer type a `WorkStore`. Steps, joined calls, `Exec` and keys then go to the inner store's work. With an `AsyncStore`, every call does.

**Fix.** `Start` refuses a store whose `Prepare`, `Commit` or `Abort` is declared further out than the method that would be called in its place. Reflection does not say who declares a method, so it asks the runtime whether the compiler wrote it. A type that declares both is taken to mean it.

**Rejected.** To refuse every type that embeds a store would stop wrappers that skip nothing, such as one that only counts commits. To call `Prepare` as well would run the handler twice.

**Tests.** `TestNoWorkCommitsPastTheChecksOfATypeThatEmbedsAStore`, and `embedding_test.go` in `internal/service` for each way of embedding.
