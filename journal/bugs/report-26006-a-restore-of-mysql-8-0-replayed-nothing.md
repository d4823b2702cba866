# report-26006. On MySQL 8.0, the guide's restore to a point in time replayed nothing, and exited 0

**Fixed.** The search of public reports at `aeb32630` found it.

**How it showed.** The restored database was as at the dump, and lacked 57 of 95 bookings.

**Cause.** The recipe looked for `CHANGE REPLICATION SOURCE TO`, and a dump of 8.0 says `CHANGE MASTER TO`. It went on with empty values, and its pipe hid the failure. Only 8.4 was tested.

**Fix.** It reads both forms, and stops at a dump with neither. [report-26003](report-26003-a-restore-to-a-position-went-past-it.md) has the other checks.

**Test.** `TestTheGuideRestoresMySQLToThePointOrFails` (`verify/docs`). `scripts/install-mysql` now installs each version's own clients.

**Cost.** None.
