# part-1102. Updates between a restore and its word reuse indexes of the ledger

**Fixed.**

**How it showed.** By reading the fix of limit-4. If a program recorded as many entries as were lost before the loss was accepted, a consumer that was not moved back skipped them. The commits of parts that the backup held did the same.

**Cause.** A store cannot know that it has been restored until it is served. The indexes also did not leap if another service of the store had already been given that generation.

**Fix.** The store notes the first index after each `Open`, until the acceptors have found it to lack nothing. If a loss is accepted instead, the entries from there on leap too, and no trim has deleted them meanwhile. Each word makes one leap, whatever its generation.

We rejected a leap at every `Open`, which is simpler. A program that trims all but its last thousand entries would then fail after a plain restart.

**Tests.** `TestAConsumerSkipsNoUpdateFromBeforeTheLossWasAccepted` and `TestAWordRenumbersTheEntriesSinceTheRestoreOnlyOnce`.

**Cost.** A consumer that has read such entries before the word gets `ErrLedgerLost`, and then reads them again under their new indexes. A store that has never been served holds no trim back, since it may never be.
