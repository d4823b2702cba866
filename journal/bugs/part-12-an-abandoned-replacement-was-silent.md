# part-12. A replacement that was given up shut the running store out, with nothing in its log

**How it showed.** By reading, and then in a test. A new store was started with the next generation, reached one acceptor, and was stopped. That acceptor gave the old store no more work, and nothing said so.

**Cause.** An offer in a higher generation replaces a confirmed binding, as it must. A store that was serving ignored every rival that was not confirmed.

**Fix.** It logs such an offer, with the generation that takes the name back. That still needs the operator who began the replacement.

**Test.** A case of `TestOneNameHasOneStore`.

**Cost.** None.
