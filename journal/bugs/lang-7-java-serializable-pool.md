# lang-7. A Java pool that was set to SERIALIZABLE got READ COMMITTED in silence

**How it showed.** Two withdrawals of the whole balance both committed.

**Cause.** The data source never looked at the pool that it wraps. Python and TypeScript did the same.

**Fix.** That of [record-2](record-2-settings-dropped-in-silence.md): the agent refuses the connection.

**Tests.** `aSerializableDataSourceIsHonouredOrRefused` (Java).

**Cost.** That of record-2.
