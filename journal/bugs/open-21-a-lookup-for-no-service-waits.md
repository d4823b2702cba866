# open-21. A lookup whose first service does not exist gets no answer

**Partly open.** The lookup no longer hangs, but gets no outcome. Found by the audit and the newcomer's trial.

**How it showed.** It waits while an odd group's acceptor is away, and for the whole retention after a majority has restarted (limit-30).

**Cause.** That service's word is needed for an abort, and nothing tells a mistyped name from a service that is down.

**Fix.** An acceptor tells the client that it knows no such service. Once a majority has said so, `Lookup` returns *unknown* within five seconds, with an error that says what to check. A service that is known, and is only down, is waited for as before.
To say *aborted* was rejected: an old disk may have lost the name of a service that has applied its part.

**Test.** `TestALookupForAServiceThatDoesNotExistDoesNotHang` (`internal/protocol`). `TestALookupForAServiceThatDoesNotExistGetsAnOutcome` wants the abort itself, and is expected to fail.

**Cost.** A caller must ask again to hear the abort that follows the acceptor's return. The notice is a `Response` that earlier clients ignore, so no format changed.
