# join-20. A backlog of large events could stop the relay for good

**How it showed.** Found by reading. Over a link of 4 MB a second, 64 of the largest events were never published.

**Cause.** The relay had ten seconds to read 256 events of up to 900 KiB, and never tried fewer.

**Fix.** It reads the sizes first, and takes at most 4 MiB.

**Tests.** `TestABacklogOfLargeEventsIsPublishedOverASlowLink` (`verify/e2e/brokers`).

**Cost.** None beyond the reads of join-13.
