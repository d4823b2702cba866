# loose-18. The rolling upgrade wanted four commits in place of eight

**Fixed.** Found by the review of the checks that had changed.

**How it showed, and the cause.** ce93b0b0 changed that and gave no reason.

**Fix.** It wants eight, and also starts from `9d016a19`.

**Test.** `verify/e2e/upgrade`.
