# join-65. A server error was overwritten by a status that came too late

**How it showed.** A handler wrote a row and answered 500. Later code set 200, which a server would have ignored or refused, and the row committed. In Java that was `sendError(500)` and then `setStatus`, `reset` or a redirect. In Node it was a status set after the first write, or 409 after 408.
In Python it was a second start of the response, or an ASGI response that was left unfinished.

**Cause.** A held response is not sent, so nothing kept its status from changing, and the library reported the last or the highest.

**Fix.** In Java and TypeScript, a server error stands once a server would have sent it. Python raises as its servers do.

**Test.** `aServerErrorAbortsThoughAnotherStatusIsSetTooLate` (Java), "a server error aborts the try, though another status is set too late" (TypeScript) and `test_a_response_that_fails_once_it_has_begun_commits_nothing` (Python).

**Cost.** None. A status that is replaced before the response has begun still counts for nothing.

Somebody else has read it for a way to break it, and found none.
