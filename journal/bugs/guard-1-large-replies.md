# guard-1. One client could exhaust a service's memory, and cut it off

**How it showed.** A client asked 10,000 times a second for a result of 60 KB. The heap grew by 1.5 GiB, and the service lost its sessions. Honest clients with the largest results cut it off too.

**Cause.** The table kept every reply, and counted only works. Replies were queued without limit on the link that carries the votes, until the transport ended the session.

**Fix.** A client is told *busy* once its requests and replies hold 64 MiB, and past twice that a reply is not kept for repeats. A full link is shared by client (`Host.Respond`). `Node.Send` drops calls and replies past 4 MiB of backlog.

**Tests.** `TestOneClientCannotExhaustAServiceWithSmallRequests` and `TestLargeResultsDoNotCutAServiceOff` (`internal/server`).

**Cost.** A dropped reply costs a repeat. A flood still slows other clients.
