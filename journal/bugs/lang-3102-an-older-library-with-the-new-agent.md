# lang-3102. The Python library of 9d016a19, with a newer agent, does not retry a conflict that cancels another call

**No bug.** The check of the fixes of joined work found it.

**Cause.** That library never reports the cancelled call's answer, so another try could repeat what a server without Keelwright has run.

The abort is true, and a library must be upgraded with its agent.
