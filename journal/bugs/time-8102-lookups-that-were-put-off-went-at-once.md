# time-8102. Lookups that had been put off all went at once

**Partly open,** as its end says, and no marked test shows that part yet.

**How it showed.** Runs gave `TestOneClientsLookupsDoNotHaveAnothersWorkRefused` another course, in which 16 of the other client's transactions were refused.

**Cause.** A client paces its lookups until it has seen no queue for a second. The pacing had worked for that long, and so it ended. Thousands of lookups that had been put off then went within 100 ms, and the acceptors stood still for 400.

**Fix.** The pacing ends by degrees: 64 more go at once, and twice as many after each 100 ms. A new queue starts it again.

**Tests.** That one, and `TestLookupsThatWerePutOffResumeByDegrees` (`protocol/client`). Of a hundred seeds, three still have 2 to 17 transactions refused. They were not traced, and [a flood's first burst](../unknown-ids.md#what-stays) is known to do that.

**Cost.** Ten thousand lookups that were put off take up to 0.8 s longer.
