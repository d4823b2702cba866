# ops-5008. A second `replace` at the same address revoked nothing, and waited

**Fixed.** The search of the operator's tools found it. `9d016a19` has it too.

**How it showed.** A replacement was lost in turn, and the next machine had its address. The command named a folder that had been moved, and said "replaced" when the lost machine returned.

**Cause.** It took the run for a repeat of an interrupted one.

**Fix.** A repeat is refused if the machine is silent, and its folder has been moved or has the note that a finished run leaves.

**Test.** `TestALostReplacementIsNotTakenForAnInterruptedOne` (`cmd/keelwright`).
