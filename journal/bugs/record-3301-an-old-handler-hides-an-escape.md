# record-3301. A handler of `9d016a19` hides that its call escaped

**Fixed.** Found by the repeated check of the promises.

**How it showed.** Its joined call reached a replica without Keelwright, which did the work. An upgraded client got `ErrAborted`, and not `ErrEscaped`.

**Cause.** It is limit-6 in the earlier release's code, whose reply does not mark a call without a receipt.

**Fix.** A caller recognizes that release's words for such a call. That handler passes on only its first failure, so after another one its reply is the same whether or not a call escaped. Only its upgrade ends that.

**Test.** "an old handler hides no escaped call" (`verify/e2e/upgrade`) builds a handler of that release.

**Cost.** Behind an old handler, too, a try is not repeated after a call that got no answer.
