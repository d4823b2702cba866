# lang-112. The probe of a pool's settings waited for locks on the application's tables

**Fixed** by [lending the agent a connection](../lending-a-connection.md). The test is "does not wait for a table that it does not use" in `TestALentConnection` (`internal/agent`). The rest of this file describes the proxy, which is gone.

**How it showed.** In Python, a transaction that locked a table with a policy and took a second connection always aborted. While a migration held such a lock for 8 s, transactions on other tables stalled too. The fix of lang-102 had brought this to Python and TypeScript. By reading, Java always had it. Found by a tester who attacked that fix, on real processes.

**Cause.** To find the names of settings, the probe had the server print policies, defaults, views and the like. That locks their tables.

**Fix.** `sqlwork.PostgresCode` reads the strings and the calls from the stored trees, and prints nothing. The PostgreSQL store uses the same query.

**Test.** `TestAProbeFindsTheSettingsThatALockedTableNames`, which passed on PostgreSQL 14, 15 and 18.

**Cost.** It relies on more of the text form of those trees. With 500 policies and a large view, the query took about 27 ms on a busy machine, and 8 ms before. Java runs it for each connection that a transaction borrows.

**Attacked** by a tester, who compared the names that the old and the new query find. The store's own reading of the catalog, at its start or after a change of schema, still fails a join while a table with a policy is locked. It did so before this fix too.

**Still open.** That tester found that a setting's name is no longer found if it is cast to `name`, as in `current_setting('app.zone'::name)`. The probe then reports a computed name, so the library has to know the setting by itself, or refuses. No wrong value was shown, but only the query was tried.
A `name` is stored in another form than a string, and there was no time left to test a second decoding on each version of PostgreSQL. `TestAProbeFindsASettingWhoseNameIsCastToName` is marked as expected to fail.
