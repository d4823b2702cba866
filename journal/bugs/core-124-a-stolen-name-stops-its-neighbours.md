# core-124. A stolen name stops the other services of its store

**Open.**

**How it showed.** Simulator seed 55000045, against P4. One store served two services, and a thief had a credential for one of them. It gave that name to another store, and the other service's transactions were no longer decided.
That breaks C2 until the credential is revoked. No outcome changes. It takes a credential that has only some of a store's names.

**Cause.** A store is accepted for all of its names or for none (`review`, in `acceptor/bindings.go`), and stops when it is turned away.

**Test.** `TestAServiceCannotStopAnotherThatSharesItsStore` (`internal/protocol`), which is expected to fail.

**No fix was tried.** The store would have to go on under the names that it still has. But a claim and its answer cover all the names, so that is a change to the protocol, and to the rule that keeps two stores from sharing out a credential's names.
