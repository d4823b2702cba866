# core-12. One acceptor's clock shortened the retention for all

**How it showed.** After one clock had jumped, a lookup said *expired* 32 s into a retention of 60.

**Cause.** Each member took the highest `Expired` that it heard.

**Fix.** Each says how far the retention has passed by its own clock, and an epoch expires once a majority says so.

**Tests.** `TestOneAcceptorsClockCannotShortenTheRetention` (`internal/protocol`).

**Cost.** Nothing expires without a majority.
