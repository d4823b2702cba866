# record-5001. Calls that waited for a lost group shut their client off from the other

**Fixed.** The search of the core found it. `9d016a19` has it too.

**How it showed.** About 200 keyed calls with long deadlines waited for a group that had been killed. After a slow spell of three seconds, every keyed call of that client was refused as *busy*, though the other group was idle.

**Cause.** A try kept its place in the client's gate while it waited. The slow spell cut the limit below their number, and only an answer raises it.

**Fix.** A try loses its place after five seconds, and is still timed when it ends. The window of plain commits has the same shape, but a slow service does not cut its limit, and nobody has shown it to stick.

**Test.** `TestTriesThatWaitForALostGroupShutNoOthersOut` (`internal/sdk`).

**Cost.** A timer for each such try.
