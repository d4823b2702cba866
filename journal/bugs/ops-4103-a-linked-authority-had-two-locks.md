# ops-4103. A linked authority had two locks, so issued keys missed the ledger

**Fixed.** The check of the fix of ops-4005 found it. That fix also left a new key writable by its group.

**Cause.** A command locked the folder of the path as it was typed.

**Fix.** It locks that of the file itself, and a group keeps at most the right to read.

**Test.** `TestALinkedAuthorityHasOneLock` (`internal/ops/provision`).
