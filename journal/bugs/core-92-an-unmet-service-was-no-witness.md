# core-92. An acceptor that has not met a service tells its abort without a witness

**How it showed.** In an attack on [core-9's fix](core-9-a-replaced-machine-changes-an-abort.md). A member rejoined with an empty disk and a profile from before the services were added, while they were down.
It told a client *aborted*. It lost its disk again and met the replaced machine, and both services applied their parts. Before that fix, any member would have told it.

**Cause.** It took a service that it had never met not to exist, and so to hold nothing (`acceptor/witnesses.go`).

**Fix.** A service also exists if any peer has passed on the binding of its name, which every store has before it prepares anything. Those are sent as a session begins.
A new disk may have yet to get them, so until it has caught up it leaves it to the others to say that a service does not exist.

**Tests.** `TestAnAcceptorThatHasMetNoServiceWaitsForAWitnessToo` and the two after it (`internal/protocol`), and two planted bugs.
The first one's services now claim their names, as real ones must. It fails without the fix either way.

**Cost.** After a replacement, a lookup of an earlier id whose first service is misspelt takes a second longer for each acceptor that it meets which is still catching up.

**Tried.** To say nothing of any service that is unknown. No acceptor then answered that lookup, which the guarantees promise.
To go by the age of the disk alone: once every machine had been replaced in turn, nobody would answer it.

Somebody else has tried to break the fix, by reading and with the simulator, and could not. One window was read and not shown: a member with a whole disk that was away while a service was added answers as before, until the first packet of its session with a peer has arrived.
