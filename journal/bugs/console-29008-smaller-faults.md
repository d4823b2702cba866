# console-29008. The console has seven smaller faults

**Open.** Found by a trial of the console in a browser at `aeb32630`.

**How it showed.**

- A key's earlier decline is listed as newer than its commit.
- One commit of 1.5 s gives a median of 1.8 s.
- A service whose every call times out shows "Calls take 1.1 ms".
- A wrong token in the form changes nothing on the page, if the token was generated.
- A key with a tab has a link that finds nothing.
- A service that is frozen in a step is never under Stuck.
- With every acceptor down, the page says "No service is known yet".

**Cause.** None has been traced.

**Test.** None yet.
