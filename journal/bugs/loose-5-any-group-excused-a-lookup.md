# loose-5. A restart in any group excused a lookup

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** The audit excused a lookup for a service that does not exist if any group had restarted or replaced a machine.

**Fix.** Only the id's own group counts, and the younger ones once it has retired. `groups` (3897666401) then showed three such lookups, which are marked as open-21. Short restarts with five good seconds between them are no majority's, even if the script never asks `status`.
And the caller must be told within five seconds why there is no outcome, which found [check-4201](check-4201-a-missing-service-was-named-late.md).

**Test.** That scenario, whose record passes the earlier rule and fails this one, and `TestChecker` (`verify/audit`).
