# check-2. The MariaDB store listed a part that nobody began

**How it showed.** In three runs of the audit with two replicas on MariaDB (`joined-events`, seed 3691073151; `sql-schema`, seed 4063746042; `sql-unplugged`, seed 3518015845), `Held` returned a part whose id was made of the letters of some work's name. It was gone by the next call. No outcome or ledger was wrong.

**Cause.** Since sql-1's fix, work writes its row of `keelwright_work` at once, with its own name in place of the part. `listed` (`store/mysql/xid.go`) reads that table dirtily, and while prepared work is being rolled back the row has that name again.

**Fix.** It leaves out the rows whose `part` equals their `xid`.

**Test.** `TestWorkThatIsBeingUndoneIsNotListedAsAnotherPart` (`store/mysql`).

**Cost.** None.
