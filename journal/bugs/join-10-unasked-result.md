# join-10. One service's credential could crash a client

**How it showed.** A service answered `ReadYourWrites` with a result, and `Run` panicked with "assignment to entry in nil map".

**Cause.** `Ask` stored a result that it had not asked for.

**Fix.** It stores one only for a `Fetch`.

**Tests.** `TestAServicesCredentialCannotMakeAClientPanic` (`internal/sdk`).

**Cost.** None.
