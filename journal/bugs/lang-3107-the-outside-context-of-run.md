# lang-3107. A function that means to use the `Outside` context of its `Run` now aborts

**No bug.** The check of the fixes of joined work found it.

**Cause.** That program looks the same as the slip of [open-12](open-12-a-kept-outside-context.md), which wrote outside its transaction in silence.

The break is meant. Its error says what to write, and the changelog has the step.
