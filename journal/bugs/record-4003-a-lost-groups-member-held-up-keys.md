# record-4003. One member of a lost group returned, and every keyed call hung

**Fixed.**

**How it showed.** The outside check of clients' records killed one group of two, and started one of its members again. From then on no call with a key was answered, and nothing said why.

**Cause.** That member listed parts which had been shown to it, and had then aborted. The store lacked them, so keys waited for outcomes that only the lost group could tell.

**Fix.** Once its check is complete, a process lets no key wait for a part that has merely been shown. A vote needs a majority's lists, and the check has read a majority's, so no such part has a vote from another store. `TestNoKeyIsFreeWhileItsLostPartCanCommit` is the model of that. The process still asks for the outcome, and stops if it is a commit.

A listed vote still holds keys up, as in [part-1103](part-1103-an-untold-abort-holds-up-new-work.md). Callers are now told so after a second.

**Test.** `TestALostGroupsMemberLeavesNoKeyWaitingInSilence`.

**Cost.** None.
