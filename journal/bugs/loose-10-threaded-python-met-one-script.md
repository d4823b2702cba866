# loose-10. Threaded Python met only one script of faults

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** After lang-12, four of the audit's five scripts ran Python only as two processes.

**Fix.** All five run on both servers. A library's `run` is still not timed.

**Test.** `libraries-one-python-…`, of which the four new ones have not been run yet.
