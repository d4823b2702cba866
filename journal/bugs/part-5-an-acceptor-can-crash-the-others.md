# part-5. One faulty acceptor could make the others crash at every start

**How it showed.** After guard-2 we went through every `panic` and assertion, and wrote `FuzzNonsense`. It garbles real messages, and gives them to acceptors, clients and participants from every role. It found two paths, and both need an acceptor's key.

**Cause.**
- A ballot with the highest round was promised and saved. The next ballot in that epoch broke the assertion that rounds do not wrap around.
- A list for the highest epoch number wrapped a range around. The acceptor then wrote a series that no reader accepts.

**Fix.** An acceptor begins no ballot in an epoch that has no rounds left. It ignores a list or a series beyond the last epoch that any series can have.

**Test.** `FuzzNonsense` (`internal/protocol/hostile`). Five of its first hundred seeds failed without the fix. The panics outside the protocol are on wrong constants, on a handler's misuse of a `Tx`, or in test tools, and no peer's bytes reach them.

**Cost.** None. A faulty acceptor can still keep an epoch from closing, or change an outcome: acceptors trust each other.
