# core-64. A service could have another's lost commit aborted without its witness being asked

**How it showed.** In a review. Every disk had lost a commit, and the service that had applied it was up. A service with no part in it asked about 16,384 invented ids, and then about that one. The part that was still held was discarded.

**Cause.** A service that is beyond its share of questions is told a presumed abort at once, so that its locks do not wait. That did not check that it had a part, and an abort that has been told stands.

**Fix.** It must show a roster that names it. Any other asks again, as a client does.

**Test.** `TestAServiceCannotHaveAnothersAbortToldWithoutItsWitnessBeingAsked` (`internal/protocol`), and a planted bug.

**Cost.** None. A service reads the roster of a held part from its store, and asks again as soon as it has it.
