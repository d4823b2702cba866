# lang-3105. A plain query in one of GORM's hooks read a timestamp in GORM's zone

**Fixed.** The check of the fixes of joined work found it.

**Cause.** The fix of user-1007 took any of GORM's frames on the stack for the query's maker.

**Fix.** Only the caller of `database/sql` counts, at no cost.

**Test.** `TestGORMReadsATimestampInTheSameZone`.
