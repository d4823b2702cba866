# core-150. A service with no part in a transaction let a replaced machine split it

**How it showed.** In an attack on [core-120's fix](core-120-an-early-lookup-ended-the-doubt.md). A third service asked about a presumed abort while the transaction's own were down.
The replaced machine and an emptied member then had one service commit, and the other discarded its part. That broke P1, and the promise that a credential harms only its own transactions.

**Cause.** The abort was saved as told for any service that asked, since it might hold locks. After that no register could dispute it.

**Fix.** That is done only for a service that is known to have a part, as the model had it. Any other waits for a witness, as a client does (`holdBack`, in `acceptor/doubt.go`).

**Tests.** `TestAReplacedMachineCannotSplitATransactionThatAStrangerHasAskedAbout` (`internal/protocol`), and the planted bug `stranger-ends-the-doubt`.

**Cost.** A process that finds another service's part in a store that they share cannot discard it, after a replacement, until one of the transaction's own services is back.

Somebody else has tried to break the fix, with 600 random schedules of a stranger's questions and lies, lookups, restarts and late messages. No stranger ended a doubt, but they found [core-170](core-170-an-abort-overtook-a-replacement.md).
