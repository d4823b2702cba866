# guard-6. Anybody who reached the metrics port could fail the liveness probe

**How it showed.** 128 connections with no credential made every probe of `/healthz` time out.

**Cause.** A new connection waited for a free place.

**Fix.** The port uses the admin API's listener, which closes an old connection instead.

**Tests.** `TestIdleConnectionsCannotFailTheLivenessProbe` (`internal/server`).

**Cost.** The port holds 256 connections.
