# ops-22005. A store that 0.1.0 had restored "has not been restored"

**Fixed.** The search of the operator's tools at `aeb32630` found it.

**How it showed.** After its upgrade, `keelwright lost` said that it lacked nothing, and a lost key committed again.

**Cause.** The want of a note was taken for proof that there had been no restore.

**Fix.** A whole service that is served in a later generation, and has no note, notes a restore with its keys freed. Copies are then read, and its list has a gap wherever a receipt is missing. A shard does not, since a split begins a generation too.

**Test.** `TestAGenerationThatLeftNoNoteIsARestore` (`verify/e2e/restore`).

**Cost.** `status` warns once of a restore that may be years old.
