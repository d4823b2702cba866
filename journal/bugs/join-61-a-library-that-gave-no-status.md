# join-61. With a library that gave no status, a server error still committed a handler's first half

**How it showed.** A joined request ended with no `status`, as it does in a library from before [join-55](join-55-a-server-error-kept-half.md). The agent kept its work, whatever the response had been.

**Cause.** The protocol's version is still 1, and the agent took a missing status for a good one.

**Fix.** A joined request that ends with neither a status nor an error fails, and the error says to upgrade the library.

**Test.** `TestProtocol/a_joined_request_cannot_commit_unless_its_library_says_how_it_was_answered` (`internal/agent/stream`).

**Cost.** An agent and its library must be upgraded together, since an older agent refuses the field. Until then their joined calls fail.

Somebody else has tried to break it. The Python library of `df0bf7a` is refused, as it should be. But a library could give the wrong status: see [join-65](join-65-a-server-error-was-overwritten.md).
