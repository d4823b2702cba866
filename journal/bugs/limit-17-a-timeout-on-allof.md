# limit-17. In Java, a call still counts after a timeout on `allOf`

**Open.** The review of the documents' warnings found it. Sending it again then charges twice in one commit.

**Cause.** `allOf` and `anyOf` do not tell their futures of a timeout.

**What a fix needs.** Abort a try that ends with a reply which nobody has read. That has not been tried, and would miss a reply that a stage has read.

**Test.** `aCallThatIsSentAgainAfterATimeoutOnAllOfCountsOnce`, which is marked.
