# record-1006. A restored service stopped again when a group returned

**Fixed.**

**How it showed.** The outside check of clients' records gave the word while one group of two was down.

**Cause.** The word was used after two seconds, without that group's epochs.

**Fix.** It waits for every group. No work could begin before then in any case.

**Tests.** `TestAWordCoversTheLossesOfAGroupThatWasAway`, and the planted bug `word-passes-over-a-group`.

**Cost.** Until then the restored store answers no group's inquiries, and its callers are told only that it is unreachable.
