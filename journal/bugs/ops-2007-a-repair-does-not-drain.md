# ops-2007. A repair does not wait for a restored shard's held parts

**Fixed.** The search of the operator's tools found it.

**How it showed.** `force --commit` after the repair put a row in a slot that the shard had given up.

**Cause.** A move drains a slot before it gives it up, and a repair did not.

**Fix.** A SQL store drains such a slot before it deletes its rows. The script was rerun with its table declared, and with the repair running beside `force`.

**Test.** `TestLeftoverRowsAreNotCalledGoneWhileATransactionMayAddOne` (`verify/e2e/shards`).

**Cost.** The command waits for the part, once every slot is served.
