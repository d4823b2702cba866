# limit-32. A command that hung under `pause` stopped its services for ever

**Fixed.** Found by the outside search of the documents' warnings.

**How it showed.** By reading: the guide told the operator to wrap the command in `timeout`.

**Cause.** `pause` renewed its hold for as long as its command ran.

**Fix.** It kills the command after `--limit`, lets go, and exits with 1. The default of five minutes is long for a snapshot, so as to leave room for a migration.

**Test.** `TestPauseSaysWhetherItHeld` (`cmd/keelwright`).

**Cost.** A command that needs longer must say so.
