# adopt-4. `keelwright status NAME` passed a service whose agent had no application

**Fixed.**

**How it showed.** The command exited with 0 while every transaction aborted with "no application has connected".

**Cause.** The acceptors saw only the agent, and its store answered.

**Fix.** The agent reports that it takes no work until a library lends a pool or serves payloads, or if a readiness probe has found that pool unusable. The report goes to each acceptor as soon as that asks, and so before the replica counts as connected.
The pool is not tried without a probe, since that would have the agent borrow connections that the application has not been told to expect.

**Test.** `TestStatusDoesNotPassAnAgentWithNoApplication` (`verify/e2e/languages`).

**Cost.** None on the commit path.
