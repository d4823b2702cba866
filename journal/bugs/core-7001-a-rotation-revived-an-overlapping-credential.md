# core-7001. A rotation revived a credential whose names had been changed

**Fixed.** It came with the fix of [core-124](core-124-a-stolen-name-stops-its-neighbours.md), and was in no release.

**How it showed.** `issue service yard reefer --replace` overwrites no file, so the old `services/yard.toml` stayed. The next rotation of every profile gave it a good key, which `revoke --replaced` left alone.
Two credentials then overlapped for good, and `issue` refused a further one with the right names.

**Cause.** Only `issue` looked for an overlap.

**Fix.** `rotate` refuses a profile that is no longer current if a current credential overlaps it, and says to delete it. A current one passes, since its rotation is how the ledger learns the names of an earlier release's credential.

**Test.** `TestARotationRevivesNoCredentialWhoseNamesWereChanged` (`cmd/keelwright`).
