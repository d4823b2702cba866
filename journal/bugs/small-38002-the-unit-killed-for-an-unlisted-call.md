# small-38002. On an older systemd, the unit would kill an acceptor at each start

**Fixed.** The search of outside specifications at `aeb32630` found it by reading. It was not run on such a system.

**Cause.** The program tries `openat2` to see whether a file has changed, and reads the file if that fails. The unit allows only systemd's list `@system-service`, and by default any other call kills the process. That list has had `openat2` only since 2020.

**Fix.** The unit has an unlisted call fail with `ENOSYS`.

**Test.** `TestTheUnitFailsAnUnlistedSystemCallAndDoesNotKillForIt` (`cmd/keelwright`) only reads the unit, since CI has no systemd to run it.

**Cost.** None.
