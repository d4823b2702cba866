# core-82. A service could fill an acceptor's memory with disputes that it ended itself

**How it showed.** In a review. After a majority had restarted, a service could dispute an invented id and then veto it. Each left a record, until the epoch's list was dropped and every member had that record.
The service can put off the first, and an acceptor that is away puts off the second ([core-63](core-63-an-ended-dispute-came-back.md)).

**Cause.** An abort that ends a dispute was saved beyond the bound, and its end gave the credential its share of disputes back.

**Fix.** Those have a bound too, of another 16,384. Beyond it they are kept in the filter, and the dispute stays and counts against its credential.

**Test.** `TestDisputesThatEndDoNotFillOurMemory` (`internal/protocol/acceptor`), and a planted bug.

**Cost.** Beyond that bound, a veto ends a dispute only for those who ask while the service that vetoed can answer. `force` is refused for it.
