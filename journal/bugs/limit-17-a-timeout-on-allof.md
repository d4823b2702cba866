# limit-17. In Java, a call counted twice if it was sent again after a timeout on `allOf`

**Fixed.** The review of the documents' warnings found it. One commit had both charges.

**Cause.** `allOf` and `anyOf` do not tell their futures of a timeout.

**Fix.** A try aborts if it has sent the same request twice, and has not joined the future of each. To abort at every future that was not joined was rejected, since `allOf(…).join()` over different calls is plain use. So a call that is replaced by a different request still counts, as it would without Keelwright. That program and one that meant both show the library the same calls.

**Test.** `aCallThatIsSentAgainAfterATimeoutOnAllOfCountsOnce`.

**Cost.** A scope keeps its requests' bodies until it ends. A program that means two equal requests must join each.
