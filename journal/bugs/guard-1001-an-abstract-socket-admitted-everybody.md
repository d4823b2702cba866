# guard-1001. With an abstract socket, every user of the machine could act as the agent's client

**Fixed.** Found by the outside search of the guards.

**How it showed.** `--listen unix:`, as an unset variable gives, or `unix:@name` started with no warning. Another user then committed a transaction under the agent's credential.

**Cause.** Only the socket file's mode guarded the agent, and Linux makes no file for such a name.

**Fix.** `socketPath` refuses a name with no file, for `--listen`, `--socket` and `--url`. Checking the peer's user would have kept abstract sockets, but would not stop another user from taking a service's name while it restarts.

**Test.** `TestASocketAlwaysHasAFileToGuardIt` (`internal/agent`).

**Cost.** Two containers that shared an abstract socket need a shared volume.
