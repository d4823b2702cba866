# record-3301. A handler of `9d016a19` hides that its call escaped

**Open.** Found by the repeated check of the promises. It has no marked test, which would need a handler of that release.

**How it showed.** Its joined call reached a replica without Keelwright, which did the work. An upgraded client got `ErrAborted`, and not `ErrEscaped`.

**Cause.** It is limit-6 in the earlier release's code, whose reply has no word of a call without a receipt.

**Not yet tried.** A client could recognize that release's reason for the failure by its text.
