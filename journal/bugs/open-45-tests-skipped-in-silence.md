# open-45. Some tests skipped themselves in silence

**Fixed.** Found by the review of the project's records.

**How it showed, and the cause.** Seven did if the machine lacked something, and `go test` hides a skipped test.

**Fix.** Each Go test is now listed as not run. Python's runner counts its own.

**Test.** None: it changes only tests.
