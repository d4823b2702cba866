# user-1006. The guide's backup of MariaDB did not restore to its pause

**Fixed.** This is [case-1003](case-1003-the-guides-backup-cannot-be-restored.md), which the search that followed the guides as a new user found separately.
