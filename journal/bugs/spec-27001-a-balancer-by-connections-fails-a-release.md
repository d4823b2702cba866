# spec-27001. Behind a balancer that works by connections, replacing a replica fails transactions

**Open.** Found by the search of outside specifications at `aeb32630`.

**How it showed.** Four callers made joined calls over HTTP/1.1, and six replicas were replaced as [the guide](../../docs/guides/deploying.md) says. In each of three runs, 3 to 5 transactions were aborted with `EOF`, and with advice to install the middleware. Nothing was applied twice.
With `Connection: close` on every reply while `Ready` failed, none of 8,401 was. The balancer was the search's own, and not kube-proxy.

**Cause.** The guide assumes that a failed probe stops the calls. Such a balancer leaves open connections where they are, so `Shutdown` closes one under a call, and Go's transport does not repeat a `POST` that it has written. The promise's test uses a fresh connection for each request.

**A fix** would be for the middleware to close each connection after its reply, from `Drain` on. The libraries seem to need the same. It was not tried.

**Test.** `TestCallersLeaveTheirConnectionsToAReplicaThatDrains` (`keelwrighttest`), which is expected to fail. It shows that the connections stay, and not the race with `Shutdown`.
