# conn-21002. Through PgBouncer, requests that waited for a held row kept its commit out for good

**Fixed.** It was found by the search of the connectors at `aeb32630`. See [the design](../switchovers-and-poolers.md).

**How it showed.** Forty ordinary updates of a held row took all 36 of the pooler's sessions. The part was still prepared 25 s after its commit.

**Cause.** The store keeps a pool for outcomes, but through a pooler all its pools drew on the same sessions.

**Fix.** Outcomes, inspections, the watcher of locks and the watch take a direct route, which the connection string names. `Open` refuses a pooler without one, and one that leads elsewhere. It does not need a session of the pooler's, so a new replica can finish a dead one's part.

**Tests.** `TestWaitersWhoFillAPoolerKeepNoOutcomeOut` and `TestAPoolerIsRefusedWithoutADirectRouteToTheSamePlace`.

**Cost.** A database that can be reached only through a pooler is no longer served, except by reservations. An outcome has no entry now, and so is cheaper.
