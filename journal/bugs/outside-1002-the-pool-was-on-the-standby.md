# outside-1002. After a failover, the application's pool was on the standby

**Fixed.**

**Found by** the outside search of what databases and brokers really promise.

**How it showed.** After the guide's failover, the first host of the connection string is a standby. Transactions went on committing. But ordinary requests denied invoices that `Run` had just confirmed, and the outbox published nothing more.

**Cause.** pgx takes the first host that answers. `Open` copied the configuration for the application's pool before it added the check for a primary and the limit on each host.

**Fix.** `hosts.FindPrimary` sets both, once, before any copy is made. It overrides `target_session_attrs`. To obey that was rejected, since one pool would then read from one server and join on another.

**Test.** `TestTheApplicationsPoolFindsThePrimaryAsTheStoreDoes` (`store/postgres`).

**Cost.** One more query for each new connection of that pool. It gives up on a host after 3 s, or 1 s if there are several, unless the string has `connect_timeout`.
