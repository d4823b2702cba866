# record-2007. Failing work kept a MySQL standby behind, so the service stayed down

**Fixed.** An outside check of clients' records found it. After a standby had been paused for 20 s, nothing committed in the next 40 s.

**Cause.** A primary that has given up on its standby waits for it again only once that has the latest write. The store went on preparing and rolling back parts, and flushing for each inspection, at its full rate.

**Fix.** Once the store has seen replication fall back, it refuses new work before that writes, and makes at most one inspection a second. Each refusal reads the server's state again, so work resumes at once. It costs nothing otherwise.
Other programs' writes can still keep a standby behind.

**Test.** `TestFailingWorkDoesNotFillTheLogOfAStandbyThatIsBehind`.
