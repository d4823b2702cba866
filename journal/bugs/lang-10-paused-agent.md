# lang-10. A request ignored its timeout while the agent was paused

**Partly open:** a request can still overrun its limit, which a marked TypeScript test shows.

**How it showed.** With a limit of 0.2 s, a request waited for the whole pause. In Python, a full socket also stopped the event loop.

**Cause.** Only the agent kept the time, and Python's writes blocked their caller.

**Fix.** Each library repeats `hello` every second. After four seconds of silence it closes its connection, and those to the proxy, so that waiting statements fail too. Python leaves to a thread whatever the socket has no room for.

**Tests.** "a request ends soon after its timeout while the agent is paused" and "a query ends soon…" (all three), and `test_the_event_loop_runs_while_the_agent_is_paused`.

**Cost.** A request can still overrun its limit by five seconds. A longer pause now ends all of the process's requests, as the loss of the agent does.
