# sql-3107. Two servers could give out the same tickets

**Fixed.** The attack on the fix of [sql-8](sql-8-held-parts-stop-a-standby.md) found it, before that was released. After a switchover a confirmed commit was lost in a failover.

**Cause.** [A ticket](../a-standby-counts-once-it-has-applied.md) had only the second in which its server started, and seven bits of its id. Where two servers agreed in both, the former primary's last ticket covered all of the new one's.

**Fix.** A ticket has a hash of the whole id, and two servers that replicate cannot have the same id. It has no cost.

**Test.** `TestTheTicketsOfTwoServersLieFarApart` (`store/mysql`).
