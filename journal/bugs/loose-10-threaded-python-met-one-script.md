# loose-10. Threaded Python met only one script of faults

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** After lang-12, four of the audit's five scripts ran Python only as two processes.

**Fix.** All five run on both servers. A library's `run` is timed like its other calls, plus the time that its function sleeps, unless a service that it calls was stopped.

**Test.** `libraries-one-python-…`, of which the four new ones each passed one run with seed 1, and `TestLibraryRules` (`verify/audit`).
