# open-21. A lookup whose first service does not exist gets no answer

**Open.** Found by the audit and the newcomer's trial. `TestALookupForAServiceThatDoesNotExistIsAnsweredByAMajority` (`internal/protocol`) shows it.

**How it showed.** It waits while an odd group's acceptor is away, and for the whole retention after a majority has restarted (limit-30).

**Cause.** That service's word is needed for an abort, and nothing tells a mistyped name from a service that is down.

**Not yet tried.** Answer at once with an error that names the service that is awaited.
