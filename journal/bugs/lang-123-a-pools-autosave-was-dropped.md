# lang-123. In Java, a pool's `autosave` was dropped, and a commit then lost its changes

**How it showed.** A pool had `autosave=always`. Its code made an update, caught a later statement's error, and committed. Alone the update stayed. Inside a transaction the driver's commit rolled it back in silence, and the transaction committed. Found from a lead of the tester of the agent and its libraries.

**Cause.** A connection through the agent had only the driver's properties that were passed to `dataSource` again.

**Fix.** The library reads `autosave` from the pool's connection, with its other settings. One that is passed to `dataSource` still comes first.

**Test.** `aPoolsAutosaveKeepsWhatCameBeforeAFailedStatement`.

**Cost.** Such a pool's statements have their savepoints inside a transaction too.

**Attacked** by a tester, on real processes. The library matched plain JDBC in 14 patterns, in all three modes of `autosave`.
