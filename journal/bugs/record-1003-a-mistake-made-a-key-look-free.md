# record-1003. A keyed `Run` said that a committed key was free

**Fixed.** Found by the outside check of the clients' record. It is the same bug as [sql-1013](sql-1013-a-mistake-made-a-key-look-free.md), which has the cause, the fix and the test.
