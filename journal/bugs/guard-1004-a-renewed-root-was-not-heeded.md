# guard-1004. After a root was renewed, a service refused a known caller's tickets

**Fixed.** Found by the outside search of security.

**How it showed.** An external root was renewed with the same key. From the old root's end, every joined call of a running client got 403, until the service restarted.

**Cause.** The service remembered when the caller's chain ended, as it had first verified it.

**Fix.** A remembered certificate that seems to have lapsed is verified afresh. A session still ends once at the old date, and its peer dials again.

**Test.** `TestAKnownCallerOutlastsARootThatHasBeenRenewed` (`internal/ticket`).

**Cost.** Each ticket of a revoked or expired caller takes a whole verification, as a stranger's does.
