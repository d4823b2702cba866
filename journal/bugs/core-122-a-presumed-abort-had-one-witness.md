# core-122. Only the first service could be the witness of a presumed abort

**How it showed.** In an attack on [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md). After a replacement, a client submitted its transaction again. The second service had discarded its part, and the client had no answer while the first was down.

**Cause.** A presumed abort reached the search for a witness without its services.

**Fix.** They are passed on (`acceptor/doubt.go`).

**Test.** `TestAnyServiceIsAWitnessOfAPresumedAbort` (`internal/protocol`).

Somebody else has tried to break the fix, with [core-120](core-120-an-early-lookup-ended-the-doubt.md)'s schedules, and found nothing. The services that are passed on have been checked against the id.
