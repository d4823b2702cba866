# lang-100. A joined handler that declined was answered with 500, and the try went on

**How it showed.** A joined route in Python, or under Node's `node:http`, threw `Decline`. Its caller got a 500, which the guides say aborts the try, and ignored it. The transaction committed without that service. Found by a tester of the agent and its libraries, on real processes.

**Cause.** The library reported a decline, which lets the try go on. The agent looked at the status only if there was no error.

**Fix.** The agent takes a joined request's decline for a failure if it has a server error for its status, or none. TypeScript reports the 500 that it sends. Java answers a decline with 409, and was right.

**Tests.** `test_a_joined_handler_that_declines_aborts_the_transaction` (Python), and "a plain handler's Decline is answered with 500, and so aborts the try" (TypeScript).

**Cost.** None.

**Considered.** To answer with 409, as Java does. Express and Flask turn the same exception into a 500 before the library sees it, so a route would abort under one framework and not under another.

**Attacked** by a tester, under Starlette, `node:http` and Express. Every error gave 500 and aborted the try.
