# lang-3109. A Python call that was cancelled before it was sent ended its transaction's retries

**Fixed.** The check of the fixes of joined work found it.

**Cause.** Since the fix of limit-6 the agent waits for each call that has a ticket. The library did not report one that was cancelled while it asked for that.

**Fix.** It reports that the call was never sent. That costs one more task for each call.

**Test.** `test_a_call_that_is_cancelled_before_it_is_sent_is_not_taken_for_unanswered`.
