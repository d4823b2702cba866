# lang-2006. A handler's query on another `pg.Pool` passed while that pool was full

**Fixed.** The outside search of the libraries found it. The charge outlasted the abort.

**Cause.** A full pool makes the statement in the context of whoever releases a client.

**Fix.** Every pool's `connect` binds its callback to its caller's context.

**Test.** "another pool refuses a handler's query", in `handle.test.mts`.

**Cost.** None.
