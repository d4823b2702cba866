# old-5. A call that ran looks unsent if its HTTP client repeats it

**Open.** A review of the record at `aeb32630` found that it was not counted as a bug.

**How it shows.** A server runs a call, and the caller's HTTP client then repeats it or follows a redirect, and cannot connect. Keelwright takes the call for one that was never sent. If that server had no Keelwright, its work stays, and `Run` may do it again.

**Cause.** The library sees only the client's last error. It is what remains of [lang-9003](lang-9003-a-resent-delete-passed-for-unsent.md), and [the guide to deploying](../../docs/guides/deploying.md) warns of it. No fix has been tried.
Go's transport watches for a connection, and Python's sits below any redirect. Spring's interceptor can do neither. To count none of its failures as unsent would fail calls at every deployment, and to dial first would double each call's connections.

**Test.** None yet.
