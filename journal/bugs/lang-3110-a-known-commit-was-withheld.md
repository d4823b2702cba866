# lang-3110. A repeat of a committed key got *unknown* if a check before the handler answered 409

**Fixed.** The check of the fixes of joined work found it.

**Cause.** The fix of limit-6 withheld the commit after any answer with no receipt.

**Fix.** It does so only after an answer of success, when the work has been done twice. So a plain server that writes and then answers a repeat with an error goes unreported.

**Test.** `TestAnEscapedCallDoesNotSayThatACommittedKeyIsFree`.
