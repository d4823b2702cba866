# lang-4001. After an abort, Hibernate's table generator gave the same ids twice

**Fixed.** The outside search of the clients found it, with Hibernate 3.6. After one declined booking, two committed documents had one id.

**Cause.** Hibernate advances its counter on a second connection, and keeps the block in memory. That connection joined too, so the abort set the counter back.

**Fix.** An `UPDATE` that is prepared by a generator of Hibernate or EclipseLink is refused. To send it outside was rejected, since the connection is taken before its statement is known. EclipseLink was not run.

**Test.** `aMapperTakesNoIdsFromACounterThatAnAbortWouldSetBack`.

**Cost.** Such an application must move to a sequence.
