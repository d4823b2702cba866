# fix-33103. Through PgBouncer, an entry took its statement's place, and a query found no rows

**Fixed. A fix caused it:** that of [conn-21001](conn-21001-a-pooled-connection-stayed-on-a-standby.md), in `bf472516`. The attack on that fix found it, on real processes.

**How it showed.** With pgx's `default_query_exec_mode=describe_exec`, an ordinary query with no arguments always succeeded with no rows. One with arguments failed.

**Cause.** That mode parses the unnamed statement in one round trip, and binds it in the next. The entry before the `Bind` is unnamed too, so it replaced the statement. The fix's test had only three of the driver's five modes.

**Fix.** The driver's `Parse` is sent again after such an entry. To name the entry would need a pooler that keeps names, and to leave it out would leave the statement unchecked.

**Test.** `TestAnEntryTakesNoStatementsPlaceInAnyModeOfTheDriver`, which failed before in that mode alone.

**Cost.** One more parse of each statement in that mode, and no round trip.
