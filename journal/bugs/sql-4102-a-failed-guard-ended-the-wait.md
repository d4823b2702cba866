# sql-4102. A new shard's pool stopped waiting when its guard had failed

**Fixed.** It remained of [lang-4005](lang-4005-a-new-shard-took-others-rows.md), and the attack on that fix found it.

**How it showed.** The pool confirmed another shard's row if the table was locked as the shard started, if its role lacked `TRIGGER`, or if the program had only just made its tables.

**Cause.** It waited for the first attempt at the guards, whatever came of that.

**Fix.** Until an attempt has succeeded, each statement makes one, and fails with its error. It is sent all the same if there is no table to guard yet.

**Test.** `TestANewShardTakesNoWriteAfterItsFirstGuardHasFailed` (`verify/e2e/shards`).

**Cost.** A new shard that cannot guard its tables runs no plain statement. A table that is declared after the first is still guarded only within two seconds, as at any shard.
