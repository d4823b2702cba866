# lang-106. A made-up setting that only another pool has is empty, and not null

**Fixed** by [lending the agent a connection](../lending-a-connection.md). The test is "has no setting that only another pool has" in `TestALentConnection` (`internal/agent`). The rest of this file describes the proxy, which is gone.

**How it shows.** One pool sets `app.region`, and another never does. Through the agent, the second stores `coalesce(current_setting('app.region', true), 'system')` as the empty string, where outside a transaction it stores `system`. It never gets the first pool's value. Found by a tester of the agent and its libraries, on real processes.

**Cause.** All pools share the store's connections, and PostgreSQL never forgets a made-up setting. A reset leaves it empty. The same happens behind a pooler, and on any connection that has once run `SET LOCAL` for it.

**Test.** `TestASettingThatOnlyAnotherPoolHasIsNull` (`internal/agent`) is expected to fail.

**Considered.** No fix was built. No statement can make such a setting null again, and two pools in one Keelwright transaction must share a session, so the right answer cannot always be given.
That leaves refusal, of a statement that may read another pool's setting other than through `nullif`. It would refuse the commonest use of two pools, which is right today: an administrator's pool
beside a tenant's, on tables whose policies read the tenant and do not apply to it. `nullif(current_setting(…), '')` is the way round this bug.
