# lang-14. A step that failed inside the library did not end the try

**How it showed.** A payload had the wrong type, the function ignored the error, and the booking committed without its billing.

**Cause.** Each library threw before the agent heard of the step. So did TypeScript's `joinedFetch` for a bad URL.

**Fix.** Any error but the agent's own answer fails the scope.

**Tests.** "a step that fails ends the try, even if the function ignores the error" (all three), and "a call that cannot be sent ends the try…" (TypeScript).

**Cost.** None.
