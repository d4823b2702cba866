# open-13. A store works without a lost part that only an absent acceptor knows

**Open.**

**How it showed.** It is what [core-270](core-270-a-lost-part-commits-late.md) left, for parts without a key.

**Cause.** One acceptor with the vote can commit it later. The known fix is to show every part to a majority before its vote, as a key's is, at a round trip and a sync for each commit. That has not been tried yet.

**Test.** `TestNoWorkBeginsWithoutACommitThatOnlyOneAcceptorKnows`, which is expected to fail.
