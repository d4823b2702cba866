# case-1010. After a crash of MariaDB, the guide's backup could not be replayed

**Fixed.** The outside search of the guides' cases found it. After four crashes, a replay gave 628 of 1,652 charges, and `--force` still lost some.

**Cause.** MariaDB does not reconcile XA with its binary log when it recovers. The log may then have a commit twice, or a part that never ends.

**Fix.** The recipe no longer uses that log. [case-1003](case-1003-the-guides-backup-cannot-be-restored.md) has the test and the cost.
